#include "fs/snapshot/snapshot_cleaner.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/snapshot/record_pruning.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr size_t kPagesPerBatch = 4;
constexpr size_t kBatchSize = kPagesPerBatch * DeadLists::kEntriesPerPage;
// How long the entries of an incomplete batch stay in the slot table.
constexpr Duration kFlushDelay = 5s;
constexpr Duration kRetryInterval = 1s;
// Each attempt on a full volume recalls the pools of all nodes.
constexpr Duration kFullVolumeRetryInterval = 30s;
constexpr Duration kFreezePollInterval = 20ms;

// A freeze waits for the running steps of other tasks, which a backlog of entries throttles.
Task<BackgroundGate::Permit> acquire_permit(Volume& volume, SnapshotRetention& retention,
                                            SnapshotCleaner& cleaner) {
  while (volume.background_gate.is_closed()) {
    if (retention.has_backlog()) {
      const Result<> result = co_await cleaner.flush_entries();
      retention.set_draining(result.has_value());
    }
    co_await sleep_for(volume.get_loop(), kFreezePollInterval);
  }
  co_return volume.background_gate.try_acquire_permit();
}

}  // namespace

SnapshotCleaner::SnapshotCleaner(Volume& volume, SlotTable& table, SpaceManager& space,
                                 DeadLists& dead_lists,
                                 std::function<Task<Result<SnapshotSet>>()> read_snapshots)
    : volume_(volume),
      table_(table),
      space_(space),
      retention_(space.get_retention()),
      dead_lists_(dead_lists),
      read_snapshots_(std::move(read_snapshots)),
      tasks_(volume.get_loop()) {}

void SnapshotCleaner::start() {
  is_running_ = true;
  is_cleanup_requested_ = volume_.snapshots.current_epoch > 0;
  retention_.set_draining(true);
  tasks_.spawn(run());
}

Task<> SnapshotCleaner::stop() {
  is_running_ = false;
  const Mutex::Guard guard = co_await mutex_.lock();
  tasks_.cancel_all();
  retention_.set_draining(false);
}

void SnapshotCleaner::handle_view_change() {
  if (volume_.snapshots.current_epoch > 0 &&
      volume_.view->members.front().id == volume_.get_node_id()) {
    request_cleanup();
  }
}

void SnapshotCleaner::request_cleanup() {
  is_cleanup_requested_ = true;
  retention_.get_entry_queue().notify_all();
}

Task<Result<LockGuard>> SnapshotCleaner::lock_lists(LockMode mode) const {
  if (!is_running_) {
    return make_error(EBUSY, "the filesystem is starting or stopping");
  }
  return volume_.lock(LockType::kSnapshots, kDeadListLock, mode);
}

Task<Result<SnapshotSet>> SnapshotCleaner::refresh_snapshots() {
  SnapshotSet snapshots = CO_TRY(co_await read_snapshots_());
  if (snapshots.current_epoch < volume_.snapshots.current_epoch) {
    co_return make_error(kErrorCorrupt, "the snapshot table has epoch {} instead of {}",
                         snapshots.current_epoch, volume_.snapshots.current_epoch);
  }
  space_.drop_destroyed_snapshots(snapshots);
  co_return snapshots;
}

Task<Result<std::optional<Epoch>>> SnapshotCleaner::find_unneeded_list(
    const SnapshotSet& snapshots) {
  const DeadListIndex index = CO_TRY(co_await dead_lists_.read_index());
  for (const auto& [snapshot, list] : index.lists) {
    if (!snapshots.is_needed({snapshot, snapshot + 1})) {
      co_return snapshot;
    }
  }
  co_return std::nullopt;
}

// The entries must be older than `snapshots`, which then has every snapshot that needs them.
Task<Result<SnapshotCleaner::NeededEntries>> SnapshotCleaner::free_unneeded_entries(
    std::span<const TablePosition> positions, const SnapshotSet& snapshots) {
  std::set<RecordNumber> origins;
  for (const TablePosition position : positions) {
    const SlotEntry& entry = table_.get_entry(position);
    if (entry.kind != SlotEntryKind::kRetainedBlocks && !snapshots.is_needed(entry.epochs)) {
      origins.insert(entry.number);
    }
  }
  Result<std::map<RecordNumber, EpochRange>> result =
      co_await prune_records(volume_, space_, origins, snapshots);
  if (!origins.empty()) {
    CO_TRY(co_await volume_.log.checkpoint());
  }
  const std::map<RecordNumber, EpochRange> needed_copies = CO_TRY(std::move(result));

  NeededEntries needed;
  for (const TablePosition position : positions) {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kSystem));
    SlotEntry entry = table_.get_entry(position);
    if (entry.kind == SlotEntryKind::kRetainedRecord && !snapshots.is_needed(entry.epochs) &&
        needed_copies.contains(entry.number)) {
      entry.epochs = needed_copies.at(entry.number);
      table_.replace(position, entry);
    }
    if (const std::optional<Epoch> snapshot = snapshots.find_newest(entry.epochs)) {
      needed[*snapshot].push_back(position);
      continue;
    }
    retention_.erase_entry(position);
    if (entry.kind == SlotEntryKind::kRetainedBlocks) {
      space_.get_blocks().free({entry.number, entry.detail}, {});
    } else if (entry.kind == SlotEntryKind::kRetainedRecord) {
      space_.get_records().free(entry.number, nullptr);
    }
  }
  co_return needed;
}

