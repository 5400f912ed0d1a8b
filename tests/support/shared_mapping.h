// A writable MAP_SHARED mapping for tests.
#pragma once

#include <sys/mman.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <string>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace rollfs {

// Decides by the kernel's version, so that a failed negotiation fails the tests.
inline bool can_map_shared() {
  utsname system{};
  CHECK(::uname(&system) == 0);
  return ::strverscmp(system.release, "6.6") >= 0;
}

class SharedMapping {
 public:
  SharedMapping(const FileDescriptor& file, size_t size)
      : address_(::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)),
        size_(size) {
    CHECK(address_ != MAP_FAILED);
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { ::munmap(address_, size_); }

  [[nodiscard]] char* get_address() const { return static_cast<char*>(address_); }

  void store_text(size_t offset, std::string_view text) const {
    std::ranges::copy(text, get_address() + offset);
  }

  [[nodiscard]] std::string load_text(size_t offset, size_t size) const {
    return {get_address() + offset, size};
  }

  // Returns the errno of msync(), or 0.
  [[nodiscard]] int synchronize() const {
    return ::msync(address_, size_, MS_SYNC) == 0 ? 0 : errno;
  }

 private:
  void* address_;
  size_t size_;
};

}  // namespace rollfs
