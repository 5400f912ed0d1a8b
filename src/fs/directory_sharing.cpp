#include "fs/directory_sharing.h"

#include <bit>

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// A directory becomes shared when its writer changes this often, each time within the window.
constexpr uint16_t kWriterChangesToShare = 3;
constexpr int64_t kWriterChangeWindowSeconds = 5;
// It stops being shared when only one node has published for this long.
constexpr int64_t kSingleWriterSeconds = 60;

constexpr Duration kPublicationDelay = 100ms;
// A time that was read is reported, also from the kernel's cache, for at most this long. With the
// delay of publishing, a remote change shows within 1 s.
constexpr Duration kMaxTimeAge = 700ms;
constexpr Duration kRefreshInterval = kMaxTimeAge / 2;
// A create and an unlink that cancel change no entry that another node could have seen. They are
// published this rarely, only to show that the directory still has several writers.
constexpr int64_t kCancelledChangeIntervalSeconds = 10;

// A change adds this much to the score if another node waited for it, and otherwise subtracts 1.
constexpr uint16_t kContentionPenalty = 32;
constexpr uint16_t kContentionLimit = 4 * kContentionPenalty;
constexpr uint32_t kSpreadFactor = 16;
// Each thread that is between a create and its unlink occupies one bucket.
constexpr uint32_t kMaxBucketsPerMember = 64;
constexpr size_t kMaxSpreadBucketCount = 16384;

Timestamp add_nanosecond(Timestamp time) {
  return time.nanoseconds < 999'999'999 ? Timestamp{time.seconds, time.nanoseconds + 1}
                                        : Timestamp{time.seconds + 1, 0};
}

Task<> log_failure(InodeId id, Task<Result<>> task) {
  const Result<> result = co_await task;
  const int code = result ? 0 : result.error().code;
  if (code != 0 && code != ESTALE && code != ENOSPC && code != EAGAIN && code != kErrorFenced) {
    log_error("maintenance of directory {} failed: {}", id.number, result.error().to_string());
  }
}

}  // namespace

DirectorySharing::DirectorySharing(Volume& volume, SpaceManager& space, DirectoryCache& directories)
    : volume_(volume), space_(space), directories_(directories), tasks_(volume.get_loop()) {}

void DirectorySharing::start_task(InodeId id, Task<Result<>> task) {
  tasks_.spawn(log_failure(id, std::move(task)));
}

// All writers of a directory notice the need for maintenance at about the same time, and each EX
// grant of the index lock stalls them all. So all but one fail here with EAGAIN.
Task<Result<LockGuard>> DirectorySharing::elect_maintainer(InodeId id) {
  LockGuard guard = CO_TRY(co_await volume_.lock(LockType::kDirectoryMaintenance, id.number,
                                                 LockMode::kExclusive, LockQueueing::kTry));
  volume_.locks.release_when_idle(make_lock_name(LockType::kDirectoryMaintenance, id.number));
  co_return guard;
}

Task<Result<LockedDirectory>> DirectorySharing::lock_for_update(InodeId id) {
  // An unknown directory is read first, because EX on a shared one would stall all its writers.
  if (const std::shared_ptr<Directory> cached = directories_.find(id.number);
      !cached || cached->get_fields().is_shared) {
    LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
    if (directory->get_fields().is_shared) {
      co_return directory;
    }
  }
  LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kExclusive));
  const DirectoryIndexFields& fields = directory->get_fields();
  if (!fields.is_shared && !fields.is_removed && fields.last_writer != volume_.slot) {
    // Sharing is an optimization, so a full volume must not fail the operation.
    if (Result<> result = co_await record_writer(directory);
        !result && result.error().code != ENOSPC) {
      co_return Failure(result.error());
    }
  }
  co_return directory;
}

Task<Result<>> DirectorySharing::record_writer(const LockedDirectory& directory) {
  const Timestamp now = volume_.get_timestamp();
  const DirectoryIndexFields previous = directory->get_fields();
  const bool is_recent = now.seconds - previous.change_time.seconds <= kWriterChangeWindowSeconds;
  const uint16_t change_count = is_recent ? previous.writer_change_count + 1 : 0;
  if (change_count < kWriterChangesToShare) {
    directory->modify_fields().last_writer = volume_.slot;
    directory->modify_fields().writer_change_count = change_count;
    co_return {};
  }

  RecordClaim claim;
  SectorPtr sector;
  if (previous.times_record == 0) {
    claim = CO_TRY(co_await space_.claim_record());
  } else {
    sector = CO_TRY(co_await volume_.load_record(previous.times_record));
  }
  CO_TRY(co_await space_.wait_for_admission(SpacePriority::kRemoval));
  DirectoryIndexFields& fields = directory->modify_fields();
  if (!sector) {
    fields.times_record = claim.get_number();
    sector = claim.consume();
  }
  fields.is_shared = true;
  directory->invalidate_bucket_values();
  fields.writer_change_count = 0;
  *directory->times = {.published = {fields.directory, {}, volume_.slot, now}};
  volume_.log.update_sector(sector, MetadataType::kDirectoryTimes,
                            encode_directory_times(directory->times->published));
  volume_.kernel_cache.invalidate_attributes(directory->get_id());
  count_probe("fs.directory_shared");
  co_return {};
}

