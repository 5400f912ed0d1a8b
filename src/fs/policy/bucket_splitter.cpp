#include "fs/policy/bucket_splitter.h"

#include <bit>

#include "base/probe.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// A change adds this much to the score if another node waited for it, and otherwise subtracts 1.
constexpr uint16_t kContentionPenalty = 32;
constexpr uint16_t kContentionLimit = 4 * kContentionPenalty;
// Longer than one holder keeps a bucket, so such a wait shows a queue.
constexpr Duration kQueueWaitDuration = 10ms;

constexpr size_t kMinSplitFactor = 4;
constexpr size_t kMaxSplitFactor = 16;
// Each node that lists a directory locks and reads all of its buckets, which never merge.
constexpr size_t kMinEntriesPerBucket = 4;
// Each thread that is between a create and its unlink occupies one bucket.
constexpr size_t kMaxBucketsPerMember = 64;
// An early split reads every bucket while it stops the directory.
constexpr size_t kMaxBucketCount = 4096;
// A queue for one of this many buckets has a cause that a split does not remove, such as overload.
constexpr size_t kQueueBucketsPerMember = 4;
constexpr size_t kMaxQueueBucketCount = 256;
// A queue for the index shows only that there are three writers.
constexpr size_t kMaxFirstBucketCount = 64;

constexpr Duration kMinIndexTimeout = 500ms;
// The buckets that split together with a full one. They are read in one round trip.
constexpr uint64_t kNeighborhoodSize = 64;

// Returns the number of equal parts that `range` needs, which is a power of 2.
size_t count_parts(const Extent& range, uint32_t max_width) {
  return std::bit_ceil((size_t{range.length} + max_width - 1) / max_width);
}

uint32_t compute_width(const View& view, size_t buckets_per_member, size_t max_bucket_count) {
  return kHashKeyCount /
         std::min(std::bit_ceil(view.members.size() * buckets_per_member), max_bucket_count);
}

uint32_t get_bucket_width(const Directory& directory, uint64_t name_hash) {
  const uint64_t key = get_hash_key(name_hash);
  return directory.buckets.find(key, key + 1).front().length;
}

// The operation that starts a split needs neither its records nor the other buckets.
Result<> ignore_lack_of_space_and_damage(Result<> result) {
  const int code = result ? 0 : result.error().code;
  return code == ENOSPC || code == kErrorCorrupt ? Result<>() : std::move(result);
}

}  // namespace

std::optional<uint32_t> BucketSplitter::score_change(Directory& directory, const Bucket& bucket,
                                                     uint64_t name_hash) const {
  uint16_t& score = directory.contention_score;
  score = bucket.is_contended() ? score + kContentionPenalty : std::max<uint16_t>(score, 1) - 1;
  if (apply_hint(volume_, score < kContentionLimit)) {
    return std::nullopt;
  }
  score = 0;
  // Where names are removed again, their number says nothing about the number of writers.
  const std::vector<BucketEntry>& entries = bucket.get_entries();
  const bool is_removal = !std::ranges::binary_search(entries, name_hash, {}, &BucketEntry::hash);
  const size_t factor =
      is_removal ? kMaxSplitFactor
                 : std::min(std::bit_floor(entries.size() / kMinEntriesPerBucket), kMaxSplitFactor);
  if (apply_hint(volume_, factor < kMinSplitFactor)) {
    return std::nullopt;
  }
  const uint32_t width = get_bucket_width(directory, name_hash);
  const auto max_width =
      std::max<uint32_t>(width / std::max(factor, kMinSplitFactor),
                         compute_width(*volume_.view, kMaxBucketsPerMember, kMaxBucketCount));
  return max_width < width ? std::optional(max_width) : std::nullopt;
}

// Among many nodes, each one changes the directory too rarely for its score to rise in time.
std::optional<uint32_t> BucketSplitter::score_wait(const Directory& directory, uint64_t name_hash,
                                                   Duration wait_duration) const {
  if (apply_hint(volume_, wait_duration < kQueueWaitDuration)) {
    return std::nullopt;
  }
  const uint32_t max_width =
      compute_width(*volume_.view, kQueueBucketsPerMember, kMaxQueueBucketCount);
  return max_width < get_bucket_width(directory, name_hash) ? std::optional(max_width)
                                                            : std::nullopt;
}

// The index lock in EX stops all users of the directory, so the new buckets are written before.
Task<Result<>> BucketSplitter::split_wide_buckets(InodeId id, uint32_t max_width) {
  const Mutex::Guard split_guard = co_await split_mutex_.lock();
  size_t missing_count = 0;
  {
    const LockedDirectory directory =
        CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
    missing_count = CO_TRY(co_await count_missing_buckets(directory, {max_width}));
  }
  if (missing_count == 0 || volume_.view->has_unreachable_node()) {
    co_return {};
  }
  count_probe("fs.early_split_started");
  std::vector<RecordClaim> claims = CO_TRY(co_await write_empty_buckets(id, missing_count));
  const LockedDirectory directory = CO_TRY(co_await lock_for_maintenance(id));
  co_return co_await split_buckets(directory, {max_width}, claims, ClaimContent::kEmptyBucket);
}

