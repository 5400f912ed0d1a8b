#include "fs/damage/scrub_pass.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "fs/damage/damage_confirmation.h"
#include "fs/damage/directory_repair.h"
#include "fs/damage/file_repair.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kWorkerCount = 16;
// The parts of all workers together are what the rate permits in a quarter of a second.
constexpr uint64_t kPartsPerSecond = 4 * kWorkerCount;
// How far the reads may catch up after they have been slower than the rate.
constexpr Duration kMaxRateCredit = 100ms;

// The scrub continues past such a failure of a change. It repeats the change after any other.
bool is_persistent_failure(const Error& error) {
  return is_damage(error) || error.code == EIO || error.code == ENOSPC || error.code == ESTALE ||
         error.code == EBUSY || error.code == ENAMETOOLONG || error.code == EDQUOT;
}

}  // namespace

Task<Result<>> ScrubPass::check_volume() {
  BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  if (state_.options.repairs) {
    CO_TRY(co_await finish_repairs());
  }
  if (!co_await check_listed_inode(volume_, kRootInode)) {
    const std::optional<Error> cause = CO_TRY(co_await confirm_listed_inode(services_, kRootInode));
    if (cause) {
      CO_TRY(co_await handle_damaged_inode(kRootInode, {.inode = kRootInode, .file_type = S_IFDIR},
                                           *cause));
    }
  }
  change.reset();
  for (const auto& [number, key] : state_.cursors) {
    resumed_inodes_.insert(number);
  }
  std::vector<Task<Result<>>> workers;
  std::generate_n(std::back_inserter(workers), kWorkerCount, [this] { return run_worker(); });
  co_return co_await run_all(volume_.get_loop(), std::move(workers));
}

Task<Result<>> ScrubPass::finish_repairs() {
  const InodeId interrupted = state_.repaired_directory;
  if (interrupted.number != 0) {
    CO_TRY(co_await run_repair(interrupted, repair_directory(interrupted)));
  }
  CO_TRY(co_await monitor_.load_entries());
  for (const InodeId id : monitor_.list_unfinished_repairs()) {
    // One repair can finish others. The traversal recreates a damaged inode first.
    if (id != interrupted && monitor_.list_unfinished_repairs().contains(id) &&
        co_await read_home_record(volume_, id.number)) {
      CO_TRY(co_await run_repair(id, repair_directory(id)));
    }
  }
  co_return {};
}

void ScrubPass::request_stop() {
  is_stopping_ = true;
  stop_requested_.notify_all();
}

Task<Result<>> ScrubPass::limit_rate(uint64_t read_size) {
  next_read_time_ = std::max(next_read_time_, volume_.get_loop().get_time() - kMaxRateCredit) +
                    Duration(read_size * Duration(1s).count() / state_.options.rate);
  if (!is_stopping_) {
    co_await stop_requested_.wait_until(next_read_time_);
  }
  co_return is_stopping_ ? make_error(ECANCELED) : Result<>();
}

Task<Result<>> ScrubPass::run_worker() {
  const uint64_t block_count =
      std::clamp(state_.options.rate / kPartsPerSecond, kBlockSize, kMaxPartSize) / kBlockSize;
  while (true) {
    const RecordNumber number = CO_TRY(co_await take_next_inode());
    if (number == 0) {
      co_return {};
    }
    for (uint64_t& key = state_.cursors.at(number); key != UINT64_MAX;) {
      const PartCheck check = CO_TRY(co_await check_part({number, key, block_count}));
      key = check.next_key;
      state_.checked_size += check.block_count * kBlockSize;
      state_.unverified_size += check.unverified_block_count * kBlockSize;
      state_.checked_inode_count += key == UINT64_MAX && check.fields ? 1 : 0;
      CO_TRY(co_await limit_rate(check.read_size));
    }
    state_.cursors.erase(number);
  }
}

Task<Result<RecordNumber>> ScrubPass::take_next_inode() {
  const Mutex::Guard guard = co_await queue_mutex_.lock();
  while (true) {
    if (!resumed_inodes_.empty()) {
      co_return resumed_inodes_.extract(resumed_inodes_.begin()).value();
    }
    if (!queued_inodes_.empty()) {
      const RecordNumber number = queued_inodes_.extract(queued_inodes_.begin()).value();
      state_.next_record = number + 1;
      if (state_.cursors.try_emplace(number, 0).second) {
        co_return number;
      }
    } else if (batch_end_ < get_record_end(volume_.superblock)) {
      CO_TRY(co_await read_next_batch());
    } else {
      co_return 0;
    }
  }
}

Task<Result<>> ScrubPass::read_next_batch() {
  BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  state_.next_record = batch_end_;
  const Superblock& superblock = volume_.superblock;
  if (batch_end_ % (superblock.records_per_group * HomeRecordScanner::kGroupBatchSize) == 0) {
    std::vector<Task<Result<>>> checks;
    for (GroupIndex group = batch_end_ / superblock.records_per_group;
         group < superblock.group_count && checks.size() < HomeRecordScanner::kGroupBatchSize;
         ++group) {
      checks.push_back(check_group(group));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(checks)));
  }
  const RecordBatch batch = CO_TRY(co_await scanner_.read_batch(batch_end_));
  for (const auto& [number, record] : batch.records) {
    if (record.type == MetadataType::kInode) {
      queued_inodes_.insert(number);
    }
  }
  if (!batch.read_status) {
    CO_TRY(co_await record_group_failure(superblock.get_group_of(UnitKind::kRecord, batch_end_),
                                         batch.read_status.error()));
  }
  batch_end_ = batch.end;
  change.reset();
  co_return co_await limit_rate(batch.read_size);
}

