#include "fs/policy/directory_sharing.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/directory/maintainer_election.h"
#include "fs/policy/hint.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// A directory becomes shared when its writer changes this often, each time within the window,
// or once while yet another writer waits. The creator of a probable scratch file adds one more.
constexpr uint16_t kWriterChangesToShare = 3;
constexpr int64_t kWriterChangeWindowSeconds = 5;
// It stops being shared when only one node has written for this long.
constexpr int64_t kSingleWriterSeconds = 60;
constexpr Duration kWriterCheckInterval = 1s;
// One with this many buckets also stops when it has been idle for this long, because each reader
// would have to lock them all.
constexpr uint64_t kMinIdleBucketCount = 32;
constexpr Duration kIdleDuration = 1s;

// These double with each retry of an operation, so that it cannot starve.
constexpr Duration kMinIndexTimeout = 5ms;
constexpr Duration kMinSubdirectoryTimeout = 50ms;
constexpr Duration kMinYieldDelay = 3ms;
constexpr uint32_t kMaxBackoffExponent = 20;

Duration apply_backoff(Duration duration, uint32_t retry_count) {
  return duration * (1U << std::min(retry_count, kMaxBackoffExponent));
}

// Every such task is an optimization, so none runs during a freeze.
Task<> run_maintenance_task(BackgroundGate& gate, InodeId id, Task<Result<>> task) {
  const BackgroundGate::Permit change = gate.try_acquire_permit();
  if (!change) {
    co_return;
  }
  const Result<> result = co_await task;
  const int code = result ? 0 : result.error().code;
  if (code != 0 && code != ESTALE && code != ENOSPC && code != EAGAIN && code != kErrorFenced) {
    log_error("maintenance of directory {} failed: {}", id.number, result.error().to_string());
  }
}

}  // namespace

DirectorySharing::DirectorySharing(Volume& volume, SpaceManager& space, DirectoryCache& directories,
                                   DirectoryTimes& times)
    : volume_(volume),
      space_(space),
      directories_(directories),
      times_(times),
      tasks_(volume.get_loop()) {}

void DirectorySharing::start_task(InodeId id, Task<Result<>> task) {
  tasks_.spawn(run_maintenance_task(volume_.background_gate, id, std::move(task)));
}

Task<Result<LockedDirectory>> DirectorySharing::lock_for_update(InodeId id,
                                                                bool may_be_scratch_file) {
  if (const std::shared_ptr<Directory> cached = directories_.find(id.number);
      !cached || !cached->get_fields().is_shared) {
    return lock_unless_shared(id, may_be_scratch_file);
  }
  return and_then(directories_.lock(id, LockMode::kProtectedRead),
                  [=, this](LockedDirectory directory) -> Task<Result<LockedDirectory>> {
                    if (directory->get_fields().is_shared) {
                      return directory;
                    }
                    return lock_unless_shared(id, may_be_scratch_file);
                  });
}

// The EX request is withdrawn from time to time, because a term may have begun.
Task<Result<LockedDirectory>> DirectorySharing::lock_for_subdirectory_update(InodeId id) {
  if (!has_feature(volume_.view->active_version, kDirectoryTermFeature)) {
    co_return co_await directories_.lock(id, LockMode::kExclusive);
  }
  for (uint32_t retry_count = 0;; ++retry_count) {
    if (const std::shared_ptr<Directory> cached = directories_.find(id.number);
        cached ? cached->get_fields().has_term() : times_.get_terms().has_joined_term(id)) {
      LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
      if (directory->get_fields().has_term()) {
        co_return directory;
      }
    }
    Result<LockedDirectory> locked = co_await directories_.lock(
        id, LockMode::kExclusive, apply_backoff(kMinSubdirectoryTimeout, retry_count));
    if (locked) {
      CO_TRY(co_await record_subdirectory_writer(*locked));
    }
    if (locked || locked.error().code != ETIMEDOUT) {
      co_return locked;
    }
  }
}

// Sharing helps these changes only as the precondition of a term, so it needs the rate of one.
Task<Result<>> DirectorySharing::record_subdirectory_writer(const LockedDirectory& directory) {
  const DirectoryIndexFields& fields = directory->get_fields();
  if (fields.is_shared || fields.is_removed || std::exchange(directory->is_rate_sampled, true) ||
      !times_.get_terms().sample_change_rate(*directory)) {
    co_return {};
  }
  const Result<> result = co_await start_sharing(directory);
  co_return !result && result.error().code == ENOSPC ? Result<>() : result;
}

Task<Result<LockedDirectory>> DirectorySharing::lock_unless_shared(InodeId id,
                                                                   bool may_be_scratch_file) {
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
    if (Result<> result = co_await record_writer(directory, may_be_scratch_file);
        !result && result.error().code != ENOSPC) {
      co_return Failure(result.error());
    }
  }
  co_return directory;
}

