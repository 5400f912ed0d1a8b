// Decides whether a commit waits for that of another caller. See journal/fewer-wakeups.md.
#pragma once

#include "base/mean_interval.h"

namespace rollfs {

// Keeps a moving average of how often a commit meets another one. A single caller never does, and
// so never waits. Neither do rare callers that overlap only a stream of writes, which can end at
// any time.
class CommitSharing {
 public:
  static constexpr Duration kMaxDelay = 2ms;

  [[nodiscard]] bool should_wait() const {
    return overlap_share_ > kScale * 2 / 5 && call_interval_.get_mean() < 2 * kMaxDelay;
  }
  // Call it for each commit that may wait.
  void record_call(TimePoint now) { call_interval_.record_event(now); }
  // `has_overlapped`: another commit has ended the wait or, without a wait, was under way.
  void record_commit(bool has_overlapped) {
    overlap_share_ += ((has_overlapped ? kScale : 0) - overlap_share_) / kWindowSize;
  }

 private:
  static constexpr int kScale = 1 << 16;
  static constexpr int kWindowSize = 32;

  int overlap_share_ = 0;
  MeanInterval call_interval_;
};

}  // namespace rollfs