Timestamp DirectorySharing::get_shared_time(const Directory& directory) {
  if (!directory.get_fields().is_shared) {
    return {};
  }
  return std::max(directory.times->local_time, directory.times->published.modification_time);
}

Duration DirectorySharing::get_cache_duration(const Directory& directory, TimePoint now) {
  if (!directory.get_fields().is_shared) {
    return Duration::max();
  }
  const std::optional<TimePoint> read_time = directory.times->read_time;
  return read_time ? std::max(*read_time + kMaxTimeAge - now, Duration(0)) : 0s;
}

void DirectorySharing::record_change(const LockedDirectory& directory, Bucket& bucket,
                                     uint64_t name_hash) {
  Timestamp time = volume_.get_timestamp();
  if (directory->get_fields().is_shared) {
    time = std::max({time, add_nanosecond(get_shared_time(*directory)),
                     add_nanosecond(directory->get_fields().change_time)});
  }
  if (directory.is_exclusive()) {
    DirectoryIndexFields& fields = directory->modify_fields();
    fields.modification_time = fields.change_time = time;
    directory->invalidate_bucket_values();
    directory->stable_since = volume_.get_loop().get_time();
    return;
  }
  const std::shared_ptr<SharedTimes>& times = directory->times;
  times->local_time = time;
  bucket.handle_net_change = [this, id = directory->get_id(), times] {
    schedule_publication(id, times);
  };
  if (time.seconds - times->published.modification_time.seconds >=
      kCancelledChangeIntervalSeconds) {
    schedule_publication(directory->get_id(), times);
  }
  score_contention(*directory, bucket, name_hash);
}

// A sector is written atomically, so a reader needs no lock.
Task<Result<>> DirectorySharing::read_times(const LockedDirectory& directory, SharedTimes& times) {
  const TimePoint start_time = volume_.get_loop().get_time();
  const SectorPtr sector =
      CO_TRY(co_await volume_.load_record(directory->get_fields().times_record));
  const DirectoryTimesRecord record = CO_TRY(decode_directory_times(sector->get_content()));
  if (record.modification_time >= times.published.modification_time) {
    times.published = record;
  }
  times.read_time = std::max(times.read_time.value_or(start_time), start_time);
  co_return {};
}

Task<Result<>> DirectorySharing::refresh_times(const LockedDirectory& directory) {
  SharedTimes& times = *directory->times;
  if (!directory->get_fields().is_shared ||
      (times.read_time && volume_.get_loop().get_time() < *times.read_time + kRefreshInterval)) {
    co_return {};
  }
  CO_TRY(co_await read_times(directory, times));
  if (has_single_writer(*directory)) {
    start_task(directory->get_id(), end_sharing_if_single_writer(directory->get_id()));
  }
  co_return {};
}

bool DirectorySharing::has_single_writer(const Directory& directory) const {
  return directory.get_fields().is_shared &&
         volume_.get_timestamp().seconds - directory.times->published.writer_change_time.seconds >
             kSingleWriterSeconds;
}

Task<Result<>> DirectorySharing::end_sharing_if_single_writer(InodeId id) {
  const LockGuard election = CO_TRY(co_await elect_maintainer(id));
  const LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kExclusive));
  if (directory->get_fields().is_shared) {
    CO_TRY(co_await read_times(directory, *directory->times));
  }
  if (has_single_writer(*directory)) {
    CO_TRY(co_await end_sharing(directory));
  }
  co_return {};
}

Task<Result<>> DirectorySharing::end_sharing(const LockedDirectory& directory) {
  if (!directory->get_fields().is_shared) {
    co_return {};
  }
  CO_TRY(co_await read_times(directory, *directory->times));
  CO_TRY(co_await volume_.log.wait_for_capacity());
  const Timestamp shared_time = get_shared_time(*directory);
  DirectoryIndexFields& fields = directory->modify_fields();
  if (shared_time > fields.change_time) {
    fields.modification_time = fields.change_time = shared_time;
  }
  fields.is_shared = false;
  directory->stable_since = volume_.get_loop().get_time();
  count_probe("fs.directory_unshared");
  co_return {};
}

void DirectorySharing::schedule_publication(InodeId id, std::shared_ptr<SharedTimes> times) {
  times->is_publication_scheduled = true;
  if (!std::exchange(times->has_publisher, true)) {
    ++publisher_count_;
    start_task(id, run_publisher(id, std::move(times)));
  }
}

