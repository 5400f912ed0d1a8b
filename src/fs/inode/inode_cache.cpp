#include "fs/inode/inode_cache.h"

#include "base/probe.h"
#include "format/record_copy.h"
#include "fs/inode/hole_reservation.h"
#include "fs/inode/lost_holes.h"
#include "fs/policy/hint.h"
#include "fs/snapshot/snapshot_id.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

Result<> check_live_inode(InodeId id) {
  if (id.number == 0) {
    return make_error(kErrorCorrupt, "inode {} is damaged", id.generation);
  }
  if (is_snapshot_inode(id)) {
    return make_error(EROFS);
  }
  return {};
}

// `value` is complete.
Metadata to_record(const InodeValue& value) {
  return {MetadataType::kInode, value.version,
          encode_inode(value.record.fields, value.record.root)};
}

LockedInode begin_use(LockGuard guard, std::shared_ptr<Inode> inode) {
  inode->handoff_state = HandoffState::kNone;
  if (guard.get_mode() == LockMode::kExclusive) {
    guard.set_value({});  // The caller may change the inode, or free it.
  }
  return {std::move(guard), std::move(inode)};
}

Task<Result<std::optional<uint64_t>>> lock_and_find_lost_offset(InodeCache& inodes, InodeId id,
                                                                uint64_t min_offset) {
  const LockedInode inode = CO_TRY(co_await inodes.lock(id, LockMode::kProtectedRead));
  co_return co_await find_lost_offset(*inode, min_offset);
}

}  // namespace

Inode::Inode(Volume& volume, BlockPool& blocks, DataCache& cache, ExtentNodeCache& node_cache,
             QuotaLedger& ledger, RecordNumber number, SectorPtr sector, InodeRecord record)
    : extents(volume, blocks, TreeKind::kFile, number, fields_.history.epoch,
              std::move(record.root)),
      xattrs(volume, blocks, number, fields_.history.epoch,
             {record.fields.xattr_block, record.fields.xattr_checksum},
             record.fields.xattr_birth_epoch),
      data(cache),
      volume_(volume),
      retention_(blocks.get_retention()),
      number_(number),
      sector_(std::move(sector)),
      fields_(record.fields),
      charge_(ledger, get_quota_charge(number, fields_)) {
  extents.enable_eviction(node_cache);
}

// An orphan keeps the epoch of its unlink, so no snapshot retains what it gets afterward.
InodeFields& Inode::modify_fields() {
  if (fields_.link_count > 0) {
    retention_.prepare_change(number_, *sector_, fields_.history);
  }
  return modify_unversioned_fields();
}

InodeFields& Inode::modify_unversioned_fields() {
  volume_.log.mark_dirty(*this);
  return fields_;
}

void Inode::enter_current_epoch() {
  Epoch& epoch = modify_unversioned_fields().history.epoch;
  epoch = std::max(epoch, volume_.snapshots.current_epoch);
}

bool Inode::is_retained(const Extent& extent) const {
  const SnapshotSet& snapshots = volume_.snapshots;
  const Epoch end_epoch = fields_.link_count > 0 ? snapshots.current_epoch : fields_.history.epoch;
  return !extent.is_unwritten && snapshots.is_needed({extent.birth_epoch, end_epoch});
}

uint64_t Inode::count_retained_blocks(uint64_t begin, uint64_t end) const {
  uint64_t count = 0;
  for (const Extent& extent : extents.find(begin, end)) {
    if (is_retained(extent)) {
      count += std::min(end, extent.get_end()) - std::max(begin, extent.key);
    }
  }
  return count;
}

void Inode::set_lost_offset(std::optional<uint64_t> offset) {
  modify_fields().first_deferred_offset = offset;
  ++fields_.data_version;
}

void Inode::set_data_loss(DataLoss state) {
  if (state != DataLoss::kUnreported && get_lost_offset()) {
    set_lost_offset(std::nullopt);
  }
  modify_unversioned_fields().data_loss = state;
  if (has_abandoned_write_intent()) {
    fields_.write_intent = 0;
  }
}

Result<> Inode::check_readable(uint64_t end_offset) const {
  if (const std::optional<uint64_t> offset = get_lost_offset(); offset && end_offset > *offset) {
    return make_error(EIO,
                      "inode {} may have lost the data from offset {} in the failure of a node or "
                      "to damage; truncate it, or accept its content with `sync FILE`",
                      number_, *offset);
  }
  return {};
}

