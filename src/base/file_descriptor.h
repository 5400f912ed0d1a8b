// Ownership of a file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace rollfs {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  // Takes ownership of `descriptor`, which may be the -1 of a failed call.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    FileDescriptor previous(std::exchange(descriptor_, other.release()));
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) {
      ::close(descriptor_);
    }
  }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

}  // namespace rollfs
