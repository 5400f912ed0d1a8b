#include "fs/snapshot/snapshot_service.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/snapshot/snapshot_schedule.h"
#include "fs/space/slot_repair.h"

namespace rollfs {
namespace {

// Of LockType::kSnapshots. It precedes the other locks of that type.
constexpr uint64_t kCreationLock = 2;

// For the steps that delay no call. Longer than the eviction of a member that cannot answer.
constexpr Duration kStepTimeout = 30s;
// For kHold and kEnter together. It ends before the first hold does, also on a faster clock.
constexpr Duration kSwitchTimeout = SnapshotParticipant::kHoldTimeout * 9 / 10;
// On slow links, the switch may take this many round trips, for which the creator renews the holds.
constexpr int kMaxSwitchRoundTripCount = 4;
constexpr Duration kMaxSwitchTimeout = 5s;
constexpr Duration kRenewalInterval = SnapshotParticipant::kHoldTimeout / 5;
// Lets the calls that one hold has delayed finish before the next.
constexpr Duration kMinRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 8s;
constexpr Duration kMaintenanceInterval = 10s;
constexpr Duration kFailedMaintenanceDelay = 60s;

Result<> check_new_entry(const SnapshotTable& table, const std::string& name) {
  if (table.find_by_name(name) != nullptr) {
    return make_error(EEXIST, "snapshot '{}' already exists", name);
  }
  if (table.entries.size() >= kMaxSnapshotCount) {
    return make_error(EMLINK, "the volume has the maximum of {} snapshots; destroy one first",
                      kMaxSnapshotCount);
  }
  if (table.current_epoch >= kMaxEpoch) {
    return make_error(EOVERFLOW, "the volume has used all {} snapshot numbers", kMaxEpoch);
  }
  return {};
}

Result<> check_members_reachable(const View& view) {
  if (view.has_unreachable_node()) {
    return make_error(EAGAIN, "a node is unreachable or awaits its recovery");
  }
  return {};
}

bool has_incomplete_entry(const SnapshotTable& table) {
  return !std::ranges::all_of(table.entries, &SnapshotEntry::is_complete);
}

}  // namespace

SnapshotService::SnapshotService(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      volume_(dependencies_.services.volume),
      store_(dependencies_.store),
      participant_(dependencies_.services),
      exchange_(volume_, dependencies_.transport,
                std::bind_front(&SnapshotService::handle_request, this)),
      tasks_(get_loop()) {}

Task<Result<>> SnapshotService::enter_current_epoch() {
  Result<SnapshotSet> snapshots = co_await store_.read_initial_set();
  if (!snapshots && snapshots.error().code == kErrorCorrupt && tolerates_lost_table_) {
    log_error("{}", snapshots.error().to_string());
    co_return {};
  }
  dependencies_.services.space.set_snapshots(CO_TRY(std::move(snapshots)));
  co_return {};
}

void SnapshotService::start() {
  is_running_ = true;
  tasks_.spawn(run_maintenance());
  // A predecessor can have left the kernel with pages of a snapshot that has been destroyed since.
  tasks_.spawn(dependencies_.prepare_destruction());
}

void SnapshotService::stop() {
  is_running_ = false;
  tasks_.cancel_all();
  exchange_.cancel_handlers();
  participant_.end_attempt(kMaxEpoch);
}

Task<Result<LockGuard>> SnapshotService::lock_creation() const {
  return volume_.lock(LockType::kSnapshots, kCreationLock, LockMode::kExclusive);
}

Task<Result<>> SnapshotService::handle_request(SnapshotRequest request) {
  if (!is_running_) {
    co_return make_error(EAGAIN, "its filesystem is starting or stopping");
  }
  if (request.step == SnapshotStep::kCleanUp) {
    dependencies_.cleaner.request_cleanup();
    co_return {};
  }
  Result<> result =
      co_await (request.step == SnapshotStep::kFlushEntries ? dependencies_.cleaner.flush_entries()
                                                            : participant_.run_step(request));
  if (!result && result.error().code != ENOSPC && result.error().code != kErrorCorrupt) {
    result = make_error(EAGAIN, "{}", result.error().to_string());  // As for a fenced member.
  }
  co_return result;
}

Task<Result<SnapshotCreation>> SnapshotService::create_snapshot(
    std::string name, bool is_scheduled, std::optional<Timestamp> origin_time) {
  CO_TRY(check_snapshot_name(name));
  const TimePoint deadline = get_time() + kCreationTimeout;
  const LockGuard guard = CO_TRY(co_await lock_creation());
  CO_TRY(co_await remove_incomplete_entries());
  SnapshotCreation creation{.entry = {.name = std::move(name), .is_scheduled = is_scheduled}};
  for (Duration interval = kMinRetryInterval;;
       interval = std::min(2 * interval, kMaxRetryInterval)) {
    ++creation.attempt_count;
    const Result<> result = co_await run_attempt(creation, origin_time);
    if (result) {
      log_info("created snapshot '{}'; changes were held for {} ms", creation.entry.name,
               creation.hold_duration / 1ms);
      co_return creation;
    }
    CO_TRY(co_await remove_incomplete_entries());
    if (result.error().code != EAGAIN) {
      co_return Failure(result.error());
    }
    if (get_time() + interval > deadline) {
      co_return make_error(ETIMEDOUT, "{} attempts to create the snapshot have failed: {}",
                           creation.attempt_count, result.error().to_string());
    }
    count_probe("fs.snapshot_attempt_repeated");
    log_info("retrying snapshot '{}': {}", creation.entry.name, result.error().to_string());
    co_await sleep_for(get_loop(), interval);
  }
}

Task<Result<>> SnapshotService::run_attempt(SnapshotCreation& creation,
                                            std::optional<Timestamp> origin_time) {
  SnapshotEntry& entry = creation.entry;
  const SnapshotTable old_table = CO_TRY(co_await store_.read_table());
  CO_TRY(check_new_entry(old_table, entry.name));
  entry.epoch = old_table.current_epoch;
  CO_TRY(check_members_reachable(*volume_.view));
  const TimePoint prepare_time = get_time();
  CO_TRY(co_await exchange_.call_members({SnapshotStep::kPrepare}, prepare_time + kStepTimeout));
  const Duration prepare_duration = get_time() - prepare_time;
  CO_TRY(co_await dependencies_.services.pending_names.get_adoption_barrier().wait_until_open());
  CO_TRY(co_await add_incomplete_entry(entry));

  if (const Result<> result = co_await switch_epoch(creation, prepare_duration); !result) {
    exchange_.notify_members({SnapshotStep::kAbort, entry.epoch});
    co_return result;
  }
  CO_TRY(co_await exchange_.call_members({SnapshotStep::kCheckpoint, entry.epoch},
                                         get_time() + kStepTimeout));
  entry.creation_time = origin_time.value_or(entry.creation_time);
  co_return co_await store_.update_table([&entry](SnapshotTable& table) -> Result<> {
    if (table.entries.empty() || table.entries.back().epoch != entry.epoch) {
      return make_error(kErrorCorrupt, "the table has lost snapshot {}", entry.epoch);
    }
    entry.is_complete = true;
    table.entries.back() = entry;
    return {};
  });
}

Task<Result<>> SnapshotService::add_incomplete_entry(const SnapshotEntry& entry) {
  if (!volume_.superblock.has_snapshot_table) {
    CO_TRY(co_await store_.update_table([](SnapshotTable& /*table*/) { return Result<>(); }));
    CO_TRY(co_await dependencies_.enable_snapshot_table());
  }
  CO_TRY(co_await dependencies_.dead_lists.initialize(entry.epoch));
  co_return co_await store_.update_table([&entry](SnapshotTable& table) {
    table.current_epoch = entry.epoch + 1;
    table.entries.push_back(entry);
    return Result<>();
  });
}

Task<> SnapshotService::renew_holds(SnapshotRequest request) {
  while (true) {
    co_await sleep_for(get_loop(), kRenewalInterval);
    exchange_.notify_members(request);
  }
}

Task<Result<>> SnapshotService::switch_epoch(SnapshotCreation& creation,
                                             Duration prepare_duration) {
  const Epoch snapshot = creation.entry.epoch;
  const TimePoint drain_time = get_time();
  CO_TRY(co_await exchange_.call_members({SnapshotStep::kDrain, snapshot},
                                         drain_time + SnapshotParticipant::kDrainTimeout));
  CO_TRY(check_members_reachable(*volume_.view));
  if (!dependencies_.services.pending_names.get_adoption_barrier().is_open()) {
    co_return make_error(EAGAIN, "the pending names of a failed node await their adoption");
  }
  const uint64_t view_epoch = volume_.view->epoch;
  const TimePoint hold_time = get_time();
  const Duration round_trip_time = std::min(prepare_duration, hold_time - drain_time);
  const Duration timeout =
      std::clamp(kMaxSwitchRoundTripCount * round_trip_time, kSwitchTimeout, kMaxSwitchTimeout);
  const SnapshotRequest renewal{SnapshotStep::kHold, snapshot, view_epoch};
  TaskScope renewal_task(get_loop());
  if (timeout > kSwitchTimeout) {
    renewal_task.spawn(renew_holds(renewal));
  }
  for (const SnapshotStep step : {SnapshotStep::kHold, SnapshotStep::kEnter}) {
    creation.entry.creation_time = volume_.get_timestamp();
    CO_TRY(co_await exchange_.call_members({step, snapshot, view_epoch}, hold_time + timeout));
    if (volume_.view->epoch != view_epoch) {  // The next step must reach the same members.
      co_return make_error(EAGAIN, "the view has changed during the attempt");
    }
  }
  creation.drain_duration = hold_time - drain_time;
  creation.hold_duration = get_time() - hold_time;
  if (creation.hold_duration <= kSwitchTimeout) {
    co_return {};
  }
  // Release 1.3.0 refuses every renewal.
  renewal_task.cancel_all();
  if (const Result<> result = co_await exchange_.call_members(renewal, get_time() + timeout);
      !result) {
    co_return add_context(result.error(),
                          "a hold may have expired before all nodes had entered the epoch");
  }
  co_return volume_.view->epoch == view_epoch
      ? Result<>()
      : make_error(EAGAIN, "the view has changed during the attempt");
}

Task<Result<>> SnapshotService::remove_incomplete_entries() {
  const SnapshotTable old_table = CO_TRY(co_await store_.read_table());
  if (has_incomplete_entry(old_table)) {
    count_probe("fs.incomplete_snapshot_removed");
    CO_TRY(co_await store_.update_table([](SnapshotTable& table) {
      std::erase_if(table.entries, std::not_fn(&SnapshotEntry::is_complete));
      return Result<>();
    }));
    exchange_.notify_members({SnapshotStep::kCleanUp});
  }
  co_return {};
}

Task<Result<>> SnapshotService::keep_snapshot(std::string name) {
  return store_.update_table([name = std::move(name)](SnapshotTable& table) -> Result<> {
    if (table.find_by_name(name) == nullptr) {
      return make_error(ENOENT, "there is no snapshot '{}'", name);
    }
    std::ranges::find(table.entries, name, &SnapshotEntry::name)->is_scheduled = false;
    return {};
  });
}

Task<Result<>> SnapshotService::destroy_snapshot(std::string name) {
  return remove_entry(std::move(name), /*requires_scheduled=*/false);
}

Task<Result<>> SnapshotService::remove_entry(std::string name, bool requires_scheduled) {
  CO_TRY(check_snapshot_name(name));
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSnapshots, kSnapshotTableLock, LockMode::kExclusive));
  co_await dependencies_.prepare_destruction();
  CO_TRY(co_await store_.update_table([&](SnapshotTable& table) -> Result<> {
    const SnapshotEntry* const entry = table.find_by_name(name);
    if (entry == nullptr) {
      return make_error(ENOENT, "there is no snapshot '{}'", name);
    }
    if (requires_scheduled && !entry->is_scheduled) {
      return make_error(EBUSY, "snapshot '{}' has just been exempted from the schedule", name);
    }
    table.entries.erase(std::ranges::find(table.entries, name, &SnapshotEntry::name));
    return {};
  }));
  exchange_.notify_members({SnapshotStep::kCleanUp});
  log_info("destroyed snapshot '{}'", name);
  co_return {};
}

