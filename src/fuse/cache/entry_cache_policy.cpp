#include "fuse/cache/entry_cache_policy.h"

#include <sys/utsname.h>

#include <cstring>

#include "base/probe.h"
#include "runtime/event_loop.h"

namespace rollfs {
namespace {

constexpr uint32_t kScratchCredit = 16;
constexpr Duration kNewFileDuration = 50ms;
constexpr Duration kNewFileSuspension = 60s;

// Lookups are cached only in a directory that has this many within the window.
constexpr uint32_t kMinLookupCount = 128;
constexpr Duration kLookupWindow = 1s;
constexpr Duration kMaxStableDuration = 1h;

}  // namespace

bool EntryCachePolicy::supports_lookup_attributes() {
  utsname system{};
  return ::uname(&system) == 0 && ::strverscmp(&system.release[0], "6.13") >= 0;
}

void EntryCachePolicy::record_scratch_file(KernelInodeId parent) {
  directories_[parent].scratch_credit = kScratchCredit;
}

Duration EntryCachePolicy::choose_new_file_duration(KernelInodeId parent, TimePoint now) {
  const auto found = directories_.find(parent);
  if (found == directories_.end() || found->second.scratch_credit == 0 ||
      now < new_file_suspension_end_) {
    return 0s;
  }
  --found->second.scratch_credit;
  return kNewFileDuration;
}

void EntryCachePolicy::record_new_file_revocation(TimePoint now) {
  new_file_suspension_end_ = now + kNewFileSuspension;
}

Duration EntryCachePolicy::choose_lookup_duration(KernelInodeId parent, TimePoint start_time,
                                                  std::optional<TimePoint> stable_since) {
  if (!stable_since || start_time - *stable_since < kMinStableDuration ||
      lookup_suspension_count_ > 0) {
    return 0s;
  }
  DirectoryState& directory = directories_[parent];
  if (start_time - directory.window_start > kLookupWindow) {
    directory.window_start = start_time;
    directory.lookup_count = 0;
  }
  const bool is_cached = ++directory.lookup_count >= kMinLookupCount &&
                         start_time - *stable_since >= directory.required_stable_duration;
  return is_cached ? Duration::max() : 0s;
}

void EntryCachePolicy::record_cached_lookup(KernelInodeId parent, TimePoint expiry) {
  TimePoint& lookup_expiry = directories_[parent].lookup_expiry;
  lookup_expiry = std::max(lookup_expiry, expiry);
}

Task<> EntryCachePolicy::revoke_lookups(KernelInodeId parent, TimePoint now) {
  const auto found = directories_.find(parent);
  if (found == directories_.end() || found->second.lookup_expiry <= now) {
    co_return;
  }
  count_probe("fuse.lookups_revoked");
  DirectoryState& directory = found->second;
  directory.required_stable_duration =
      std::min(2 * directory.required_stable_duration, kMaxStableDuration);
  co_await sleep_until(directory.lookup_expiry);
}

}  // namespace rollfs
