#include "fs/directory/directory_times.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/directory/directory_times_value.h"
#include "fs/policy/lock_withdrawal.h"
#include "fs/request_waits.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// The last scratch change in a directory reaches the times record after one to two such periods.
constexpr Duration kIdlePeriod = 5s;
// A node that has reported a scratch change stores it itself if its writer has not by then.
constexpr Duration kAdoptionDelay = 4 * kIdlePeriod;
// Longer than the time after which a directory with one writer stops being shared.
constexpr Duration kScratchTimeRetention = 70s;
// After this many conversions that other writers have overtaken, a request stays in the queue.
constexpr int kMaxWithdrawalCount = 3;

Timestamp add_nanosecond(Timestamp time) {
  return time.nanoseconds < 999'999'999 ? Timestamp{time.seconds, time.nanoseconds + 1}
                                        : Timestamp{time.seconds + 1, 0};
}

}  // namespace

DirectoryTimes::DirectoryTimes(Volume& volume, Transport& transport, InodeCache& inodes,
                               ReferenceTable& references, DirectoryCache& directories,
                               SlotTable& table, std::function<TimePoint()> get_lease_expiry)
    : volume_(volume),
      inodes_(inodes),
      references_(references),
      directories_(directories),
      exchange_(volume, transport),
      terms_(volume, transport, table, directories, exchange_, std::move(get_lease_expiry)),
      start_time_(volume.get_loop().get_time()),
      publications_(volume.get_loop()),
      idle_publisher_(volume.get_loop()) {
  volume.set_hooks(LockType::kDirectoryTimes, *this);
  idle_publisher_.spawn(run_idle_publisher());
}

Task<Result<>> DirectoryTimes::lock_for_reading(LockedDirectory& directory) {
  return lock_record(directory, LockMode::kProtectedRead);
}

bool DirectoryTimes::try_lock_for_reading(LockedDirectory& directory) const {
  directory.times_guard = {};
  if (directory->get_fields().is_shared && directory->times_sector && !exchange_.is_fetching()) {
    directory.times_guard = volume_.locks.acquire_if_cached(
        make_lock_name(LockType::kDirectoryTimes, directory->get_id().number),
        LockMode::kProtectedRead);
  }
  return !directory->get_fields().is_shared || directory.times_guard;
}

Task<Result<>> DirectoryTimes::lock_record(LockedDirectory& directory, LockMode mode) {
  directory.times_guard = {};
  if (!directory->get_fields().is_shared) {
    co_return {};
  }
  if (exchange_.is_fetching()) {
    co_await exchange_.wait_until_fetched();
  }
  const LockName name = make_lock_name(LockType::kDirectoryTimes, directory->get_id().number);
  directory.times_guard =
      CO_TRY(co_await (mode == LockMode::kExclusive ? acquire_with_withdrawals(volume_, name, mode)
                                                    : volume_.locks.acquire(name, mode)));
  if (!directory->times_sector) {
    CO_TRY(co_await load_record(directory));
  }
  if (mode == LockMode::kExclusive) {
    // The value stays unset if the directory is evicted before the downconversion.
    directory.times_guard.set_value({});
  }
  co_return {};
}

Task<Result<>> DirectoryTimes::load_record(const LockedDirectory& directory) {
  const DirectoryIndexFields& index = directory->get_fields();
  SectorPtr sector;
  if (std::optional<DirectoryTimesValue> value =
          decode_directory_times_value(directory.times_guard.get_value());
      value && value->bucket_epoch == index.bucket_epoch) {
    sector = std::make_shared<Sector>(volume_.superblock.get_record_offset(index.times_record),
                                      std::move(value->home));
  } else {
    count_probe("fs.directory_times_read");
    sector = CO_TRY(co_await volume_.load_record(index.times_record));
  }
  directory->times = CO_TRY(decode_directory_times(sector->get_content()));
  directory->times.history = {};  // The sector keeps it.
  directory->times_sector = std::move(sector);
  co_return {};
}

