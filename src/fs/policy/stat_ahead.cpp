#include "fs/policy/stat_ahead.h"

#include <algorithm>

#include "fs/policy/hint.h"

namespace rollfs {
namespace {

constexpr size_t kMaxListingCount = 16;
constexpr size_t kMaxIdsPerListing = 32'768;
// Unrelated lookups in a listed directory must not start loads, which also revoke writers' locks.
constexpr size_t kMissesToStart = 4;
constexpr Duration kMaxMissInterval = 10ms;
// Bounds the wasted work if the program stops early.
constexpr size_t kLoadsPerLookup = 16;
constexpr size_t kMaxLoadCount = 128;

}  // namespace

void StatAhead::record_listing(RecordNumber directory, bool is_first_part,
                               const std::vector<InodeId>& ids) {
  auto listing = std::ranges::find(listings_, directory, &Listing::directory);
  if (listing == listings_.end()) {
    if (listings_.size() == kMaxListingCount) {
      listings_.pop_front();
    }
    listing = listings_.insert(listings_.end(), {.directory = directory});
  } else if (is_first_part) {
    *listing = {.directory = directory};
  }
  for (const InodeId id : ids) {
    if (listing->unloaded_ids.size() < kMaxIdsPerListing && !inodes_.contains(id.number)) {
      listing->unloaded_ids.push_back(id);
    }
  }
}

void StatAhead::record_lookup(RecordNumber directory, InodeId id) {
  const auto listing = std::ranges::find(listings_, directory, &Listing::directory);
  if (listing == listings_.end()) {
    return;
  }
  std::deque<InodeId>& ids = listing->unloaded_ids;
  // A late start must not lock the files that `rm -r` has already removed.
  if (!ids.empty() && ids.front() == id) {
    ids.pop_front();
  }
  if (apply_hint(volume_, listing->miss_count < kMissesToStart)) {
    if (!inodes_.contains(id.number)) {
      const TimePoint now = volume_.get_loop().get_time();
      const bool is_quick = now - std::exchange(listing->last_activity, now) < kMaxMissInterval;
      listing->miss_count = is_quick ? listing->miss_count + 1 : 1;
    }
    return;
  }
  for (size_t count = 0;
       count < kLoadsPerLookup && !ids.empty() && tasks_.get_task_count() < kMaxLoadCount;
       ++count, ids.pop_front()) {
    tasks_.spawn(load_inode(ids.front()));
  }
}

Task<> StatAhead::load_inode(InodeId id) {
  volume_.locks.prefetch(make_lock_name(LockType::kOpen, id.number), LockMode::kProtectedRead);
  // The entry may have been removed. Any other failure recurs in the lookup, which reports it.
  std::ignore = co_await inodes_.read_stat_fields(id);
}

}  // namespace rollfs
