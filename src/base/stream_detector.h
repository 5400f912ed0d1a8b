// Recognizes a sustained sequence of large transfers, which is worth the wakeups of other threads.
#pragma once

#include <utility>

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

  // Returns when the stream ends unless another transfer extends it.
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

 private:
  uint64_t stream_size_ = 0;
  TimePoint end_time_;
};

// The same for the calls of several threads. A single caller would only wait for more wakeups.
class ParallelStreamDetector : private StreamDetector {
 public:
  bool record_transfer(size_t size, TimePoint now, uint32_t thread_id) {
    return size >= kMinTransferSize && std::exchange(last_thread_id_, thread_id) != thread_id &&
           StreamDetector::record_transfer(size, now);
  }

  using StreamDetector::get_end_time;

 private:
  uint32_t last_thread_id_ = 0;
};

}  // namespace rollfs
