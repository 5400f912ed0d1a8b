#include "fs/policy/directory_sharing.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// A directory becomes shared when its writer changes this often, each time within the window,
// or once while yet another writer waits.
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

// These double with each retry of an operation, so that it cannot starve.
constexpr Duration kMinIndexTimeout = 5ms;
constexpr Duration kMinTimesTimeout = 10ms;
constexpr Duration kMinYieldDelay = 3ms;
constexpr uint32_t kMaxBackoffExponent = 20;
// A flush stays in the queue, because only its own write covers the changes made while it waits.
constexpr Duration kFlushTimesTimeout = 1s;

Duration apply_backoff(Duration duration, uint32_t retry_count) {
  return duration * (1U << std::min(retry_count, kMaxBackoffExponent));
}

// Awaits `acquisition` under the index lock in PR, but cancels it and returns no bucket when
// another node requests that lock. Otherwise the request, and every user of the directory behind
// it, would wait for the whole queue of the bucket.
Task<Result<LockedBucket>> acquire_or_yield(EventLoop& loop, const LockedDirectory& directory,
                                            uint32_t retry_count,
                                            Task<Result<LockedBucket>> acquisition) {
  std::optional<Result<LockedBucket>> result;
  TaskScope scope(loop);
  scope.spawn_inline(store_result(std::move(acquisition), result, directory->lock_progress));
  const TimePoint yield_time = loop.get_time() + apply_backoff(kMinYieldDelay, retry_count);
  while (!result) {
    if (directory.guard.get_conflicting_mode() != LockMode::kExclusive) {
      co_await directory->lock_progress.wait();
    } else if (loop.get_time() < yield_time) {
      co_await directory->lock_progress.wait_until(yield_time);
    } else {
      count_probe("fs.index_yielded");
      co_return LockedBucket();
    }
  }
  co_return std::move(*result);
}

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
  Result<LockedDirectory> locked;
  // A queued EX request is withdrawn from time to time, because a writer ahead of it may have
  // started sharing. Then all the others proceed at once in PR, instead of one after the other.
  for (uint32_t retry_count = 0;; ++retry_count) {
    // An unknown directory is read first, because EX on a shared one would stall all its writers.
    if (const std::shared_ptr<Directory> cached = directories_.find(id.number);
        !cached || cached->get_fields().is_shared) {
      LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
      if (directory->get_fields().is_shared) {
        co_return directory;
      }
    }
    locked = co_await directories_.lock(id, LockMode::kExclusive,
                                        apply_backoff(kMinIndexTimeout, retry_count));
    if (locked || locked.error().code != ETIMEDOUT) {
      break;
    }
    count_probe("fs.index_request_withdrawn");
  }
  LockedDirectory directory = CO_TRY(std::move(locked));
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

Task<Result<LockedBucket>> DirectorySharing::lock_bucket_or_yield(const LockedDirectory& directory,
                                                                  uint64_t name_hash, LockMode mode,
                                                                  uint32_t retry_count) {
  if (directory.get_access().is_covered) {
    return directories_.lock_bucket(directory, name_hash, mode);
  }
  return lock_shared_bucket(directory, name_hash, mode, retry_count);
}

Task<Result<LockedBucket>> DirectorySharing::lock_shared_bucket(const LockedDirectory& directory,
                                                                uint64_t name_hash, LockMode mode,
                                                                uint32_t retry_count) {
  EventLoop& loop = volume_.get_loop();
  const TimePoint request_time = loop.get_time();
  LockedBucket bucket = CO_TRY(co_await acquire_or_yield(
      loop, directory, retry_count, directories_.lock_bucket(directory, name_hash, mode)));
  if (bucket.guard && bucket.guard.get_conflicting_mode() != LockMode::kNull) {
    start_spread(*directory,
                 splitter_.score_wait(*directory, name_hash, loop.get_time() - request_time));
  }
  co_return bucket;
}

Task<Result<>> DirectorySharing::record_writer(const LockedDirectory& directory) {
  const DirectoryIndexFields& fields = directory->get_fields();
  const bool is_recent =
      volume_.get_timestamp().seconds - fields.change_time.seconds <= kWriterChangeWindowSeconds;
  const uint16_t change_count = is_recent ? fields.writer_change_count + 1 : 0;
  if (is_recent && directory.guard.get_conflicting_mode() == LockMode::kExclusive) {
    CO_TRY(co_await start_sharing(directory));
    co_return co_await splitter_.spread_for_queued_writers(directory);
  }
  if (change_count >= kWriterChangesToShare) {
    co_return co_await start_sharing(directory);
  }
  directory->modify_fields().last_writer = volume_.slot;
  directory->modify_fields().writer_change_count = change_count;
  co_return {};
}

