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

// The directory must be unchanged for this long. Each revocation doubles both.
constexpr Duration kMinLookupAge = 10s;
constexpr Duration kMinListingAge = 100ms;
constexpr uint32_t kMaxDoublingCount = 8;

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

bool EntryCachePolicy::may_cache_lookups(const DirectoryUsage& parent, Duration age) {
  return age >= kMinLookupAge * (1U << parent.revocation_count);
}

bool EntryCachePolicy::may_cache_listing(const DirectoryUsage& parent, Duration age) {
  return age >= kMinListingAge * (1U << parent.revocation_count);
}

void EntryCachePolicy::record_lookup_revocation(DirectoryUsage& parent) {
  parent.revocation_count = std::min(parent.revocation_count + 1, kMaxDoublingCount);
}

bool EntryCachePolicy::may_cache_subdirectory(const DirectoryUsage& parent, bool is_traversed,
                                              TimePoint now, Duration age) {
  return now >= parent.subdirectory_suspension_end &&
         (is_traversed || now >= parent.listing_end || age >= kListingDuration);
}

void EntryCachePolicy::record_listing(DirectoryUsage& parent, TimePoint now) {
  parent.listing_end = now + kListingDuration;
}

void EntryCachePolicy::record_remote_change(DirectoryUsage& parent, TimePoint now) {
  parent.subdirectory_suspension_end = now + kSubdirectorySuspension;
}

}  // namespace rollfs