Task<Result<>> DirectoryTimes::prepare_downconversion(LockName name, LockMode granted_mode,
                                                      LockMode target_mode, LockValue& value) {
  // Without the directory, the downconversion of its index has flushed the record.
  if (const std::shared_ptr<Directory> directory = directories_.find(name.number);
      directory && directory->times_sector) {
    const uint64_t offset = directory->times_sector->get_offset();
    CO_TRY(co_await volume_.log.flush_sector(offset));
    if (granted_mode == LockMode::kExclusive && directory->times_sector &&
        volume_.log.is_checkpointed(offset)) {
      value = encode_directory_times_value(
          {directory->get_fields().bucket_epoch, directory->times_sector->get_content()});
    }
  }
  if (target_mode == LockMode::kProtectedRead) {
    co_return {};
  }
  if (const std::shared_ptr<Directory> directory = directories_.find(name.number)) {
    directory->times_sector = nullptr;
    directory->times_lock_progress.notify_all();
  }
  if (const std::optional<InodeId> id = references_.find(name.number)) {
    const WaitLedger::Entry wait = add_kernel_wait(volume_, name);
    co_await volume_.kernel_cache.revoke_attributes(*id);
  }
  co_return {};
}

DirectoryTimesRecord DirectoryTimes::get_shared_times(const Directory& directory) {
  const ScratchTimeExchange::ScratchTimes* scratch = exchange_.find(directory.get_id().number);
  return scratch != nullptr ? merge_times(directory.times, scratch->times) : directory.times;
}

Timestamp DirectoryTimes::report_shared_time(const Directory& directory) {
  if (!directory.get_fields().is_shared) {
    return {};
  }
  const Timestamp record_time = directory.times.modification_time;
  ScratchTimeExchange::ScratchTimes* scratch = exchange_.find(directory.get_id().number);
  if (scratch == nullptr) {
    return record_time;
  }
  const bool is_scratch_time_stored = record_time == scratch->times.modification_time &&
                                      directory.times.last_writer == scratch->times.last_writer;
  if (std::exchange(scratch->reported_record_time, record_time) != record_time &&
      std::max(record_time, scratch->times.modification_time) <= scratch->reported_time &&
      !is_scratch_time_stored) {
    // The writer of the record has a clock that is behind, and had not heard of the scratch change.
    count_probe("fs.scratch_time_advanced");
    exchange_.record_change(directory.get_id(), add_nanosecond(scratch->reported_time));
    scratch = exchange_.find(directory.get_id().number);
  }
  scratch->reported_time = std::max(record_time, scratch->times.modification_time);
  scratch->reported_directory =
      scratch->reported_time > record_time ? std::optional(directory.get_id()) : std::nullopt;
  return scratch->reported_time;
}

Timestamp DirectoryTimes::choose_change_time(const Directory& directory) {
  const Timestamp now = volume_.get_timestamp();
  if (!directory.get_fields().is_shared) {
    return now;
  }
  // The clocks of the previous writers may be ahead.
  const std::shared_ptr<Inode> inode = inodes_.find(directory.get_id().number);
  const Timestamp previous_time = std::max(
      {get_shared_times(directory).modification_time, directory.get_fields().change_time,
       directory.term_summary.latest_time, inode ? inode->get_fields().change_time : Timestamp()});
  return std::max(now, add_nanosecond(previous_time));
}

Task<Result<>> DirectoryTimes::lock_for_persistent_change(LockedDirectory& directory) {
  if (directory->get_fields().has_term()) {
    co_return terms_.join_term(directory);
  }
  CO_TRY(co_await lock_for_reading(directory));
  if (directory.times_guard && directory.times_guard.get_granted_mode() != LockMode::kExclusive &&
      terms_.sample_change_rate(*directory)) {
    terms_.start_opening(directory->get_id());
  }
  if (!directory.is_exclusive()) {
    CO_TRY(co_await lock_record_unless_reached(directory, choose_change_time(*directory)));
  }
  co_return {};
}

