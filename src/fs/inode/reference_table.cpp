#include "fs/inode/reference_table.h"

#include "base/probe.h"
#include "dlm/lock_table.h"

namespace rollfs {
namespace {

LockMode get_cached_mode(LockManager& locks, LockName name) {
  const LockGuard guard = locks.acquire_if_cached(name, LockMode::kProtectedRead);
  return guard ? guard.get_granted_mode() : LockMode::kNull;
}

}  // namespace

InodeReference::~InodeReference() {
  if (table_ != nullptr) {
    table_->drop(id_, 1);
  }
}

ReferenceTable::ReferenceTable(Volume& volume, InodeCache& inodes)
    : volume_(volume), inodes_(inodes) {
  volume.set_hooks(LockType::kOpen, *this);
  volume.locks.get_ranges().set_use_test(
      [this](LockName name) { return find(name.number).has_value(); });
}

Task<Result<InodeReference>> ReferenceTable::acquire(InodeId id) {
  const auto found = references_.find(id.number);
  if (found == references_.end()) {
    return acquire_first(id);
  }
  if (found->second.generation != id.generation) {
    return make_error(ESTALE);
  }
  ++found->second.count;
  return InodeReference(*this, id);
}

Task<Result<InodeReference>> ReferenceTable::acquire_first(InodeId id) {
  volume_.locks.prefetch(make_lock_name(LockType::kInode, id.number), LockMode::kProtectedRead);
  Task<Result<LockGuard>> acquisition =
      volume_.lock(LockType::kOpen, id.number, LockMode::kProtectedRead);
  const bool is_miss = !acquisition.is_ready();
  LockGuard open_guard = CO_TRY(co_await acquisition);
  // The inode may have been freed before the grant, but not after it.
  const InodeFields fields = CO_TRY(co_await inodes_.read_stat_fields(id));
  if (fields.is_being_freed) {
    count_probe("fs.reference_to_partly_freed_inode");
    co_return make_error(ESTALE);
  }
  if (fields.reclaim_time) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
    CO_TRY(co_await volume_.log.wait_for_capacity());
    inode->modify_fields().reclaim_time.reset();
    CO_TRY(co_await volume_.log.commit());  // The next failure of this node must find it cleared.
  }
  if (is_miss) {
    inodes_.get_range_reader().record_miss(id.number, fields);
  }
  co_return insert(id, std::move(open_guard));
}

InodeReference ReferenceTable::insert(InodeId id, LockGuard open_guard) {
  Reference& reference = references_[id.number];
  if (reference.count++ == 0) {
    reference.generation = id.generation;
    reference.open_guard = std::move(open_guard);
  }
  CHECK(reference.generation == id.generation);
  return {*this, id};
}

InodeReference ReferenceTable::insert_created(InodeId id, LockGuard open_guard) {
  CHECK(open_guard.get_granted_mode() == LockMode::kExclusive);
  private_records_.insert(id.number);
  open_guard.downgrade(LockMode::kProtectedRead);
  return insert(id, std::move(open_guard));
}

void ReferenceTable::drop(InodeId id, uint64_t count) {
  const auto found = references_.find(id.number);
  if (found == references_.end() || found->second.generation != id.generation) {
    return;
  }
  found->second.count -= std::min(found->second.count, count);
  if (found->second.count > 0) {
    return;
  }
  const bool is_shared = found->second.open_guard.get_granted_mode() != LockMode::kExclusive;
  references_.erase(found);
  const LockName inode_lock = make_lock_name(LockType::kInode, id.number);
  const std::shared_ptr<Inode> inode = inodes_.find(id.number);
  if (!inode && get_cached_mode(volume_.locks, inode_lock) == LockMode::kNull) {
    // The next reference requests both locks at once, so the open lock alone would save no time.
    volume_.locks.release_when_idle(make_lock_name(LockType::kOpen, id.number));
  } else if (is_shared && inode && inode->get_fields().link_count == 0 &&
             get_cached_mode(volume_.locks, inode_lock) == LockMode::kProtectedRead) {
    volume_.locks.try_downconvert(inode_lock, LockMode::kNull);  // The reclaimer needs it next.
  }
}

void ReferenceTable::set_name_guard(RecordNumber number, LockGuard guard) {
  if (const auto found = references_.find(number); found != references_.end()) {
    found->second.name_guard = std::move(guard);
  }
}

std::optional<InodeId> ReferenceTable::find(RecordNumber number) const {
  if (number == kRootInode.number) {
    return kRootInode;
  }
  const auto found = references_.find(number);
  if (found == references_.end()) {
    return std::nullopt;
  }
  return InodeId{number, found->second.generation};
}

bool ReferenceTable::is_only_holder(InodeId id) const {
  return is_private(id) && references_.contains(id.number);
}

std::vector<InodeId> ReferenceTable::list_requested_inodes() const {
  std::vector<InodeId> ids;
  for (const auto& [number, reference] : references_) {
    if (reference.is_requested) {
      ids.push_back({number, reference.generation});
    }
  }
  return ids;
}

// Only the reclaimer of an orphan requests EX on the open lock of a referenced inode.
void ReferenceTable::handle_conflict(LockName name, LockMode requested_mode) {
  if (const std::optional<InodeId> id = find(name.number);
      id && requested_mode == LockMode::kExclusive) {
    if (const auto found = references_.find(name.number); found != references_.end()) {
      found->second.is_requested = true;
    }
    volume_.kernel_cache.drop_idle_references(*id);
  }
}

Task<Result<>> ReferenceTable::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                      LockMode /*target_mode*/,
                                                      LockValue& /*value*/) {
  private_records_.erase(name.number);
  return Result<>();  // The lock covers no data.
}

void ReferenceTable::save_state(StateWriter& writer) const {
  writer.write_count(references_.size());
  for (const auto& [number, reference] : references_) {
    writer.write(number, reference.generation, reference.count);
  }
}

void ReferenceTable::restore_state(StateReader& reader) {
  size_t count = reader.read_count();
  references_.reserve(count);
  for (; count > 0; --count) {
    Reference& reference = references_[reader.read<RecordNumber>()];
    reader.read_into(reference.generation, reference.count);
  }
  // The locks of a shard are adjacent in memory, so this order avoids a cache miss for each one.
  std::vector<std::vector<std::pair<LockName, Reference*>>> references_by_shard(kShardCount);
  for (auto& [number, reference] : references_) {
    const LockName name = make_lock_name(LockType::kOpen, number);
    references_by_shard[get_shard_index(name)].emplace_back(name, &reference);
  }
  for (const auto& shard_references : references_by_shard) {
    for (const auto& [name, reference] : shard_references) {
      reference->open_guard = volume_.locks.restore_guard(name, LockMode::kProtectedRead);
      reader.require(reference->open_guard && reference->count > 0, "a reference is invalid");
    }
  }
}

}  // namespace rollfs
