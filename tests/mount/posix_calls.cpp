#include "mount/posix_calls.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "base/units.h"

namespace rollfs {

std::string generate_data(uint64_t seed, size_t size) {
  std::mt19937_64 generator(seed);
  std::string data(round_up(size, sizeof(uint64_t)), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&data[offset], &word, sizeof(word));
  }
  data.resize(size);
  return data;
}

testing::AssertionResult is_same_data(std::string_view actual, std::string_view expected) {
  if (actual == expected) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "got " << actual.size() << " bytes, expected " << expected.size()
         << "; the first difference is at offset "
         << std::ranges::mismatch(actual, expected).in1 - actual.begin();
}

FileDescriptor open_file(const Path& path, int flags, mode_t mode) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  EXPECT_ERRNO(0, file.get()) << "open " << path;
  return file;
}

int get_open_error(const Path& path, int flags) {
  return get_errno(FileDescriptor(::open(path.c_str(), flags | O_CLOEXEC, 0644)).get());
}

void write_at(const FileDescriptor& file, uint64_t offset, std::string_view data) {
  const ssize_t size = ::pwrite(file.get(), data.data(), data.size(), static_cast<off_t>(offset));
  EXPECT_ERRNO(0, size) << "write at offset " << offset;
  EXPECT_EQ(size, std::ssize(data));
}

std::string read_at(const FileDescriptor& file, uint64_t offset, size_t size) {
  std::string data(size, '\0');
  const ssize_t read_size = ::pread(file.get(), data.data(), size, static_cast<off_t>(offset));
  EXPECT_ERRNO(0, read_size) << "read at offset " << offset;
  data.resize(std::max<ssize_t>(read_size, 0));
  return data;
}

std::string read_all(const FileDescriptor& file) {
  std::string data;
  while (true) {
    const std::string part = read_at(file, data.size(), 256 * kKiB);
    if (part.empty()) {
      return data;
    }
    data += part;
  }
}

void write_file(const Path& path, std::string_view data) {
  write_at(open_file(path, O_WRONLY | O_CREAT | O_TRUNC), 0, data);
}

std::string read_file(const Path& path) { return read_all(open_file(path, O_RDONLY)); }

struct stat get_attributes(const Path& path) {
  struct stat attributes{};
  EXPECT_ERRNO(0, ::lstat(path.c_str(), &attributes)) << "lstat " << path;
  return attributes;
}

struct stat get_attributes(const FileDescriptor& file) {
  struct stat attributes{};
  EXPECT_ERRNO(0, ::fstat(file.get(), &attributes)) << "fstat";
  return attributes;
}

std::multiset<std::string> list_directory(const Path& path) {
  std::multiset<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    names.insert(entry.path().filename());
  }
  return names;
}

uint64_t get_free_size(const Path& path) {
  struct statvfs statistics{};
  EXPECT_ERRNO(0, ::statvfs(path.c_str(), &statistics)) << "statvfs " << path;
  return statistics.f_bfree * statistics.f_frsize;
}

}  // namespace rollfs