// Publishes one time after the other. Concurrent publications would accumulate whenever the times
// lock is slow, and each of them delays every EX request for the index lock.
Task<Result<>> DirectorySharing::run_publisher(InodeId id, std::shared_ptr<SharedTimes> times) {
  const ScopeExit finish([&] {
    times->has_publisher = false;
    --publisher_count_;
    publisher_finished_.notify_all();
  });
  while (times->is_publication_scheduled) {
    if (flush_count_ == 0) {
      co_await flush_requested_.wait_until(volume_.get_loop().get_time() + kPublicationDelay);
    }
    times->is_publication_scheduled = false;
    CO_TRY(co_await publish_time(id, times->local_time));
  }
  co_return {};
}

Task<Result<>> DirectorySharing::publish_all_times() {
  ++flush_count_;
  const ScopeExit finish([this] { --flush_count_; });
  flush_requested_.notify_all();
  while (publisher_count_ > 0) {
    co_await publisher_finished_.wait();
  }
  co_return {};
}

Task<Result<>> DirectorySharing::publish_time(InodeId id, Timestamp time) {
  const LockedDirectory directory = CO_TRY(co_await lock_for_update(id));
  // Setting the time explicitly ends sharing, so it followed this change whatever the clocks say.
  if (const DirectoryIndexFields& index = directory->get_fields();
      time <= index.change_time ||
      (!index.is_shared && index.modification_time != index.change_time)) {
    co_return {};
  }
  if (directory.is_exclusive()) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    DirectoryIndexFields& fields = directory->modify_fields();
    fields.modification_time = fields.change_time = time;
    volume_.kernel_cache.invalidate_attributes(id);
    co_return {};
  }
  // In a busy directory, another node has usually published a later time already.
  CO_TRY(co_await read_times(directory, *directory->times));
  if (time <= directory->times->published.modification_time) {
    co_return {};
  }

  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kDirectoryTimes, id.number, LockMode::kExclusive));
  volume_.locks.release_when_idle(make_lock_name(LockType::kDirectoryTimes, id.number));
  const SectorPtr sector =
      CO_TRY(co_await volume_.load_record(directory->get_fields().times_record));
  DirectoryTimesRecord record = CO_TRY(decode_directory_times(sector->get_content()));
  if (time <= record.modification_time) {
    co_return {};
  }
  record.modification_time = time;
  if (std::exchange(record.last_writer, volume_.slot) != volume_.slot) {
    record.writer_change_time = volume_.get_timestamp();
  }
  CO_TRY(co_await volume_.log.wait_for_capacity());
  volume_.log.update_sector(sector, MetadataType::kDirectoryTimes, encode_directory_times(record));
  directory->times->published = record;
  co_return co_await volume_.log.flush_sector(sector->get_offset());
}

void DirectorySharing::score_contention(Directory& directory, const Bucket& bucket,
                                        uint64_t name_hash) {
  uint16_t& score = directory.contention_score;
  score = bucket.is_contended() ? score + kContentionPenalty : std::max<uint16_t>(score, 1) - 1;
  if (score < kContentionLimit) {
    return;
  }
  score = 0;
  const uint64_t key = get_hash_key(name_hash);
  const uint32_t width = directory.buckets.find(key, key + 1).front().length;
  const size_t max_bucket_count = std::min(
      std::bit_ceil(volume_.view->members.size() * kMaxBucketsPerMember), kMaxSpreadBucketCount);
  const auto min_width = static_cast<uint32_t>(kHashKeyCount / max_bucket_count);
  if (width > min_width) {
    start_task(directory.get_id(),
               spread_buckets(directory.get_id(), std::max(width / kSpreadFactor, min_width)));
  }
}

// Splits every bucket that covers more than `max_width` hash keys.
Task<Result<>> DirectorySharing::spread_buckets(InodeId id, uint32_t max_width) {
  const LockGuard election = CO_TRY(co_await elect_maintainer(id));
  const LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kExclusive));
  bool has_split = false;
  for (uint64_t key = 0; key < kHashKeyCount && !directory->get_fields().is_removed;) {
    const Extent range = CO_TRY(co_await DirectoryCache::find_bucket(directory, key));
    if (range.length <= max_width) {
      key = range.get_end();
      continue;
    }
    if (!std::exchange(has_split, true)) {
      count_probe("fs.buckets_spread");
    }
    // Prefetches the next buckets. If all were loaded at the start, the cache would evict them.
    CO_TRY(
        co_await directories_.visit_buckets(directory, key, [](const Bucket&) { return false; }));
    CO_TRY(co_await directories_.split_bucket(directory, key));
  }
  co_return {};
}

}  // namespace rollfs