Task<Result<>> SnapshotService::set_schedule(SnapshotSchedule schedule) {
  TRY(check_schedule(schedule));
  return store_.update_table([schedule](SnapshotTable& table) {
    table.schedule = schedule;
    return Result<>();
  });
}

Task<Result<>> SnapshotService::flush_member_entries(Duration timeout) {
  TRY(check_members_reachable(*volume_.view));
  return exchange_.call_members({SnapshotStep::kFlushEntries}, get_time() + timeout);
}

Task<Result<>> SnapshotService::wait_for_cleanup() {
  CO_TRY(co_await dependencies_.cleaner.clean_up());
  co_return co_await flush_member_entries();
}

// The entries of a member that fails or leaves meanwhile pass to its adopter.
Task<Result<>> SnapshotService::wait_for_freed_space() {
  CO_TRY(co_await dependencies_.cleaner.free_unneeded_lists());
  const TimePoint deadline = get_time() + kCreationTimeout;
  for (; get_time() < deadline; co_await sleep_for(get_loop(), 100ms)) {
    const uint64_t view_epoch = volume_.view->epoch;
    if (!check_members_reachable(*volume_.view)) {
      continue;
    }
    CO_TRY(co_await dependencies_.services.quotas.wait_for_adoptions());
    const Result<> result = co_await exchange_.call_members({SnapshotStep::kFlushEntries},
                                                            get_time() + kCreationTimeout, ENOSPC);
    if (result ? volume_.view->epoch == view_epoch : result.error().code != EAGAIN) {
      co_return result;
    }
  }
  co_return make_error(EAGAIN, "a member does not answer; see `rollfs status`");
}

