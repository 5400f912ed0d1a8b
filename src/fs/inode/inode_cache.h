// The inodes whose kInode lock this node holds.
#pragma once

#include <sys/stat.h>

#include "format/inode.h"
#include "fs/inode/data_cache.h"
#include "fs/inode/extent_tree.h"
#include "fs/inode/inode_value.h"
#include "fs/inode/range_reader.h"
#include "fs/inode/scratch_journal.h"
#include "fs/inode/xattr_store.h"
#include "fs/policy/expiring_set.h"
#include "fs/quota/quota_ledger.h"
#include "fs/space/record_pool.h"

namespace rollfs {

// Stands for a file whose inode is damaged, so that the kernel can look its name up and unlink it.
// No record has number 0. It needs no reference, and every call on it fails with kErrorCorrupt.
inline InodeId make_placeholder_id(RecordNumber number) {
  return {0, static_cast<uint32_t>(number)};
}

// The reads of a file that have each continued the previous one.
struct SequentialRead {
  uint64_t first_block = 0;
  uint64_t next_offset = 0;
  uint64_t requested_end = 0;  // The block up to which read-ahead has been started.
  uint64_t extents_end = 0;    // The same for the extent nodes.
};

// The last event in the move of a file between two nodes. Any use of the inode resets it.
enum class HandoffState : uint8_t {
  kNone,
  kLookedUp,       // This node has found it empty,
  kOpened,         // and has then opened it.
  kReleaseAtOpen,  // As kLookedUp, but the open gives up the lock.
  kUpdated,        // This node has read it, and has then written it once.
};

// See DeferredWrites.
struct DeferralState {
  bool has_intent = false;  // InodeFields::first_deferred_offset is that of this incarnation.
  // The data below it may precede a close or an fsync. The first change after those sets it.
  std::optional<uint64_t> protected_size;
  WriteAheadLog::CommitMark intent_mark;  // Of the last change or removal of the intent.
  WriteAheadLog::CommitMark change_mark;  // Of the last deferred change.
};

// This node may have writable pages of the file. Only the record shows that, not the fields: as its
// write intent, or as DataLoss::kUnreported while it has the intent of a failed node.
struct MappingIntent {
  uint32_t mount_tag = 0;
  bool has_mapped_holes = false;  // See lost_holes.h.
  WriteAheadLog::CommitMark mark;
  std::optional<uint32_t> table_position;  // From SlotTable::insert_write_intent().
};

class HoleReservation;

class Inode : public Serializable {
 public:
  Inode(Volume& volume, BlockPool& blocks, DataCache& cache, ExtentNodeCache& node_cache,
        QuotaLedger& ledger, RecordNumber number, SectorPtr sector, InodeRecord record);

