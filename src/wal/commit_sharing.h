// Decides whether a commit waits for that of another caller. See journal/fewer-wakeups.md.
#pragma once

#include "base/units.h"

namespace rollfs {

// Keeps a moving average of how often a commit meets another one. A single caller never does, and
// so never waits.
class CommitSharing {
 public:
  static constexpr Duration kMaxDelay = 2ms;

  [[nodiscard]] bool should_wait() const { return overlap_share_ > kScale * 2 / 5; }
  // `has_overlapped`: another commit has ended the wait or, without a wait, was under way.
  void record_commit(bool has_overlapped) {
    overlap_share_ += ((has_overlapped ? kScale : 0) - overlap_share_) / kWindowSize;
  }

 private:
  static constexpr int kScale = 1 << 16;
  static constexpr int kWindowSize = 32;

  int overlap_share_ = 0;
};

}  // namespace rollfs