// Reads the table under the lock, so that no list grows after its cleanup has begun.
Task<Result<>> SnapshotCleaner::flush_entries() {
  const Mutex::Guard mutex_guard = co_await mutex_.lock();
  const std::vector positions(retention_.get_positions().begin(), retention_.get_positions().end());
  // Another node can prune a record only if the link to its copy is at home.
  if (!positions.empty() && !retention_.are_entries_settled()) {
    CO_TRY(co_await volume_.log.checkpoint());
  }
  Result<> listing;  // After its failure, the other batches can still free space.
  for (std::span<const TablePosition> rest = positions; !rest.empty();) {
    const std::span<const TablePosition> batch = rest.first(std::min(rest.size(), kBatchSize));
    rest = rest.subspan(batch.size());
    CO_TRY(co_await space_.limit_fragments(/*is_repeated=*/false));
    const LockGuard guard = CO_TRY(co_await lock_lists(LockMode::kExclusive));
    const SnapshotSet snapshots = CO_TRY(co_await refresh_snapshots());
    if (std::ranges::any_of(batch, [this](TablePosition position) {
          return table_.get_entry(position) == kLostChangesEntry;
        })) {
      CO_TRY(co_await dead_lists_.record_lost_changes());
    }
    const NeededEntries needed = CO_TRY(co_await free_unneeded_entries(batch, snapshots));
    for (auto next = needed.begin(); listing && next != needed.end(); ++next) {
      listing = co_await dead_lists_.add_entries(next->first, next->second,
                                                 SpaceManager::kSnapshotHeadroom);
    }
  }
  co_return listing;
}

Task<> SnapshotCleaner::try_flush_entries() {
  tasks_.spawn_inline(then(flush_entries(), [](const Result<>&) { return Task<>(); }));
  const Mutex::Guard guard = co_await mutex_.lock();  // It is granted in the order of arrival.
}

// Needs no headroom, since it frees as many pages as it writes.
Task<Result<bool>> SnapshotCleaner::shorten_unneeded_list() {
  const Mutex::Guard mutex_guard = co_await mutex_.lock();
  CO_TRY(co_await space_.limit_fragments(/*is_repeated=*/false));
  const LockGuard guard = CO_TRY(co_await lock_lists(LockMode::kExclusive));
  const SnapshotSet snapshots = CO_TRY(co_await refresh_snapshots());
  const std::optional<Epoch> destroyed = CO_TRY(co_await find_unneeded_list(snapshots));
  if (!destroyed) {
    co_return false;
  }
  count_probe("fs.dead_list_shortened");
  const std::vector<TablePosition> positions =
      CO_TRY(co_await dead_lists_.take_entries(*destroyed, kPagesPerBatch));
  const NeededEntries needed = CO_TRY(co_await free_unneeded_entries(positions, snapshots));
  for (const auto& [snapshot, entries] : needed) {
    CO_TRY(co_await dead_lists_.add_entries(snapshot, entries, 0));
  }
  co_return true;
}

Task<Result<>> SnapshotCleaner::free_unneeded_lists() {
  LockGuard guard = CO_TRY(co_await lock_lists(LockMode::kProtectedRead));
  const SnapshotSet snapshots = CO_TRY(co_await refresh_snapshots());
  bool has_work = CO_TRY(co_await find_unneeded_list(snapshots)).has_value();
  guard = {};
  while (has_work) {
    const BackgroundGate::Permit change = co_await acquire_permit(volume_, retention_, *this);
    if (retention_.has_backlog()) {
      const Result<> result = co_await flush_entries();
      retention_.set_draining(result.has_value());
    }
    has_work = CO_TRY(co_await shorten_unneeded_list());
  }
  co_return {};
}

Task<Result<>> SnapshotCleaner::clean_up() {
  CO_TRY(co_await free_unneeded_lists());
  co_return co_await flush_entries_after_thaw();
}

Task<Result<>> SnapshotCleaner::flush_entries_after_thaw() {
  BackgroundGate::Permit change;
  if (!retention_.get_positions().empty()) {
    change = co_await acquire_permit(volume_, retention_, *this);
  }
  co_return co_await flush_entries();
}

Task<> SnapshotCleaner::wait_for_work() {
  const std::set<TablePosition>& positions = retention_.get_positions();
  WaitQueue& queue = retention_.get_entry_queue();
  while (!is_cleanup_requested_ && positions.empty()) {
    co_await queue.wait();
  }
  const TimePoint deadline = volume_.get_loop().get_time() + kFlushDelay;
  while (!is_cleanup_requested_ && positions.size() < kBatchSize &&
         co_await queue.wait_until(deadline)) {
  }
}

Task<> SnapshotCleaner::run() {
  while (true) {
    co_await wait_for_work();
    const bool is_cleanup = std::exchange(is_cleanup_requested_, false);
    const Result<> result = co_await (is_cleanup ? clean_up() : flush_entries_after_thaw());
    retention_.set_draining(result.has_value());
    if (result) {
      continue;
    }
    const int code = result.error().code;
    if (code != ENOSPC && code != EBUSY && code != kErrorFenced) {
      log_error("cannot free the space of snapshots: {}", result.error().to_string());
    }
    const TimePoint retry_time =
        volume_.get_loop().get_time() +
        (code == ENOSPC || code == kErrorCorrupt ? kFullVolumeRetryInterval : kRetryInterval);
    while (!is_cleanup_requested_ && co_await retention_.get_entry_queue().wait_until(retry_time)) {
    }
    is_cleanup_requested_ |= is_cleanup;
  }
}

}  // namespace rollfs