// The entries of a member that fails meanwhile can be in no list.
Task<Result<std::vector<RecordNumber>>> SnapshotService::list_changed_records(Epoch old_snapshot,
                                                                              Epoch new_snapshot) {
  const TimePoint deadline = get_time() + kCreationTimeout;
  for (; get_time() < deadline; co_await sleep_for(get_loop(), 100ms)) {
    const uint64_t view_epoch = volume_.view->epoch;
    CO_TRY(co_await dependencies_.services.quotas.wait_for_adoptions());
    // Nobody can adopt the entries of a slot without its header.
    for (const Result<SlotHeader>& header :
         CO_TRY(co_await read_slot_headers(volume_, 0, volume_.view->used_slot_count))) {
      CO_TRY(header);
    }
    const Result<> result = co_await wait_for_cleanup();
    if (!result && result.error().code == EAGAIN) {
      continue;
    }
    CO_TRY(result);
    std::vector<RecordNumber> records =
        CO_TRY(co_await dependencies_.dead_lists.list_changed_records(old_snapshot, new_snapshot));
    if (volume_.view->epoch == view_epoch) {
      co_return records;
    }
  }
  co_return make_error(EAGAIN, "a member does not answer; see `rollfs status`");
}

Task<Result<>> SnapshotService::maintain_table() {
  while (is_maintenance_enabled_) {
    const SnapshotTable table = CO_TRY(co_await store_.read_table());
    const std::vector<std::string> expired_names = list_expired_snapshots(table);
    const std::vector<std::string> due_names = list_due_snapshots(table, volume_.get_timestamp());
    if (has_incomplete_entry(table)) {  // Its creator may have failed.
      const LockGuard guard = CO_TRY(co_await lock_creation());
      CO_TRY(co_await remove_incomplete_entries());
    } else if (!expired_names.empty()) {
      CO_TRY(co_await remove_entry(expired_names.back(), /*requires_scheduled=*/true));
    } else if (!due_names.empty()) {
      CO_TRY(co_await create_snapshot(due_names.front(), /*is_scheduled=*/true));
    } else {
      break;
    }
  }
  co_return {};
}

Task<> SnapshotService::run_maintenance() {
  while (true) {
    co_await sleep_for(get_loop(), kMaintenanceInterval);
    if (volume_.view->coordinator != volume_.get_node_id()) {
      continue;
    }
    if (const Result<> result = co_await maintain_table(); !result) {
      log_warning("cannot run the snapshot schedule: {}", result.error().to_string());
      co_await sleep_for(get_loop(), kFailedMaintenanceDelay);
    }
  }
}

}  // namespace rollfs
