// The part of SpaceManager that admits the changes which a snapshot can see.
#include "fs/space/space_manager.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr size_t kMaxSpareCount = 64;

// An operation copies at most 10 records. What it leaves serves those that must not fail.
size_t get_min_spare_count(SpacePriority priority) {
  if (priority >= SpacePriority::kUnversioned) {
    return 0;
  }
  return priority == SpacePriority::kReclaim ? 20 : 40;
}

}  // namespace

Task<Result<>> SpaceManager::wait_for_record_change() {
  return and_then(volume_.log.wait_for_capacity(), [this]() -> Task<Result<>> {
    if (volume_.snapshots.epochs.empty() && !is_holding_changes()) {
      return Result<>();
    }
    return wait_for_admission(SpacePriority::kRemoval);
  });
}

bool SpaceManager::is_held(SpacePriority priority) const {
  return priority < SpacePriority::kUnversioned && is_holding_changes();
}

bool SpaceManager::is_throttled(SpacePriority priority) const {
  return priority != SpacePriority::kSystem && retention_.has_backlog();
}

size_t SpaceManager::count_missing_spare_records(SpacePriority priority) const {
  const size_t min_count = volume_.snapshots.epochs.empty() ? 0 : get_min_spare_count(priority);
  return min_count - std::min(min_count, retention_.get_spare_count());
}

Task<Result<>> SpaceManager::claim_spare_records(SpacePriority priority) {
  const Mutex::Guard guard = co_await spare_record_mutex_.lock();
  const size_t min_count = get_min_spare_count(priority);
  while (retention_.get_spare_count() < min_count) {
    Result<LockGuard> space_guard;
    if (!has_units(UnitKind::kRecord, 1)) {
      space_guard = co_await refill(UnitKind::kRecord, 1, SpacePriority::kGrowth);
    }
    std::vector<RecordClaim> claims;
    if (space_guard) {
      space_guard = {};
      claims = records_.claim_last(
          std::min(kMaxSpareCount - retention_.get_spare_count(), records_.get_count()));
      record_demand(UnitKind::kRecord, /*is_growth=*/true);
      claims = CO_TRY(co_await load_claims(std::move(claims)));
    } else if (space_guard.error().code == ENOSPC && priority == SpacePriority::kReclaim) {
      claims = CO_TRY(co_await claim_reserved_records(min_count - retention_.get_spare_count()));
    } else {
      co_return Failure(space_guard.error());
    }
    retention_.add_spare_records(std::move(claims));
  }
  co_return {};
}

Task<Result<>> SpaceManager::prepare_epoch() {
  is_epoch_prepared_ = true;
  return claim_spare_records(SpacePriority::kGrowth);
}

void SpaceManager::resume_changes() {
  hold_deadline_.reset();
  changes_resumed_.notify_all();
}

// A copy is made from the sector, which must therefore have the last state of the old epoch.
void SpaceManager::set_snapshots(SnapshotSet snapshots) {
  CHECK(snapshots.current_epoch >= volume_.snapshots.current_epoch);
  volume_.log.serialize_dirty_objects();
  volume_.snapshots = std::move(snapshots);
  is_epoch_prepared_ = false;
}

void SpaceManager::drop_destroyed_snapshots(const SnapshotSet& stored) {
  std::erase_if(volume_.snapshots.epochs, [&stored](Epoch epoch) {
    return epoch < stored.current_epoch && !stored.is_needed({epoch, epoch + 1});
  });
  if (volume_.snapshots.epochs.empty() && !is_epoch_prepared_) {
    retention_.release_spare_records();
    request_maintenance();
  }
}

}  // namespace rollfs