// Replaces the PR guard by an EX guard, or by none if the record reaches `time` first. One update
// thus serves all the writers that wait for it.
Task<Result<>> DirectoryTimes::lock_record_unless_reached(LockedDirectory& directory,
                                                          Timestamp time) {
  for (int count = 0; directory->times.modification_time < time &&
                      directory.times_guard.get_mode() != LockMode::kExclusive;
       ++count) {
    CO_TRY(co_await (count < kMaxWithdrawalCount ? convert_unless_overtaken(directory)
                                                 : lock_record(directory, LockMode::kExclusive)));
  }
  if (directory->times.modification_time >= time) {
    count_probe("fs.directory_time_reached");
    directory.times_guard = {};
  }
  co_return {};
}

// Ends with an EX guard, unless this node loses its PR mode to a writer that is ahead in the queue.
// It then reads that writer's time in PR, together with all the others, instead of in turn.
Task<Result<>> DirectoryTimes::convert_unless_overtaken(LockedDirectory& directory) {
  std::optional<Result<>> result;
  {
    TaskScope scope(volume_.get_loop());
    scope.spawn_inline(store_result(lock_record(directory, LockMode::kExclusive), result,
                                    directory->times_lock_progress));
    while (!result && directory->times_sector) {
      co_await directory->times_lock_progress.wait();
    }
  }
  if (result) {
    co_return *result;
  }
  count_probe("fs.times_request_withdrawn");
  co_return co_await lock_for_reading(directory);
}

std::optional<Timestamp> DirectoryTimes::record_change(const LockedDirectory& directory,
                                                       bool is_scratch_file,
                                                       int subdirectory_delta) {
  const bool has_term = directory->get_fields().has_term();
  CHECK(subdirectory_delta == 0 || (!is_scratch_file && (has_term || directory.is_exclusive())));
  if (directory.is_exclusive() && !has_term) {
    update_index(directory, subdirectory_delta);
  } else if (directory.is_exclusive()) {
    directory->invalidate_bucket_values();
  }
  if (!is_scratch_file && has_term) {
    terms_.record_change(directory, choose_change_time(*directory), subdirectory_delta);
  } else if (!is_scratch_file && !directory.is_exclusive() && directory.times_guard) {
    update_record(directory, choose_change_time(*directory));
  }
  if (!is_scratch_file) {
    volume_.log.start_commit();
  }
  if (!is_scratch_file || (directory.is_exclusive() && !has_term)) {
    return std::nullopt;
  }
  const Timestamp time = choose_change_time(*directory);
  exchange_.record_change(directory->get_id(), time);
  return time;
}

bool DirectoryTimes::may_have_scratch_files(const Directory& directory) {
  return exchange_.find(directory.get_id().number) != nullptr;
}

bool DirectoryTimes::knows_scratch_writers() const {
  return volume_.get_loop().get_time() - start_time_ > 3 * kIdlePeriod;
}

void DirectoryTimes::update_index(const LockedDirectory& directory, int subdirectory_delta) {
  const Timestamp time = choose_change_time(*directory);
  DirectoryIndexFields& fields = directory->modify_fields();
  fields.modification_time = fields.change_time = time;
  fields.subdirectory_count += subdirectory_delta;
  directory->invalidate_bucket_values();
  directory->stable_since = volume_.get_loop().get_time();
}

void DirectoryTimes::update_record(const LockedDirectory& directory, Timestamp time) {
  CHECK(directory.times_guard.get_mode() == LockMode::kExclusive);
  count_probe("fs.directory_time_published");
  // In this order, a scratch change at `time` keeps its writer.
  directory->times =
      merge_times({directory->get_id().number, time, volume_.slot}, get_shared_times(*directory));
  directory->store_times(directory->times_sector);
}

Task<Result<>> DirectoryTimes::publish_time(InodeId id, Timestamp time) {
  const Result<> result = co_await terms_.run_change(
      {id}, [=, this] { return publish_time_under_lock(id, time, LockMode::kProtectedRead); });
  co_return !result && result.error().code == ESTALE ? Result<>() : result;
}