void Inode::end_deferral() {
  if (std::exchange(deferral.has_intent, false)) {
    volume_.log.mark_dirty(*this);
    fields_.write_intent = 0;
    fields_.first_deferred_offset.reset();
    deferral.intent_mark = volume_.log.get_commit_mark();
  }
}

Result<> Inode::check_writable() const {
  if (!S_ISREG(fields_.mode)) {
    return make_error(is_directory() ? EISDIR : EINVAL);
  }
  return fields_.is_sealed ? make_error(EPERM) : Result<>();
}

void Inode::raise_data_version() {
  CHECK(!fields_.is_sealed);
  ++modify_fields().data_version;
}

// The conversion of an inode and its first charge are thus one transaction.
void Inode::update_charge() {
  fields_.has_format_2 |= is_dirty();
  charge_.update(
      get_quota_charge(number_, fields_),
      get_dirty_hole_count() + (hole_reservation ? hole_reservation->get_hole_count() : 0));
}

void Inode::serialize() {
  fields_.has_format_2 = true;
  update_charge();
  const BlockPointer pointer = xattrs.serialize(/*has_checksum=*/true);
  fields_.xattr_block = pointer.block;
  fields_.xattr_checksum = pointer.checksum;
  fields_.xattr_birth_epoch = xattrs.get_birth_epoch();
  InodeFields stored = fields_;
  if (own_write_intent && stored.write_intent == 0 && !stored.has_mapped_holes) {
    stored.write_intent = own_write_intent->mount_tag;
  } else if (own_write_intent) {
    stored.data_loss = DataLoss::kUnreported;
  }
  stored.has_mapped_holes |=
      own_write_intent && own_write_intent->has_mapped_holes && stored.link_count > 0;
  volume_.log.update_sector(sector_, MetadataType::kInode,
                            encode_inode(stored, extents.serialize()));
}

// Nodes that take turns to read and write a file, or to open it and append, request EX at once,
// which saves the conversion. The appends to a file that stays open are forwarded instead.
Task<Result<LockGuard>> InodeCache::acquire_lock(InodeId id, LockMode mode) {
  const RecordNumber number = id.number;
  if (updated_inodes_.contains(number) ||
      (appended_inodes_.contains(number) &&
       apply_hint(volume_, volume_.kernel_cache.get_open_counts(id).total == 0))) {
    count_probe("fs.write_after_read_predicted");
    updated_inodes_.erase(number);
    appended_inodes_.erase(number);
    volume_.locks.prefetch(make_lock_name(LockType::kInode, number), LockMode::kExclusive);
  }
  return volume_.lock(LockType::kInode, number, mode);
}

void InodeCache::evict(RecordNumber number) {
  if (const std::shared_ptr<Inode> inode = find(number); inode && inode->is_read_modify_write) {
    updated_inodes_.insert(number);
  } else if (inode && inode->was_appended && !inode->first_read_time) {
    appended_inodes_.insert(number);
  }
  inodes_.erase(number);
}

Task<Result<LockedInode>> InodeCache::lock(InodeId id, LockMode mode) {
  TRY(check_live_inode(id));
  Task<Result<LockGuard>> acquisition = acquire_lock(id, mode);
  if (LockGuard* guard = find_ready_value(acquisition);
      guard != nullptr && !CancellationFlag::is_any_set()) {
    if (std::shared_ptr<Inode> inode = find_usable(id, mode)) {
      return begin_use(std::move(*guard), std::move(inode));
    }
  }
  return wait_for_inode(id, std::move(acquisition));
}

std::shared_ptr<Inode> InodeCache::find_usable(InodeId id, LockMode mode) const {
  std::shared_ptr<Inode> inode = find(id.number);
  const bool is_usable = inode && inode->get_id() == id &&
                         (mode == LockMode::kExclusive || !inode->has_pending_commit());
  return is_usable ? std::move(inode) : nullptr;
}

Task<Result<LockedInode>> InodeCache::wait_for_inode(InodeId id,
                                                     Task<Result<LockGuard>> acquisition) {
  LockGuard guard = CO_TRY(co_await acquisition);
  const bool is_exclusive = guard.get_mode() == LockMode::kExclusive;
  if (is_exclusive && co_await IsCancelled()) {
    co_return make_error(EINTR);
  }
  std::shared_ptr<Inode> inode = CO_TRY(co_await find_or_load(id, guard));
  LockedInode locked = begin_use(std::move(guard), std::move(inode));
  if (!is_exclusive && locked->has_pending_commit()) {
    CO_TRY(co_await locked->wait_for_pending_commit());
  }
  co_return locked;
}