Task<Result<LockedDirectory>> BucketSplitter::lock_for_maintenance(InodeId id) {
  for (Duration timeout = kMinIndexTimeout;
       !volume_.view->has_unreachable_node() && !volume_.background_gate.is_closed();
       timeout *= 2) {
    count_probe("fs.maintenance_lock_requested");
    Result<LockedDirectory> locked = co_await directories_.lock(id, LockMode::kExclusive, timeout);
    if (locked || locked.error().code != ETIMEDOUT) {
      co_return locked;
    }
  }
  co_return make_error(EAGAIN);
}

Task<Result<>> BucketSplitter::split_for_queued_writers(const LockedDirectory& directory) {
  const uint32_t max_width =
      compute_width(*volume_.view, kQueueBucketsPerMember, kMaxFirstBucketCount);
  const size_t missing_count = CO_TRY(co_await count_missing_buckets(directory, {max_width}));
  std::vector<RecordClaim> claims =
      CO_TRY(co_await write_empty_buckets(directory->get_id(), missing_count));
  co_return ignore_lack_of_space_and_damage(
      co_await split_buckets(directory, {max_width}, claims, ClaimContent::kEmptyBucket));
}

Task<Result<>> BucketSplitter::split_full_bucket(const LockedDirectory& directory, uint64_t key,
                                                 SpacePriority priority,
                                                 std::vector<RecordClaim>* spare_records) {
  const Extent range = CO_TRY(co_await DirectoryCache::find_bucket(directory, key));
  if (spare_records != nullptr && !spare_records->empty()) {
    spare_records->pop_back();  // Returns it to the pool, for the next claim.
  }
  Result<RecordClaim> result = co_await space_.claim_record();
  // Every listing of the directory waits for a pending name, which has only one spare record.
  if (!result && result.error().code == ENOSPC && spare_records != nullptr) {
    result = std::move(CO_TRY(co_await space_.claim_reserved_records(1)).front());
  }
  RecordClaim claim = CO_TRY(std::move(result));
  CO_TRY(co_await directories_.split_bucket(directory, key, {&claim, 1}, ClaimContent::kArbitrary,
                                            priority));
  if (!directory->get_fields().is_shared) {
    co_return {};
  }
  co_return ignore_lack_of_space_and_damage(co_await split_neighbors(directory, range));
}

// Buckets that are as wide as a full one are nearly full, and each would stop all writers again.
Task<Result<>> BucketSplitter::split_neighbors(const LockedDirectory& directory, Extent range) {
  const uint64_t key_count = std::min<uint64_t>(kNeighborhoodSize * range.length, kHashKeyCount);
  const uint64_t begin = range.key / key_count * key_count;
  const Target target{range.length / 2, begin, begin + key_count};
  const size_t missing_count = CO_TRY(co_await count_missing_buckets(directory, target));
  std::vector<RecordClaim> claims = CO_TRY(co_await space_.claim_records(missing_count));
  co_return co_await split_buckets(directory, target, claims, ClaimContent::kArbitrary);
}

Task<Result<size_t>> BucketSplitter::count_missing_buckets(const LockedDirectory& directory,
                                                           Target target) {
  size_t count = 0;
  if (!directory->get_fields().is_removed) {
    CO_TRY(co_await directory->buckets.load(target.begin, target.end));
    for (const Extent& range : directory->buckets.find(target.begin, target.end)) {
      count += count_parts(range, target.max_width) - 1;
    }
  }
  co_return count;
}

// The records stay unused in the slot table, where their content has no meaning, until a split
// consumes them.
Task<Result<std::vector<RecordClaim>>> BucketSplitter::write_empty_buckets(InodeId id,
                                                                           size_t count) {
  CO_TRY(co_await space_.reserve(0, SpacePriority::kGrowth));  // Fails if the split would.
  std::vector<RecordClaim> claims = CO_TRY(co_await space_.claim_records(count));
  const Bytes payload =
      encode_bucket({.directory = id.number, .history = {volume_.snapshots.current_epoch}});
  std::vector<uint64_t> offsets;
  for (const RecordClaim& claim : claims) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    volume_.log.update_sector(claim.get_sector(), MetadataType::kDirectoryBucket, payload);
    offsets.push_back(claim.get_sector()->get_offset());
  }
  CO_TRY(co_await volume_.log.flush_sectors(std::move(offsets)));
  co_return claims;
}

// Ends early if `claims` run out.
Task<Result<>> BucketSplitter::split_buckets(const LockedDirectory& directory, Target target,
                                             std::span<RecordClaim> claims, ClaimContent content) {
  const size_t claim_count = claims.size();
  for (uint64_t key = target.begin;
       key < target.end && !claims.empty() && !directory->get_fields().is_removed;) {
    const Extent range = CO_TRY(co_await DirectoryCache::find_bucket(directory, key));
    if (range.length <= target.max_width) {
      key = range.get_end();
      continue;
    }
    // Prefetches the next buckets. If all were loaded at the start, the cache would evict them.
    CO_TRY(
        co_await directories_.visit_buckets(directory, key, [](const Bucket&) { return false; }));
    const size_t part_count =
        std::min({count_parts(range, target.max_width), std::bit_floor(claims.size() + 1),
                  DirectoryCache::kMaxPartCount});
    CO_TRY(
        co_await directories_.split_bucket(directory, key, claims.first(part_count - 1), content));
    claims = claims.subspan(part_count - 1);
  }
  if (claims.size() < claim_count) {
    count_probe("fs.buckets_split_early");
  }
  co_return {};
}

}  // namespace rollfs