Task<Result<>> DirectorySharing::start_sharing(const LockedDirectory& directory) {
  RecordClaim claim;
  SectorPtr sector;
  if (const RecordNumber times_record = directory->get_fields().times_record; times_record == 0) {
    claim = CO_TRY(co_await space_.claim_record());
  } else {
    sector = CO_TRY(co_await volume_.load_record(times_record));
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
  *directory->times = {.published = {fields.directory, {}, volume_.slot, volume_.get_timestamp()}};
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
  start_spread(*directory, splitter_.score_change(*directory, bucket, name_hash));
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
  times->scheduled_time = times->local_time;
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
    publication_finished_.notify_all();
  });
  while (times->scheduled_time) {
    if (flush_count_ == 0) {
      co_await flush_requested_.wait_until(volume_.get_loop().get_time() + kPublicationDelay);
    }
    const Timestamp time = *std::exchange(times->scheduled_time, std::nullopt);
    CO_TRY(co_await publish_time(id, time));
    publication_finished_.notify_all();
  }
  co_return {};
}

Task<Result<>> DirectorySharing::publish_all_times() {
  ++flush_count_;
  const ScopeExit finish([this] { --flush_count_; });
  flush_requested_.notify_all();
  while (publisher_count_ > 0) {
    co_await publication_finished_.wait();
  }
  co_return {};
}

// One publication of a later time makes all those that are queued unnecessary, so they time out and
// read the record again. Nodes arrive in the order of their times, which the jitter shuffles.
Task<Result<>> DirectorySharing::publish_time(InodeId id, Timestamp time) {
  for (uint32_t retry_count = 0;; ++retry_count) {
    const Duration jitter(volume_.environment.random.generate_below(kMinTimesTimeout.count()));
    const Duration timeout = std::max(apply_backoff(kMinTimesTimeout + jitter, retry_count),
                                      flush_count_ > 0 ? kFlushTimesTimeout : 0s);
    Result<> result = co_await try_publish_time(id, time, timeout);
    if (result || result.error().code != ETIMEDOUT) {
      co_return result;
    }
    count_probe("fs.times_request_withdrawn");
  }
}

// Fails with ETIMEDOUT if the times lock is not granted within `lock_timeout`.
Task<Result<>> DirectorySharing::try_publish_time(InodeId id, Timestamp time,
                                                  Duration lock_timeout) {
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

  const LockGuard guard = CO_TRY(co_await run_with_timeout(
      volume_.get_loop(), lock_timeout,
      volume_.lock(LockType::kDirectoryTimes, id.number, LockMode::kExclusive)));
  volume_.locks.release_when_idle(make_lock_name(LockType::kDirectoryTimes, id.number));
  const SectorPtr sector =
      CO_TRY(co_await volume_.load_record(directory->get_fields().times_record));
  DirectoryTimesRecord record = CO_TRY(decode_directory_times(sector->get_content()));
  if (time <= record.modification_time) {
    co_return {};
  }
  count_probe("fs.directory_time_published");
  // The newest time saves the other nodes the most publications.
  record.modification_time = std::max(time, directory->times->local_time);
  if (std::exchange(record.last_writer, volume_.slot) != volume_.slot) {
    record.writer_change_time = volume_.get_timestamp();
  }
  CO_TRY(co_await volume_.log.wait_for_capacity());
  volume_.log.update_sector(sector, MetadataType::kDirectoryTimes, encode_directory_times(record));
  directory->times->published = record;
  co_return co_await volume_.log.flush_sector(sector->get_offset());
}

void DirectorySharing::start_spread(const Directory& directory, std::optional<uint32_t> max_width) {
  if (max_width) {
    start_task(directory.get_id(), spread_buckets(directory.get_id(), *max_width));
  }
}

Task<Result<>> DirectorySharing::spread_buckets(InodeId id, uint32_t max_width) {
  const LockGuard election = CO_TRY(co_await elect_maintainer(id));
  co_return co_await splitter_.spread_buckets(id, max_width);
}

}  // namespace rollfs