Task<Result<LockedBucket>> DirectorySharing::lock_bucket_or_yield(const LockedDirectory& directory,
                                                                  uint64_t name_hash, LockMode mode,
                                                                  uint32_t retry_count) {
  Task<Result<LockedBucket>> acquisition = directories_.lock_bucket(directory, name_hash, mode);
  if (const LockedBucket* bucket = find_ready_value(acquisition)) {
    score_wait(directory, *bucket, name_hash, 0s);
  } else if (!directory.get_access().is_covered) {
    return acquire_or_yield(directory, name_hash, retry_count, std::move(acquisition));
  }
  return acquisition;
}

// Awaits `acquisition` under the index lock in PR, but cancels it and returns no bucket when
// another node requests that lock. Otherwise the request, and every user of the directory behind
// it, would wait for the whole queue of the bucket.
Task<Result<LockedBucket>> DirectorySharing::acquire_or_yield(
    const LockedDirectory& directory, uint64_t name_hash, uint32_t retry_count,
    Task<Result<LockedBucket>> acquisition) {
  EventLoop& loop = volume_.get_loop();
  const TimePoint request_time = loop.get_time();
  const TimePoint yield_time = request_time + apply_backoff(kMinYieldDelay, retry_count);
  std::optional<Result<LockedBucket>> result;
  TaskScope scope(loop);
  scope.spawn_inline(store_result(std::move(acquisition), result, directory->lock_progress));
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
  if (*result) {
    score_wait(directory, **result, name_hash, loop.get_time() - request_time);
  }
  co_return std::move(*result);
}

// Waiting readers do not count: every creator of a scratch file is one.
void DirectorySharing::score_wait(const LockedDirectory& directory, const LockedBucket& bucket,
                                  uint64_t name_hash, Duration wait_time) {
  if (bucket.guard.get_mode() == LockMode::kExclusive &&
      bucket.guard.get_conflicting_mode() == LockMode::kExclusive) {
    start_early_split(*directory, splitter_.score_wait(*directory, name_hash, wait_time));
  }
}

Task<Result<>> DirectorySharing::record_writer(const LockedDirectory& directory,
                                               bool may_be_scratch_file) {
  const DirectoryIndexFields& fields = directory->get_fields();
  const bool is_recent =
      volume_.get_timestamp().seconds - fields.change_time.seconds <= kWriterChangeWindowSeconds;
  const uint16_t change_count =
      (is_recent ? fields.writer_change_count + 1 : 0) + (may_be_scratch_file ? 1 : 0);
  if (apply_hint(volume_,
                 is_recent && directory.guard.get_conflicting_mode() == LockMode::kExclusive)) {
    CO_TRY(co_await start_sharing(directory));
    co_return co_await (may_be_scratch_file ? Result<>()
                                            : splitter_.split_for_queued_writers(directory));
  }
  if (apply_hint(volume_, change_count >= kWriterChangesToShare)) {
    co_return co_await start_sharing(directory);
  }
  directory->modify_unversioned_fields().last_writer = volume_.slot;
  directory->modify_unversioned_fields().writer_change_count = change_count;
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
  const bool is_new_record = !sector;
  if (is_new_record) {
    fields.times_record = claim.get_number();
    sector = claim.consume();
  }
  fields.is_shared = true;
  directory->invalidate_bucket_values();
  fields.writer_change_count = 0;
  directory->times = {fields.directory, {}, volume_.slot, volume_.get_timestamp()};
  directory->times_sector = nullptr;
  directory->store_times(sector, is_new_record);
  volume_.kernel_cache.invalidate_attributes(directory->get_id());
  count_probe("fs.directory_shared");
  co_return {};
}

Task<Result<>> DirectorySharing::ensure_bucket_capacity(InodeId parent, std::string_view name,
                                                        uint64_t hash, SpacePriority priority,
                                                        std::vector<RecordClaim>* spare_records) {
  const LockedDirectory directory =
      CO_TRY(co_await directories_.lock(parent, LockMode::kExclusive));
  while (true) {
    const LockedBucket bucket =
        CO_TRY(co_await directories_.lock_bucket(directory, hash, LockMode::kExclusive));
    if (bucket->has_capacity_for(name)) {
      co_return {};
    }
    CO_TRY(co_await splitter_.split_full_bucket(directory, get_hash_key(hash), priority,
                                                spare_records));
  }
}

void DirectorySharing::score_change(const LockedDirectory& directory, const Bucket& bucket,
                                    uint64_t name_hash) {
  if (!directory.is_exclusive()) {
    start_early_split(*directory, splitter_.score_change(*directory, bucket, name_hash));
  }
  record_change(*directory);
}

