// Calls under the filesystem identity of an unprivileged user.
#pragma once

#include <sys/fsuid.h>

#include "base/scope_exit.h"
#include "mount/posix_calls.h"

namespace rollfs {

inline constexpr uid_t kUser = 54321;
inline constexpr gid_t kGroup = 54322;

// The filesystem identity is per thread, and a non-zero one has no filesystem capabilities.
template <typename Function>
auto run_as_user(const Function& function) {
  ::setfsgid(kGroup);
  ::setfsuid(kUser);
  const ScopeExit restore_identity([] {
    ::setfsuid(0);
    ::setfsgid(0);
  });
  return function();
}

inline int open_as_user(const Path& path, int flags) {
  return run_as_user([&] { return get_open_error(path, flags); });
}

}  // namespace rollfs
