// Support for arrays of bytes that serve as queues.
#pragma once

#include "base/bytes.h"
#include "base/units.h"

namespace rollfs {

// Removes the first `size` bytes. Keeps the allocation, unless it is large and mostly unused.
inline void drop_prefix(Bytes& bytes, size_t size) {
  constexpr size_t kMaxIdleCapacity = 16 * kKiB;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(size));
  if (bytes.capacity() > kMaxIdleCapacity && bytes.size() < bytes.capacity() / 8) {
    bytes.shrink_to_fit();
  }
}

}  // namespace rollfs
