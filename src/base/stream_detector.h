// Recognizes a sustained sequence of large transfers, which is worth the wakeups of other threads.
#pragma once

#include "base/units.h"

namespace rollfs {

class StreamDetector {
 public:
  static constexpr size_t kMinTransferSize = 96 * kKiB;
  static constexpr uint64_t kMinStreamSize = 64 * kMiB;
  static constexpr Duration kIdleTimeout = 50ms;

  // Returns true if the transfer is part of a stream.
  bool record_transfer(size_t size, TimePoint now) {
    if (size < kMinTransferSize) {
      return false;
    }
    stream_size_ = (now < end_time_ ? stream_size_ : 0) + size;
    end_time_ = now + kIdleTimeout;
    return stream_size_ > kMinStreamSize;
  }

 private:
  uint64_t stream_size_ = 0;
  TimePoint end_time_;
};

}  // namespace rollfs
