#pragma once

#include <cstdint>

namespace rollfs {

// How often the simulated processes of this thread have resumed a coroutine.
inline int64_t& get_resumption_count() {
  static constinit thread_local int64_t count = 0;
  return count;
}

}  // namespace rollfs
