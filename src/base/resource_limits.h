// Adjusts the resource limits of this process.
#pragma once

#include <sys/resource.h>

namespace rollfs {

// Raises the soft limit of `resource` to its hard limit.
inline void raise_soft_limit(int resource) {
  if (rlimit limit{}; ::getrlimit(resource, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(resource, &limit);
  }
}

}  // namespace rollfs
