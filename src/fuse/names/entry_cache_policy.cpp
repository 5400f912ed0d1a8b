#include "fuse/names/entry_cache_policy.h"

#include "fuse/protocol/kernel_release.h"

namespace rollfs {
namespace {

// All the threads that queue for the kernel's lock on a directory may create before one unlinks.
constexpr uint32_t kScratchCredit = 128;
constexpr Duration kNewFileDuration = 50ms;
// An expired name costs two more requests under that lock, which would lengthen the queue.
constexpr Duration kMaxUnlinkDelay = 750ms;
constexpr int kUnlinkDelayDecayDivisor = 64;
constexpr Duration kNewFileSuspension = 60s;

// Lookups are cached only in a directory that has this many within the window.
constexpr uint32_t kMinLookupCount = 128;
constexpr Duration kLookupWindow = 1s;
// The directory must also be unchanged for this long, which each revocation doubles.
constexpr Duration kMinStableDuration = 10s;
constexpr uint32_t kMaxDoublingCount = 8;
// After this multiple of that time, a revocation is so unlikely that every lookup is cached.
constexpr int kLongStableFactor = 6;

constexpr Duration kSubdirectorySuspension = 500ms;
constexpr Duration kListingDuration = 1s;

}  // namespace

bool EntryCachePolicy::supports_lookup_attributes() { return is_kernel_at_least("6.13"); }

void EntryCachePolicy::record_scratch_file(DirectoryUsage& parent, bool was_looked_up) {
  if (was_looked_up && parent.scratch_credit > 0) {
    parent.unlink_delay = std::min(parent.unlink_delay + kNewFileDuration, kMaxUnlinkDelay);
  } else {
    parent.unlink_delay -= parent.unlink_delay / kUnlinkDelayDecayDivisor;
  }
  parent.scratch_credit = kScratchCredit;
}

Duration EntryCachePolicy::choose_new_file_duration(DirectoryUsage& parent, TimePoint now) const {
  if (parent.scratch_credit == 0 || now < new_file_suspension_end_) {
    return 0s;
  }
  --parent.scratch_credit;
  return kNewFileDuration + parent.unlink_delay;
}

void EntryCachePolicy::record_new_file_revocation(TimePoint now) {
  new_file_suspension_end_ = now + kNewFileSuspension;
}

Duration EntryCachePolicy::choose_lookup_duration(DirectoryUsage& parent, TimePoint start_time,
                                                  TimePoint stable_since) {
  const Duration min_duration = kMinStableDuration * (1U << parent.revocation_count);
  if (start_time - stable_since < min_duration) {
    return 0s;
  }
  if (start_time - stable_since >= kLongStableFactor * min_duration) {
    return Duration::max();
  }
  if (start_time - parent.window_start > kLookupWindow) {
    parent.window_start = start_time;
    parent.lookup_count = 0;
  }
  return ++parent.lookup_count >= kMinLookupCount ? Duration::max() : 0s;
}

void EntryCachePolicy::record_lookup_revocation(DirectoryUsage& parent) {
  parent.revocation_count = std::min(parent.revocation_count + 1, kMaxDoublingCount);
}

bool EntryCachePolicy::may_cache_subdirectory(const DirectoryUsage& parent, bool is_traversed,
                                              TimePoint now) {
  return now >= parent.subdirectory_suspension_end && (is_traversed || now >= parent.listing_end);
}

void EntryCachePolicy::record_listing(DirectoryUsage& parent, TimePoint now) {
  parent.listing_end = now + kListingDuration;
}

void EntryCachePolicy::record_remote_change(DirectoryUsage& parent, TimePoint now) {
  parent.subdirectory_suspension_end = now + kSubdirectorySuspension;
}

}  // namespace rollfs
