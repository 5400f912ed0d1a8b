// Reuses the memory of coroutine frames.
#pragma once

#include <cstddef>

namespace rollfs {

// The base class of a promise whose frames are pooled. A request passes through dozens of frames,
// and the most recently freed ones are the most likely to be in the CPU's caches.
struct PooledFrame {
  // NOLINTNEXTLINE(misc-new-delete-overloads): the sized operator delete matches it.
  static void* operator new(size_t size);
  static void operator delete(void* frame, size_t size);
};

}  // namespace rollfs