void DirectorySharing::record_change(const Directory& directory) {
  if (directory.get_fields().is_shared) {
    last_change_times_[directory.get_id()] = volume_.get_loop().get_time();
    if (idle_checker_.get_task_count() == 0) {
      idle_checker_.spawn(run_idle_checks());
    }
  }
}

void DirectorySharing::check_writers(Directory& directory) {
  const TimePoint now = volume_.get_loop().get_time();
  if (directory.get_fields().is_shared && now >= directory.next_writer_check) {
    directory.next_writer_check = now + kWriterCheckInterval;
    if (has_single_writer(directory)) {
      start_task(directory.get_id(), end_pointless_sharing(directory.get_id()));
    }
  }
}

// The times record does not show the writers of a term, whose close sets the time of the index.
bool DirectorySharing::has_single_writer(const Directory& directory) const {
  const DirectoryIndexFields& fields = directory.get_fields();
  const Timestamp last_sharing_time =
      std::max(times_.get_shared_times(directory).writer_change_time, fields.change_time);
  return fields.is_shared && !fields.has_term() && times_.knows_scratch_writers() &&
         apply_hint(volume_, volume_.get_timestamp().seconds - last_sharing_time.seconds >
                                 kSingleWriterSeconds);
}

// Only the last writer can tell without comparing clocks.
bool DirectorySharing::is_idle(const Directory& directory) const {
  return directory.get_fields().is_shared && !directory.get_fields().has_term() &&
         !times_.may_have_scratch_files(directory) && directory.times.last_writer == volume_.slot &&
         !last_change_times_.contains(directory.get_id());
}

// A lost node keeps the index lock until its recovery, and all users would queue behind the EX.
Task<Result<>> DirectorySharing::end_pointless_sharing(InodeId id) {
  const LockGuard election = CO_TRY(co_await elect_maintainer(volume_, id));
  LockedDirectory directory = CO_TRY(co_await splitter_.lock_for_maintenance(id));
  CO_TRY(co_await times_.lock_for_reading(directory));
  if (has_single_writer(*directory) || is_idle(*directory)) {
    CO_TRY(co_await end_sharing(directory));
  }
  co_return {};
}

Task<> DirectorySharing::run_idle_checks() {
  EventLoop& loop = volume_.get_loop();
  while (!last_change_times_.empty()) {
    co_await sleep_for(loop, kIdleDuration / 8);
    if (volume_.background_gate.is_closed()) {
      continue;
    }
    std::erase_if(last_change_times_, [&](const auto& entry) {
      const std::shared_ptr<Directory> directory = directories_.find(entry.first.number);
      const bool is_due = loop.get_time() > entry.second + kIdleDuration &&
                          !(directory && directory->get_fields().has_term());
      if (is_due && !volume_.view->has_unreachable_node()) {
        start_task(entry.first, end_sharing_if_idle(entry.first));
      }
      return is_due;
    });
  }
}

Task<Result<>> DirectorySharing::end_sharing_if_idle(InodeId id) {
  {
    LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
    const Extent range = CO_TRY(co_await DirectoryCache::find_bucket(directory, /*key=*/0));
    if (range.length > kHashKeyCount / kMinIdleBucketCount ||
        !times_.try_lock_for_reading(directory) || !is_idle(*directory)) {
      co_return {};
    }
  }
  co_return co_await end_pointless_sharing(id);
}

Task<> DirectorySharing::drain() {
  idle_checker_.cancel_all();
  return tasks_.join();
}

Task<Result<>> DirectorySharing::end_sharing(LockedDirectory& directory) {
  if (!directory->get_fields().is_shared) {
    co_return {};
  }
  if (directory->get_fields().has_term()) {
    co_return make_error(kErrorTermBusy);
  }
  CO_TRY(co_await times_.lock_for_reading(directory));
  CO_TRY(co_await space_.wait_for_record_change());
  const Timestamp shared_time = times_.report_shared_time(*directory);
  DirectoryIndexFields& fields = directory->modify_fields();
  if (shared_time > fields.change_time) {
    fields.modification_time = fields.change_time = shared_time;
  }
  fields.is_shared = false;
  directory->stable_since = volume_.get_loop().get_time();
  count_probe("fs.directory_unshared");
  co_return {};
}

void DirectorySharing::start_early_split(const Directory& directory,
                                         std::optional<uint32_t> max_width) {
  if (max_width) {
    start_task(directory.get_id(), split_wide_buckets(directory.get_id(), *max_width));
  }
}

Task<Result<>> DirectorySharing::split_wide_buckets(InodeId id, uint32_t max_width) {
  const LockGuard election = CO_TRY(co_await elect_maintainer(volume_, id));
  co_return co_await splitter_.split_wide_buckets(id, max_width);
}

}  // namespace rollfs
