// Keeps this node's pools of blocks and records filled and bounded, and admits operations.
#pragma once

#include "fs/space/block_pool.h"
#include "fs/space/grace_period.h"
#include "fs/space/group_allocator.h"
#include "fs/space/record_pool.h"
#include "fs/space/trimmer.h"
#include "fs/space/usage_reader.h"

namespace rollfs {

enum class SpacePriority : uint8_t {
  kGrowth,  // Fails with ENOSPC on a full volume.
  // A removal of data that can add extents. As kRemoval, but leaves enough for the largest
  // overwrite.
  kPartialRemoval,
  kRemoval,  // May use the reserve of the groups.
  kReclaim,  // As kRemoval, and proceeds while orphans congest the slot table.
  // As kReclaim, for a change that no snapshot can see, such as that of an orphan. It needs no
  // record for a copy, and passes hold_changes().
  kUnversioned,
  kSystem,  // As kUnversioned, and may use what is kept for the deletion of a snapshot.
};

// Blocks that an overwrite borrows from the reserve of the groups. A node that runs out of space
// waits for the guard, and then finds as many freed blocks.
struct BorrowedBlocks {
  LockGuard space_guard;
  Reservation reservation;
};

class SpaceManager : private LockHooks {
 public:
  // Covers the extent nodes and buckets that one operation can make dirty.
  static constexpr uint64_t kMetadataBlockCount = 24;
  // Removals under a snapshot free nothing. They leave this much of the reserve for its deletion.
  static constexpr uint64_t kSnapshotHeadroom = 96;

  SpaceManager(Volume& volume, SlotTable& table);

  void start();
  void apply_view();
  // Limits the time for the returns of the next two. A large remainder stays in the slot table.
  void begin_stop();
  // Returns the blocks of a large removal to the groups. Other operations can run meanwhile.
  Task<Result<>> return_surplus_blocks();
  // Requires a closed BackgroundGate. Returns when the maintenance of the pools has paused. The
  // caller may be cancelled.
  Task<> wait_for_maintenance();
  // Also call it when the BackgroundGate opens.
  void request_maintenance() { maintenance_wakeup_.notify_all(); }
  // Ends the background work and returns all unused space to the groups.
  Task<Result<>> stop();

  // The last suspension before an operation changes anything: it reserves `data_block_count` blocks
  // plus kMetadataBlockCount, and waits for room in the log and in the slot table.
  Task<Result<Reservation>> reserve(uint64_t data_block_count, SpacePriority priority);
  // Returns nothing if reserve() might have to wait or fail.
  std::optional<Reservation> try_reserve(uint64_t data_block_count, SpacePriority priority);
  // As reserve() with kGrowth, for between 1 and `max_data_block_count` unwritten blocks. Unless
  // `unwritten` has some of them afterward, the result covers them.
  Task<Result<Reservation>> reserve_unwritten(uint64_t max_data_block_count,
                                              UnwrittenBlocks& unwritten);
  UnwrittenBlocks make_unwritten_blocks() { return {blocks_, table_}; }
  // As reserve(), for two steps that together free as many data blocks as they allocate. Succeeds
  // on a full volume. Until it destroys the result, the caller must not reserve again.
  Task<Result<BorrowedBlocks>> borrow_blocks(uint64_t data_block_count);
  // Precedes each step of a removal that can free many extents. Returns fragments to the groups, so
  // that they leave room in the slot table. A repeated step also lets the waiting refills go first.
  Task<Result<>> limit_fragments(bool is_repeated);
  // Precedes each such step that frees blocks of a snapshot. Fails with ENOSPC before the entries
  // for such blocks congest the slot table, which would stop all other changes.
  [[nodiscard]] Result<> check_retention_capacity() const;
  // As reserve(), for an operation that allocates no block.
  Task<Result<>> wait_for_admission(SpacePriority priority);
  // The same for a change of a few records. Without snapshots, it waits only for the log.
  Task<Result<>> wait_for_record_change();
  Task<Result<RecordClaim>> claim_record();
  // Refills the pool once for all `count` records.
  Task<Result<std::vector<RecordClaim>>> claim_records(size_t count);
  // Claims between 1 and `max_count` records, also from the reserve of the groups.
  Task<Result<std::vector<RecordClaim>>> claim_reserved_records(size_t max_count);
  // Returns the `count` records that RecordPool::add() has received last to the groups.
  Task<Result<>> return_added_records(size_t count);

