#include "fs/policy/walk_detector.h"

#include <algorithm>
#include <utility>

namespace rollfs {
namespace {

constexpr uint64_t kMinDescentCount = 2;
// Unrelated lookups in a listed directory must not start loads, which also revoke writers' locks.
// A walk makes three lookups in the order of the listing, or nine in quick succession.
constexpr int kMinLookupScore = 8;
constexpr int kNextEntryScore = 3;
constexpr Duration kMaxLookupInterval = 10ms;
// A read adds 2 and a lookup subtracts 1, so the data is loaded while half of the files are read.
constexpr int kMinReadScore = 2;
constexpr int kMaxReadScore = 16;
// A wrong guess takes the locks of files from the nodes that use them.
constexpr int kMinUnlinkStreak = 4;

}  // namespace

void WalkDetector::record_file_lookup(bool is_next_entry, TimePoint now) {
  ++file_count_;
  const bool is_quick = now - std::exchange(last_lookup_time_, now) < kMaxLookupInterval;
  if (lookup_score_ < kMinLookupScore) {
    lookup_score_ =
        is_next_entry ? lookup_score_ + kNextEntryScore : (is_quick ? lookup_score_ + 1 : 0);
  }
  read_score_ = std::max(read_score_ - 1, 0);
  was_read_ = false;
  if (!std::exchange(was_unlinked_, false)) {
    unlink_streak_ = 0;
  }
}

void WalkDetector::record_read() {
  if (!std::exchange(was_read_, true)) {
    read_score_ = std::min(read_score_ + 2, kMaxReadScore);
  }
}

void WalkDetector::record_unlink() {
  was_unlinked_ = true;
  unlink_streak_ = std::min(unlink_streak_ + 1, kMinUnlinkStreak);
}

WalkKind WalkDetector::get_kind() const {
  if (lookup_score_ < kMinLookupScore) {
    return descent_count_ >= kMinDescentCount ? WalkKind::kDirectories : WalkKind::kNone;
  }
  if (unlink_streak_ == kMinUnlinkStreak) {
    return WalkKind::kRemoval;
  }
  return read_score_ > kMinReadScore ? WalkKind::kData : WalkKind::kAttributes;
}

}  // namespace rollfs
