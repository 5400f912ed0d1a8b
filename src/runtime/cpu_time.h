// The processor time that an event loop has used.
#pragma once

#include <ctime>

#include "runtime/environment.h"

namespace rollfs {

// Returns that of the calling thread. A simulated process uses none.
inline Duration read_cpu_time(const Environment& environment) {
  timespec time{};
  if (environment.reactor != nullptr) {
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  }
  return (time.tv_sec * 1s) + Duration(time.tv_nsec);
}

}  // namespace rollfs