  // Sets records aside for the copies of the next epoch.
  Task<Result<>> prepare_epoch();
  // Admits no change that a snapshot can see, until `deadline` or resume_changes().
  void hold_changes(TimePoint deadline) { hold_deadline_ = deadline; }
  [[nodiscard]] bool is_holding_changes() const {
    return hold_deadline_ && volume_.get_loop().get_time() < *hold_deadline_;
  }
  void resume_changes();
  // Enters the current epoch of `snapshots`. Call it before the first change, or while all members
  // hold their changes.
  void set_snapshots(SnapshotSet snapshots);
  // Forgets the snapshots that `stored`, from the snapshot table, shows to be destroyed.
  void drop_destroyed_snapshots(const SnapshotSet& stored);

  // Precedes each recall of the pools. `handler` moves unused units from elsewhere into them.
  void set_recall_handler(std::function<void()> handler) { recall_handler_ = std::move(handler); }

  WaitQueue& get_recall_queue() { return recall_started_; }
  // True if some node has recently recalled the pools.
  [[nodiscard]] bool is_short_of_space() const {
    return volume_.get_loop().get_time() < shortage_expiry_;
  }

  // Adds blocks that the slot table lists, and that another incarnation has claimed.
  void adopt_blocks(OwnedRange range);

  GroupAllocator& get_groups() { return groups_; }
  Trimmer& get_trimmer() { return trimmer_; }
  BlockPool& get_blocks() { return blocks_; }
  RecordPool& get_records() { return records_; }
  SnapshotRetention& get_retention() { return retention_; }
  [[nodiscard]] const GracePeriod& get_grace_period() const { return grace_period_; }
  GracePeriod& get_grace_period() { return grace_period_; }

  // Call it when the last scratch file has been freed. The periodic commit and publication run
  // now if they are nearly due, since they would otherwise write the next such file to the disk.
  void record_idle_moment();

  // Takes no lock. The usage of other nodes lags by about kPublishInterval.
  Task<Result<SpaceUsage>> get_usage();
  // Only for statfs: it can be up to UsageReader::kMaxAge older, also after a recall of the pools.
  Task<Result<SpaceUsage>> get_recent_usage();
  // Fails with ENOSPC if the volume has fewer than `block_count` free blocks.
  Task<Result<>> check_free_space(uint64_t block_count);
  // True if a few more extent nodes would leave too little of the reserve for an overwrite.
  Task<Result<bool>> is_reserve_low();
  // A hint that the volume has more free blocks than all pools can hold.
  Task<Result<bool>> has_ample_space();
  // A hint that a reservation with kGrowth would fail, after a recall of all pools.
  [[nodiscard]] bool is_probably_full() const {
    return volume_.get_loop().get_time() < full_hint_expiry_;
  }

 private:
  static constexpr Duration kPublishInterval = 100ms;
  static constexpr Duration kMaxIdleAdvance = 25ms;

  enum class HeldSpace : uint8_t { kNone, kReservation, kSpaceGuard };

  // A recall of the pools that found too few units.
  struct FailedRecall {
    uint64_t number = 0;
    uint64_t available_count = 0;
  };

  static SpaceUsage make_space_usage(const Superblock& superblock, const UsedUnits& used_units);

  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  void handle_recall();
  Task<Result<LockGuard>> lock_space(LockMode mode);

  Task<Result<Reservation>> wait_and_reserve(uint64_t count, SpacePriority priority);
  Task<Result<Reservation>> reserve_up_to(uint64_t max_data_block_count);
  Task<Result<>> claim_unwritten(uint64_t max_count, UnwrittenBlocks& unwritten);
  [[nodiscard]] uint64_t get_headroom(SpacePriority priority) const;
  bool needs_refill(uint64_t count, SpacePriority priority);
  void record_demand(UnitKind kind, bool is_growth);
  [[nodiscard]] bool can_admit(SpacePriority priority) const;
  // With a reservation, it ignores the backlog of SnapshotCleaner. With the space guard, it waits
  // for nothing that can need a refill.
  Task<Result<>> wait_until_admitted(SpacePriority priority,
                                     HeldSpace held_space = HeldSpace::kNone);
  [[nodiscard]] bool is_held(SpacePriority priority) const;
  [[nodiscard]] bool is_throttled(SpacePriority priority) const;
  [[nodiscard]] size_t count_missing_spare_records(SpacePriority priority) const;
  Task<Result<>> claim_spare_records(SpacePriority priority);