  [[nodiscard]] InodeId get_id() const { return {number_, fields_.generation}; }
  [[nodiscard]] bool is_directory() const { return S_ISDIR(fields_.mode); }
  [[nodiscard]] const InodeFields& get_fields() const { return fields_; }
  // Returns the version of the record, as of the transaction that has its last change.
  [[nodiscard]] uint64_t get_version() const {
    return sector_->get_content().version + (is_dirty() ? 1 : 0);
  }
  // True if get_version() stands for the record and the cached data, and no crash can undo it.
  [[nodiscard]] bool is_committed() const {
    return !is_dirty() && volume_.log.is_committed(*sector_) && data.get_dirty_block_count() == 0;
  }
  // Returns the number of blocks that the write-back adds to InodeFields::block_count.
  [[nodiscard]] uint64_t get_dirty_hole_count() const {
    return std::min(journaled_hole_count, data.get_dirty_block_count());
  }
  // Marks the inode dirty, and copies it for the snapshots. Precedes each change of `extents` or
  // `xattrs`. Unless the inode is an orphan, it requires an admission by SpaceManager.
  InodeFields& modify_fields();
  // For the fields that no reader of a snapshot uses. Makes no copy, and so needs no admission.
  InodeFields& modify_unversioned_fields();
  // Call it when an orphan gets a link. No snapshot has its earlier states.
  void enter_current_epoch();
  // True if a snapshot has one of the loaded blocks [begin, end), which must then keep its content.
  [[nodiscard]] bool has_retained_block(uint64_t begin, uint64_t end) const {
    return count_retained_blocks(begin, end) > 0;
  }
  [[nodiscard]] uint64_t count_retained_blocks(uint64_t begin, uint64_t end) const;
  [[nodiscard]] bool is_retained(const Extent& extent) const;
  // Call before a change that is durable on return releases its guard to wait for the commit. Until
  // then a crash can undo it, so no call may report it.
  void record_pending_commit() { pending_commit_ = volume_.log.get_commit_mark(); }
  [[nodiscard]] bool has_pending_commit() const { return !volume_.log.is_durable(pending_commit_); }
  Task<Result<>> wait_for_pending_commit() { return volume_.log.wait_for_commit(pending_commit_); }
  // True if a node has failed while it may have had uncommitted data of the file.
  [[nodiscard]] bool has_abandoned_write_intent() const {
    return fields_.write_intent != 0 && !deferral.has_intent;
  }
  // Returns the offset from which a failed node may have lost deferred data.
  [[nodiscard]] std::optional<uint64_t> get_lost_offset() const {
    return deferral.has_intent ? std::nullopt : fields_.first_deferred_offset;
  }
  // Changes what a reader gets, and so is a change of the data for snapshots and their diff.
  void set_lost_offset(std::optional<uint64_t> offset);
  // Fails with EIO if `end_offset` exceeds get_lost_offset().
  [[nodiscard]] Result<> check_readable(uint64_t end_offset) const;
  [[nodiscard]] bool has_unreported_loss() const {
    return fields_.data_loss == DataLoss::kUnreported || has_abandoned_write_intent() ||
           get_lost_offset();
  }
  // Also replaces an abandoned write intent. Any state but kUnreported ends get_lost_offset(), and
  // then needs an admission as modify_fields() does.
  void set_data_loss(DataLoss state);
  // Removes the intent of deferred writes, if this node has one. Requires capacity in the log.
  void end_deferral();
  // The same once anyone can rely on the data. No later intent covers its present data.
  void protect_data() {
    end_deferral();
    deferral.protected_size.reset();
  }
  // True if a crash could leave such an intent.
  [[nodiscard]] bool may_have_durable_intent() const {
    return deferral.has_intent || !volume_.log.is_durable(deferral.intent_mark);
  }
  // Precedes each change of the data, the size or the allocated blocks.
  [[nodiscard]] Result<> check_writable() const;
  // Call it with each change of the data or the size.
  void raise_data_version();
  // Passes a change of the owners or of the blocks, also the reserved ones, to the quota ledger.
  // The commit does so too, but a QuotaReservation must not end earlier.
  void update_charge();
  [[nodiscard]] QuotaAmount get_charged_amount() const { return charge_.get_amount(); }

  ExtentTree extents;
  XattrStore xattrs;
  FileCache data;
  ScratchJournal::FileBlocks journaled_blocks;  // The dirty blocks, until they are durable.
  uint64_t journaled_hole_count = 0;  // Those without an extent. Valid while there are any.
  SequentialRead sequential_read;
  uint32_t part_read_count = 0;                       // Running calls of FileData::read_part().
  Reservation dirty_reservation;                      // For the dirty blocks and their nodes.
  std::shared_ptr<HoleReservation> hole_reservation;  // Null until the first reserve_blocks().
  // The same for the blocks that a snapshot retains. It treats them as holes, without a quota.
  std::shared_ptr<HoleReservation> copy_reservation;
  std::optional<MappingIntent> own_write_intent;
  // The last transaction that made written blocks unwritten. Until it has settled, a replay can
  // need their content.
  uint64_t zeroing_sequence = 0;
  DeferralState deferral;
  bool was_written_under_grant = false;  // Since this node last obtained the lock in EX.
  TimePoint last_write_time = TimePoint::min();
  std::optional<SlotIndex> forwarding_slot;  // The sender of the last write, if it was forwarded.
  HandoffState handoff_state = HandoffState::kNone;
  TimePoint handoff_time;
  std::optional<TimePoint> first_read_time;
  bool is_read_modify_write = false;  // A write has closely followed the first read.
  bool was_appended = false;          // By the last write.

 private:
  friend class InodeCache;

  void serialize() override;

  Volume& volume_;
  SnapshotRetention& retention_;
  RecordNumber number_;
  SectorPtr sector_;
  InodeFields fields_;
  InodeCharge charge_;
  WriteAheadLog::CommitMark pending_commit_;
  bool may_have_older_home_ = false;  // It comes from the lock value of another node.
};

struct LockedInode {
  LockGuard guard;
  std::shared_ptr<Inode> inode;

  Inode* operator->() const { return inode.get(); }
  Inode& operator*() const { return *inode; }
};

class InodeCache {
 public:
  InodeCache(Volume& volume, BlockPool& blocks, DataCache& cache, QuotaLedger& ledger)
      : volume_(volume), blocks_(blocks), cache_(cache), ledger_(ledger) {}

