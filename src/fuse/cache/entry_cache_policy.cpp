#include "fuse/cache/entry_cache_policy.h"

#include "fuse/protocol/kernel_release.h"

namespace rollfs {
namespace {

constexpr uint32_t kScratchCredit = 16;
constexpr Duration kNewFileDuration = 50ms;
constexpr Duration kNewFileSuspension = 60s;

// Lookups are cached only in a directory that has this many within the window.
constexpr uint32_t kMinLookupCount = 128;
constexpr Duration kLookupWindow = 1s;
// The directory must also be unchanged for this long, which each revocation doubles.
constexpr Duration kMinStableDuration = 10s;
constexpr uint32_t kMaxDoublingCount = 8;

}  // namespace

bool EntryCachePolicy::supports_lookup_attributes() { return is_kernel_at_least("6.13"); }

void EntryCachePolicy::record_scratch_file(DirectoryUsage& parent) {
  parent.scratch_credit = kScratchCredit;
}

Duration EntryCachePolicy::choose_new_file_duration(DirectoryUsage& parent, TimePoint now) const {
  if (parent.scratch_credit == 0 || now < new_file_suspension_end_) {
    return 0s;
  }
  --parent.scratch_credit;
  return kNewFileDuration;
}

void EntryCachePolicy::record_new_file_revocation(TimePoint now) {
  new_file_suspension_end_ = now + kNewFileSuspension;
}

Duration EntryCachePolicy::choose_lookup_duration(DirectoryUsage& parent, TimePoint start_time,
                                                  TimePoint stable_since) {
  if (start_time - stable_since < kMinStableDuration * (1U << parent.revocation_count)) {
    return 0s;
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

}  // namespace rollfs