  Task<Result<std::vector<RecordClaim>>> load_claims(std::vector<RecordClaim> claims);
  uint64_t count_units(UnitKind kind);
  bool has_units(UnitKind kind, uint64_t count);
  [[nodiscard]] bool must_return_reserve(SpacePriority priority) const;
  Task<Result<>> return_reserve();
  Task<Result<LockGuard>> refill(UnitKind kind, uint64_t count, SpacePriority priority);
  Task<Result<LockGuard>> try_refill(UnitKind kind, uint64_t count, SpacePriority priority);
  // Follows an attempt that found too little space, and returns whether to repeat it. The first
  // call sets `deadline`.
  Task<bool> wait_for_recovered_space(std::optional<TimePoint>& deadline);
  Task<Result<bool>> claim_until_available(UnitKind kind, uint64_t count, bool may_use_reserve,
                                           uint64_t kept_count = 0);
  Task<Result<uint64_t>> claim_blocks(uint64_t count, bool may_use_reserve, uint64_t kept_count = 0,
                                      UnwrittenBlocks* unwritten = nullptr);
  Task<Result<int64_t>> read_free_block_count();
  Task<Result<int64_t>> read_unclaimed_block_count();  // Less what absent mounts need.

  // Returns one batch to the groups. Yields false if there was no surplus.
  Task<Result<bool>> return_blocks(uint64_t keep_count, size_t max_fragment_count);
  Task<Result<>> return_records(size_t keep_count);
  Task<Result<>> return_all();
  bool is_return_overdue();
  [[nodiscard]] bool is_table_congested(SpacePriority priority) const;
  Task<Result<>> wait_for_table_capacity(SpacePriority priority);

  bool is_low(UnitKind kind);
  bool has_surplus();
  bool has_unlocked_units();
  Task<Result<>> balance_pools();
  Task<> run_maintenance();
  Task<> run_publisher();

  Volume& volume_;
  SlotTable& table_;
  UsageReader usage_{volume_, table_};
  GroupAllocator groups_;
  RecordPool records_;
  SnapshotRetention retention_{volume_, table_, records_};
  BlockPool blocks_;
  GracePeriod grace_period_{volume_};
  std::function<void()> recall_handler_;
  uint64_t block_batch_size_;
  uint64_t record_batch_size_;
  std::array<bool, 2> is_in_demand_{};  // By UnitKind: the pool was used since its last refill.
  bool is_return_requested_ = false;    // The maintenance is to empty the pools.
  bool holds_space_lock_ = false;
  bool holds_group_reserve_ = false;  // The pool may contain blocks that kGrowth must not use.
  TimePoint full_hint_expiry_ = TimePoint::min();
  TimePoint ample_hint_expiry_ = TimePoint::min();
  TimePoint next_usage_check_ = TimePoint::min();  // Until then the volume is far from full.
  uint64_t awaited_block_count_ = 0;               // By the operations that wait for a refill.
  size_t waiting_reservation_count_ = 0;           // Of operations that wait for their admission.
  uint64_t recall_count_ = 0;
  std::array<FailedRecall, 2> failed_recalls_{};  // By UnitKind: the last one for kGrowth.
  TimePoint shortage_expiry_ = TimePoint::min();
  TimePoint return_deadline_ = TimePoint::max();
  WaitQueue recall_started_;
  Mutex removal_mutex_;  // Lets one removal at a time queue for `refill_mutex_`.
  Mutex refill_mutex_;
  Mutex spare_record_mutex_;
  bool is_epoch_prepared_ = false;
  std::optional<TimePoint> hold_deadline_;
  WaitQueue changes_resumed_;
  WaitQueue maintenance_wakeup_;
  WaitQueue return_started_;
  TimePoint publication_time_;
  WaitQueue publication_advanced_;
  Trimmer trimmer_{volume_, table_};
  TaskScope tasks_;
};

}  // namespace rollfs
