// For the behaviour of the kernel that no INIT flag announces.
#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace rollfs {

// `release` has the form "6.13".
inline bool is_kernel_at_least(const char* release) {
  utsname system{};
  return ::uname(&system) == 0 && ::strverscmp(&system.release[0], release) >= 0;
}

}  // namespace rollfs