Task<Result<std::shared_ptr<Inode>>> InodeCache::find_or_load(InodeId id, const LockGuard& guard) {
  std::shared_ptr<Inode> inode = find(id.number);
  if (!inode) {
    Result<std::shared_ptr<Inode>> loaded =
        co_await load(id.number, decode_inode_value(guard.get_value(), volume_.superblock));
    if (!loaded) {
      co_return add_context(loaded.error(), fmt::format("inode {}", id.number));
    }
    inode = std::move(*loaded);
  }
  if (!inode || inode->get_id() != id) {
    co_return id == kRootInode ? make_error(kErrorCorrupt, "the root inode is lost")
                               : make_error(ESTALE);
  }
  co_return inode;
}

LockValue InodeCache::make_lock_value(RecordNumber number) const {
  const std::shared_ptr<Inode> inode = find(number);
  if (!inode || !inode->is_committed()) {
    return {};
  }
  return encode_inode_value(inode->sector_->get_content(), volume_.superblock);
}

std::optional<Metadata> InodeCache::find_record_copy(RecordNumber number,
                                                     const LockGuard& guard) const {
  if (const std::shared_ptr<Inode> inode = find(number)) {
    return inode->sector_->get_content();
  }
  const std::optional<InodeValue> value = decode_inode_value(guard.get_value(), volume_.superblock);
  return value && value->is_complete ? std::optional(to_record(*value)) : std::nullopt;
}

// Returns null if the record is not an inode. It is then under another lock, and is not cached.
Task<Result<std::shared_ptr<Inode>>> InodeCache::load(RecordNumber number,
                                                      std::optional<InodeValue> value) {
  SectorPtr sector;
  if (value && value->is_complete) {
    sector =
        std::make_shared<Sector>(volume_.superblock.get_record_offset(number), to_record(*value));
  } else {
    if (range_reader_.should_read_range(number)) {
      co_await range_reader_.read_range(number);
      if (std::shared_ptr<Inode> inode = find(number)) {
        co_return inode;
      }
    }
    sector = CO_TRY(co_await volume_.load_record(number));
    CO_TRY(sector->check_min_version(value ? value->version : 0));
  }
  if (sector->get_content().type != MetadataType::kInode) {
    co_return std::shared_ptr<Inode>();
  }
  std::shared_ptr<Inode> inode = CO_TRY(insert_record(number, std::move(sector)));
  inode->may_have_older_home_ = value && value->is_complete;
  co_return inode;
}

Result<std::shared_ptr<Inode>> InodeCache::insert_record(RecordNumber number, SectorPtr sector) {
  InodeRecord record = TRY(decode_inode(sector->get_content(), volume_.superblock));
  record.fields.is_converted |= S_ISREG(record.fields.mode) && !record.fields.has_format_2;
  // Another reader may have loaded the inode meanwhile.
  std::shared_ptr<Inode>& inode = inodes_[number];
  if (!inode) {
    inode = std::make_shared<Inode>(volume_, blocks_, cache_, node_cache_, ledger_, number,
                                    std::move(sector), std::move(record));
  }
  return inode;
}

Task<Result<InodeId>> InodeCache::identify_inode(RecordNumber number) {
  if (!volume_.superblock.is_valid_record(number)) {
    co_return make_error(ESTALE);
  }
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kInode, number, LockMode::kProtectedRead));
  std::shared_ptr<Inode> inode = find(number);
  if (!inode) {
    inode =
        CO_TRY(co_await load(number, decode_inode_value(guard.get_value(), volume_.superblock)));
  }
  if (!inode) {
    co_return make_error(ESTALE);
  }
  co_return inode->get_id();
}

Task<Result<>> InodeCache::flush_remote_changes(InodeId id) {
  LockedInode inode = CO_TRY(co_await lock(id, LockMode::kProtectedRead));
  if (inode.guard.get_granted_mode() == LockMode::kExclusive || !inode->may_have_older_home_) {
    co_return {};
  }
  const uint64_t version = inode->get_version();
  inode.guard = {};
  const Metadata home = CO_TRY(co_await volume_.get_device().read_intact_sector(
      volume_.superblock.get_record_offset(id.number)));
  if (home.version < version) {
    CO_TRY(co_await lock(id, LockMode::kExclusive));
  }
  inode->may_have_older_home_ = false;
  co_return {};
}