Task<Result<>> ScrubPass::check_group(GroupIndex group) {
  const Result<> result =
      co_await services_.space.get_groups().scrub_group(group, state_.options.repairs);
  if (result) {
    co_return {};
  }
  CO_TRY(co_await require_read_failure(volume_, result.error()));
  co_return co_await record_group_failure(group, result.error());
}

Task<Result<>> ScrubPass::record_group_failure(GroupIndex group, const Error& cause) {
  return monitor_.record_damage(
      {.cause = add_context(cause, fmt::format("allocation group {}", group)).value(),
       .key = group});
}

Task<Result<PartCheck>> ScrubPass::check_part(InodePart part) {
  const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  PartCheck check = CO_TRY(co_await check_inode_part(volume_, part));
  if (check.damage) {
    check = CO_TRY(co_await confirm_inode_part(services_, part));
  }
  if (!check.fields) {
    co_return check;  // The check of its directory finds a damaged inode.
  }
  const InodeId id{part.number, check.fields->generation};
  for (const BucketEntry& entry : check.dangling_entries) {
    const std::optional<Error> cause =
        CO_TRY(co_await confirm_dangling_entry(services_, id, entry));
    if (cause) {
      CO_TRY(co_await handle_damaged_inode(id, entry, *cause));
    } else if (state_.cursors.try_emplace(entry.inode.number, 0).second) {
      resumed_inodes_.insert(entry.inode.number);  // The scan can have passed it while damaged.
    }
  }
  if (check.damage) {
    const bool may_have_changed = CO_TRY(co_await handle_damage(id, part.key, *check.damage));
    if (may_have_changed) {
      co_return PartCheck{.next_key = part.key, .read_size = check.read_size};
    }
  } else if (check.unverified_block_count > 0 && state_.options.adds_checksums) {
    const Result<uint64_t> count = co_await add_checksums(services_, id, part.key, check.next_key);
    if (!count && !is_persistent_failure(count.error())) {
      co_return Failure(count.error());
    }
    const uint64_t added_count = count.value_or(0);
    check.unverified_block_count -= std::min(added_count, check.unverified_block_count);
    check.read_size += added_count * kBlockSize;
    state_.checksummed_size += added_count * kBlockSize;
  }
  co_return check;
}

Task<Result<bool>> ScrubPass::handle_damage(InodeId id, uint64_t key, Damage damage) {
  CO_TRY(co_await monitor_.record_damage({.inode = id.number, .cause = damage.cause, .key = key}));
  if (!state_.options.repairs || !is_damage(damage.cause) ||
      damage.structure == DamagedStructure::kFileContent ||
      !attempted_repairs_.emplace(id, damage.structure).second) {
    co_return false;
  }
  CO_TRY(co_await run_repair(id, damage.structure == DamagedStructure::kXattrs
                                     ? repair_xattrs(services_, id)
                                     : repair_directory(id)));
  co_return true;
}

Task<Result<>> ScrubPass::handle_damaged_inode(InodeId parent, BucketEntry entry, Error cause) {
  const RecordNumber number = entry.inode.number;
  CO_TRY(
      co_await monitor_.record_damage({.inode = number, .cause = cause, .parent = parent.number}));
  if (!state_.options.repairs || !is_damage(cause) || !S_ISDIR(entry.file_type)) {
    co_return {};
  }
  // The check of the new inode then rebuilds the index, also if the scrub has passed its record.
  const bool is_added = state_.cursors.try_emplace(number, 0).second;
  CO_TRY(co_await save_state_());
  CO_TRY(
      co_await run_repair(entry.inode, recreate_directory_inode(services_, entry.inode, parent)));
  if (is_added) {
    resumed_inodes_.insert(number);
  }
  co_return {};
}

// The state lets any member finish the repair, also one of release 1.3.0.
Task<Result<>> ScrubPass::repair_directory(InodeId id) {
  co_await volume_.background_gate.yield_permit([this] { return is_repairing_directory_; });
  if (state_.repaired_directory.number != 0 && state_.repaired_directory != id) {
    co_return make_error(ECANCELED);  // The next pass finishes the other repair first.
  }
  is_repairing_directory_ = true;
  const ScopeExit end_repair([this] {
    is_repairing_directory_ = false;
    volume_.background_gate.notify_change();
  });
  state_.repaired_directory = id;
  CO_TRY(co_await save_state_());
  const Result<> result = co_await rebuild_directory(services_, monitor_, id, is_stopping_);
  if (result || is_persistent_failure(result.error())) {
    state_.repaired_directory = {};
  }
  co_return result;
}

Task<Result<>> ScrubPass::run_repair(InodeId id, Task<Result<>> repair) {
  const Result<> result = co_await repair;
  if (result) {
    ++state_.repair_count;
  } else if (is_persistent_failure(result.error())) {
    log_error("cannot repair inode {}: {}", id.number, result.error().to_string());
  } else {
    co_return Failure(result.error());
  }
  co_return {};
}

}  // namespace rollfs
