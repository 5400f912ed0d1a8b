// POSIX calls for tests. A function that cannot return its error records a test failure.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "support/result_matchers.h"

namespace rollfs {

using Path = std::filesystem::path;

// Returns errno if `result` is that of a failed call, and otherwise 0.
inline int get_errno(int64_t result) { return result < 0 ? errno : 0; }

#define EXPECT_ERRNO(code, call) EXPECT_EQ(::rollfs::get_errno(call), code)
#define ASSERT_SYSCALL(call) ASSERT_EQ(::rollfs::get_errno(call), 0)

// Returns pseudorandom bytes that depend only on `seed`.
std::string generate_data(uint64_t seed, size_t size);
// Reports the first difference instead of the whole data.
testing::AssertionResult is_same_data(std::string_view actual, std::string_view expected);

FileDescriptor open_file(const Path& path, int flags, mode_t mode = 0644);
// Returns the errno of open(2), or 0.
int get_open_error(const Path& path, int flags);

void write_at(const FileDescriptor& file, uint64_t offset, std::string_view data);
// One read call.
std::string read_at(const FileDescriptor& file, uint64_t offset, size_t size);
std::string read_all(const FileDescriptor& file);

// Creates or truncates the file.
void write_file(const Path& path, std::string_view data);
std::string read_file(const Path& path);

// Does not follow a symbolic link.
struct stat get_attributes(const Path& path);
struct stat get_attributes(const FileDescriptor& file);
// Without "." and "..". A multiset, so that a repeated entry shows.
std::multiset<std::string> list_directory(const Path& path);
uint64_t get_free_size(const Path& path);

}  // namespace rollfs