Task<Result<InodeFields>> InodeCache::read_fields(InodeId id) {
  return and_then(lock(id, LockMode::kProtectedRead),
                  [](const LockedInode& inode) { return inode->get_fields(); });
}

Task<Result<InodeFields>> InodeCache::read_stat_fields(InodeId id) {
  TRY(check_live_inode(id));
  Task<Result<LockGuard>> acquisition = acquire_lock(id, LockMode::kProtectedRead);
  if (const LockGuard* guard = find_ready_value(acquisition)) {
    if (const std::optional<InodeFields> fields = find_stat_fields(id, *guard)) {
      return *fields;
    }
  }
  return wait_for_stat_fields(id, std::move(acquisition));
}

std::optional<InodeFields> InodeCache::find_stat_fields(InodeId id, const LockGuard& guard) const {
  if (const std::shared_ptr<Inode> inode = find_usable(id, LockMode::kProtectedRead)) {
    return inode->get_fields();
  }
  if (!contains(id.number)) {
    const std::optional<InodeValue> value =
        decode_inode_value(guard.get_value(), volume_.superblock);
    if (value && !value->is_complete && value->record.fields.generation == id.generation) {
      return value->record.fields;
    }
  }
  return std::nullopt;
}

Task<Result<InodeFields>> InodeCache::wait_for_stat_fields(InodeId id,
                                                           Task<Result<LockGuard>> acquisition) {
  const LockGuard guard = CO_TRY(co_await acquisition);
  co_return co_await read_stat_fields(id, guard);
}

Task<Result<InodeFields>> InodeCache::read_stat_fields(InodeId id, const LockGuard& guard) {
  CO_TRY(check_live_inode(id));
  if (const std::optional<InodeFields> fields = find_stat_fields(id, guard)) {
    co_return *fields;
  }
  const std::shared_ptr<Inode> inode = CO_TRY(co_await find_or_load(id, guard));
  if (inode->has_pending_commit()) {
    CO_TRY(co_await inode->wait_for_pending_commit());
  }
  co_return inode->get_fields();
}

// A node removes its own intent before it gives up the lock.
Task<Result<std::optional<uint64_t>>> InodeCache::read_lost_offset(InodeId id,
                                                                   uint64_t min_offset) {
  return and_then(read_stat_fields(id),
                  [=, this](const InodeFields& fields) -> Task<Result<std::optional<uint64_t>>> {
                    if (fields.has_mapped_holes) {
                      return lock_and_find_lost_offset(*this, id, min_offset);
                    }
                    const std::shared_ptr<Inode> inode = find(id.number);
                    return inode ? inode->get_lost_offset() : fields.first_deferred_offset;
                  });
}

std::shared_ptr<Inode> InodeCache::create(RecordClaim claim, const InodeFields& fields,
                                          Xattrs xattrs) {
  const RecordNumber number = claim.get_number();
  auto inode = std::make_shared<Inode>(volume_, blocks_, cache_, node_cache_, ledger_, number,
                                       claim.consume(), InodeRecord{fields, {}});
  inode->xattrs.replace(std::move(xattrs));
  inode->enter_current_epoch();
  inode->update_charge();
  inodes_[number] = inode;
  return inode;
}

void InodeCache::destroy(Inode& inode) {
  inode.unlink();
  inode.charge_.update({}, 0);
  inode.xattrs.replace({});
  const RecordHistory history = inode.fields_.history;
  // A free record has no content, so a file that lives between two commits leaves no net change.
  volume_.log.update_sector(inode.sector_, MetadataType::kFreeRecord, encode_free_record(history));
  blocks_.get_retention().free_record(inode.number_, inode.sector_, history, history.epoch);
  inodes_.erase(inode.get_id().number);
}

std::shared_ptr<Inode> InodeCache::find(RecordNumber number) const {
  const auto found = inodes_.find(number);
  return found == inodes_.end() ? nullptr : found->second;
}

bool InodeCache::has_unwritten_data(const Inode& inode) const {
  return !volume_.log.is_durable(inode.deferral.change_mark);
}

std::vector<std::shared_ptr<Inode>> InodeCache::list_inodes_with_unwritten_data() const {
  std::vector<std::shared_ptr<Inode>> inodes;
  for (const auto& [number, inode] : inodes_) {
    if (inode->may_have_durable_intent() || !inode->journaled_blocks.empty()) {
      inodes.push_back(inode);
    }
  }
  return inodes;
}

}  // namespace rollfs
