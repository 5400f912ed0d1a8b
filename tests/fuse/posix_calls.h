// The system calls of the tests, with results that assertions can compare.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <functional>
#include <string>
#include <thread>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/units.h"

namespace rollfs {

inline constexpr Duration kTestTimeout = 30s;

// Returns 0 if `result` is a success, and otherwise errno.
inline int get_errno(ssize_t result) { return result < 0 ? errno : 0; }

// Returns false if `condition` is still false after kTestTimeout.
inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

inline bool can_mount() {
  return ::geteuid() == 0 && FileDescriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_valid();
}

inline std::filesystem::path create_mountpoint() {
  std::string path = std::filesystem::temp_directory_path() / "rollfs-fuse-XXXXXX";
  CHECK(::mkdtemp(path.data()) != nullptr);
  return path;
}

// Returns the first `max_size` bytes of `file`, or the name of the error in angle brackets.
inline std::string read_text(const FileDescriptor& file, size_t max_size = 4 * kMiB) {
  std::string text(max_size, '\0');
  const ssize_t size = ::pread(file.get(), text.data(), text.size(), 0);
  return size < 0 ? std::string("<") + ::strerrorname_np(errno) + ">" : text.substr(0, size);
}

// Returns 0 or errno.
inline int write_text(const FileDescriptor& file, std::string_view text, off_t offset = 0) {
  const ssize_t size = ::pwrite(file.get(), text.data(), text.size(), offset);
  CHECK(size < 0 || static_cast<size_t>(size) == text.size());
  return get_errno(size);
}

// Returns zeros on failure.
inline struct stat get_status(const FileDescriptor& file) {
  struct stat status{};
  ::fstat(file.get(), &status);
  return status;
}

class PrivateMapping {
 public:
  PrivateMapping(const FileDescriptor& file, size_t size)
      : address_(::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0)), size_(size) {
    CHECK(address_ != MAP_FAILED);
  }
  PrivateMapping(const PrivateMapping&) = delete;
  PrivateMapping& operator=(const PrivateMapping&) = delete;
  ~PrivateMapping() { ::munmap(address_, size_); }

  [[nodiscard]] uint8_t read_byte(size_t offset) const {
    return static_cast<const volatile uint8_t*>(address_)[offset];
  }

  // For a fault that can overlap a size update. It is then repeated with its address space locked,
  // which would block a session in the same process. Returns -1 if the load raises a signal.
  [[nodiscard]] int read_byte_in_child(size_t offset) const {
    const pid_t child = ::fork();
    if (child == 0) {
      ::_exit(read_byte(offset));
    }
    int status = 0;
    CHECK(child > 0 && ::waitpid(child, &status, 0) == child);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  [[nodiscard]] bool is_first_page_cached() const { return is_page_cached(0); }
  [[nodiscard]] bool is_page_cached(size_t offset) const {
    unsigned char state = 0;
    CHECK(::mincore(static_cast<char*>(address_) + offset, 1, &state) == 0);
    return (state & 1U) != 0;
  }

 private:
  void* address_;
  size_t size_;
};

}  // namespace rollfs