Task<Result<>> DirectoryTimes::publish_time_under_lock(InodeId id, Timestamp time,
                                                       LockMode index_mode) {
  LockedDirectory directory = CO_TRY(co_await directories_.lock(id, index_mode));
  const DirectoryIndexFields& index = directory->get_fields();
  // Setting the time explicitly ends sharing, so it followed this change whatever the clocks say.
  if (time <= index.change_time ||
      (!index.is_shared && index.modification_time != index.change_time)) {
    co_return {};
  }
  if (index.has_term()) {
    co_return co_await publish_time_in_term(directory, time);
  }
  if (!index.is_shared && !directory.is_exclusive()) {
    directory = {};
    co_return co_await publish_time_under_lock(id, time, LockMode::kExclusive);
  }
  if (index.is_shared) {
    CO_TRY(co_await lock_for_reading(directory));
    CO_TRY(co_await lock_record_unless_reached(directory, time));
  }
  // The change has returned, so its time may use the last records for copies.
  SpaceManager& space = directories_.get_space();
  CO_TRY(co_await (volume_.snapshots.epochs.empty()
                       ? space.wait_for_record_change()
                       : space.wait_for_admission(SpacePriority::kReclaim)));
  if (directory.times_guard) {
    update_record(directory, time);
  } else if (!index.is_shared) {
    directory->modify_fields().modification_time = directory->modify_fields().change_time = time;
    volume_.kernel_cache.invalidate_attributes(id);
  }
  volume_.log.start_commit();
  co_return {};
}

Task<Result<>> DirectoryTimes::publish_time_in_term(const LockedDirectory& directory,
                                                    Timestamp time) {
  CO_TRY(terms_.join_term(directory));
  CO_TRY(co_await directories_.get_space().wait_for_admission(SpacePriority::kUnversioned));
  terms_.record_change(directory, time, /*subdirectory_delta=*/0);
  volume_.log.start_commit();
  co_return co_await wait_until_visible(directory);
}

void DirectoryTimes::start_publication(InodeId id, Timestamp time) {
  if (publishing_directories_.insert(id.number).second) {
    publications_.spawn(run_publication(id, time));
  }
}

Task<> DirectoryTimes::run_publication(InodeId id, Timestamp time) {
  if (const Result<> result = co_await publish_time(id, time);
      !result && result.error().code != kErrorFenced) {
    log_error("cannot store the time of directory {}: {}", id.number, result.error().to_string());
  }
  publishing_directories_.erase(id.number);
}

Task<Result<>> DirectoryTimes::publish_own_changes() {
  exchange_.adopt_changes_of_departed_writers();
  const std::vector<ScratchTimeExchange::OwnChange> changes = exchange_.take_own_changes(0s);
  std::vector<Task<Result<>>> publications;
  publications.reserve(changes.size());
  for (const auto& [directory, time] : changes) {
    publications.push_back(publish_time(directory, time));
  }
  return run_all(volume_.get_loop(), std::move(publications));
}

void DirectoryTimes::hand_over_scratch_changes() {
  exchange_.send_batch();
  exchange_.take_own_changes(0s);
}

// A lost node keeps its locks until its recovery, and all readers would queue behind the EX
// request.
Task<> DirectoryTimes::run_idle_publisher() {
  while (true) {
    co_await exchange_.wait_for_times();
    co_await sleep_for(volume_.get_loop(), kIdlePeriod);
    if (volume_.view->has_unreachable_node()) {
      continue;
    }
    exchange_.adopt_reported_changes(kAdoptionDelay);
    for (const auto& [directory, time] : exchange_.take_own_changes(kIdlePeriod)) {
      start_publication(directory, time);
    }
    exchange_.erase_older_than(kScratchTimeRetention);
  }
}

Task<> DirectoryTimes::stop() {
  idle_publisher_.cancel_all();
  return publications_.join();
}

}  // namespace rollfs