  // Fails with ESTALE if the record no longer holds that inode. In PR, waits for a pending commit.
  Task<Result<LockedInode>> lock(InodeId id, LockMode mode);
  // Fails with ESTALE unless `number`, which may have any value, is that of an inode.
  Task<Result<InodeId>> identify_inode(RecordNumber number);
  // Returns once the changes by other nodes are at home. For a reader, they only commit.
  Task<Result<>> flush_remote_changes(InodeId id);
  // Returns a copy of the fields, and releases the lock.
  Task<Result<InodeFields>> read_fields(InodeId id);
  // The same, but may return only the generation, `is_being_freed` and the fields that stat
  // reports. The inode is then not cached.
  Task<Result<InodeFields>> read_stat_fields(InodeId id);
  // The same, under `guard` of the kInode lock.
  Task<Result<InodeFields>> read_stat_fields(InodeId id, const LockGuard& guard);
  // Yields find_lost_offset(), at the cost of read_stat_fields() unless the file has lost holes.
  Task<Result<std::optional<uint64_t>>> read_lost_offset(InodeId id, uint64_t min_offset);
  // Returns the value with which to give up the kInode lock in EX, once the record is committed.
  [[nodiscard]] LockValue make_lock_value(RecordNumber number) const;

  // The caller holds the kInode lock of the record in EX, and a reservation for `xattrs`.
  std::shared_ptr<Inode> create(RecordClaim claim, const InodeFields& fields, Xattrs xattrs);
  // Returns the record of `inode`, which has no extents, and its attribute block to the pools.
  void destroy(Inode& inode);

  // Returns the record as the cache or the value of its lock has it. Both exclude dirty changes.
  [[nodiscard]] std::optional<Metadata> find_record_copy(RecordNumber number,
                                                         const LockGuard& guard) const;
  // Returns null if the inode is not cached.
  [[nodiscard]] std::shared_ptr<Inode> find(RecordNumber number) const;
  [[nodiscard]] bool contains(RecordNumber number) const { return inodes_.contains(number); }
  // Call it when this node gives up the kInode lock.
  void evict(RecordNumber number);
  // True if a change has returned, and is neither durable nor in the ScratchJournal.
  [[nodiscard]] bool has_unwritten_data(const Inode& inode) const;
  // Also lists those with data in the ScratchJournal, or with Inode::may_have_durable_intent().
  [[nodiscard]] std::vector<std::shared_ptr<Inode>> list_inodes_with_unwritten_data() const;
  [[nodiscard]] size_t get_count() const { return inodes_.size(); }
  [[nodiscard]] ExtentNodeCache& get_node_cache() { return node_cache_; }
  [[nodiscard]] RangeReader& get_range_reader() { return range_reader_; }

 private:
  static constexpr Duration kUpdateHintDuration = 1s;
  static constexpr Duration kAppendHintDuration = 60s;

  Task<Result<LockGuard>> acquire_lock(InodeId id, LockMode mode);
  // Returns null unless the inode is cached, and a user in `mode` need not wait for a commit.
  [[nodiscard]] std::shared_ptr<Inode> find_usable(InodeId id, LockMode mode) const;
  Task<Result<LockedInode>> wait_for_inode(InodeId id, Task<Result<LockGuard>> acquisition);
  // Returns nothing if read_stat_fields() must wait. `guard` is on the kInode lock.
  [[nodiscard]] std::optional<InodeFields> find_stat_fields(InodeId id,
                                                            const LockGuard& guard) const;
  Task<Result<InodeFields>> wait_for_stat_fields(InodeId id, Task<Result<LockGuard>> acquisition);
  // `guard` is on the kInode lock. Fails with ESTALE if the record does not hold that inode.
  Task<Result<std::shared_ptr<Inode>>> find_or_load(InodeId id, const LockGuard& guard);
  Task<Result<std::shared_ptr<Inode>>> load(RecordNumber number, std::optional<InodeValue> value);
  Result<std::shared_ptr<Inode>> insert_record(RecordNumber number, SectorPtr sector);

  Volume& volume_;
  BlockPool& blocks_;
  DataCache& cache_;
  QuotaLedger& ledger_;
  ExtentNodeCache node_cache_;
  boost::unordered_flat_map<RecordNumber, std::shared_ptr<Inode>> inodes_;
  // The evicted inodes whose last use here was a read-modify-write.
  ExpiringSet updated_inodes_{volume_.get_loop(), kUpdateHintDuration};
  // The evicted inodes to which this node has appended without reading them.
  ExpiringSet appended_inodes_{volume_.get_loop(), kAppendHintDuration};
  RangeReader range_reader_{volume_,
                            {.is_cached = std::bind_front(&InodeCache::contains, this),
                             .accept_record = [this](RecordNumber number, SectorPtr sector) {
                               std::ignore = insert_record(number, std::move(sector));
                             }}};
};

}  // namespace rollfs
