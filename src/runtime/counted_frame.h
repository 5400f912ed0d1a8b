// Counts the allocations of coroutine frames.
#pragma once

#include <cstddef>

#include "base/work_counters.h"

namespace rollfs {

// The base class of every promise.
struct CountedFrame {
  static void* operator new(size_t size) {
    ++get_work_counters().coroutine_frames;
    return ::operator new(size);
  }
  static void operator delete(void* frame) { ::operator delete(frame); }
};

}  // namespace rollfs
