// Adapts the size of discards to their duration.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace rollfs {

// Neither SCSI nor NVMe bounds the duration of a discard. A slow one delays a preemption by its
// host, and from 1 s on counts as repeated on NVMe.
class DiscardLimit {
 public:
  static constexpr uint64_t kMinSize = 256 * kKiB;
  static constexpr uint64_t kMaxSize = 64 * kMiB;
  static constexpr Duration kTargetDuration = 250ms;

  [[nodiscard]] uint64_t get_size() const { return size_; }

  void record_discard(uint64_t size, Duration duration) {
    if (duration > kTargetDuration) {
      size_ = std::max(kMinSize, size_ / 4);
    } else if (size == size_ && duration <= kTargetDuration / 2) {
      size_ = std::min(kMaxSize, 2 * size_);
    }
  }

 private:
  uint64_t size_ = kMiB;
};

}  // namespace rollfs
