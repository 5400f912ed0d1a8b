// The new names in shared directories. Such a name stays with its creator, under a kName lock, and
// enters its bucket only if it lasts or another operation needs it there.
// See journal/name-locks.md and journal/general-pending-names.md.
#pragma once

#include "base/mean_interval.h"
#include "fs/directory/adoption_barrier.h"
#include "fs/directory/pending_name_table.h"
#include "fs/policy/directory_sharing.h"

namespace rollfs {

// What decides whether a new name can be pending.
struct NameProposal {
  std::string_view name;
  uint32_t file_type = 0;    // 0 if it is unknown, which gives the largest encoding.
  bool is_new_file = false;  // The same step creates the inode.

  [[nodiscard]] size_t get_encoded_size() const {
    return get_encoded_pending_name_size(name, file_type);
  }
};

// Keep all other operations, also those of this node, from finding that a pending name is gone.
struct PendingNameGuards {
  LockGuard directory_guard;
  LockGuard name_guard;

  explicit operator bool() const { return directory_guard && name_guard; }
};

// Invariants: a name is pending on at most one node, and is then not in its bucket. That node holds
// the kName lock in EX or as its owner, and the kPendingNames lock of the directory in CW, until
// the end of the name is committed.
class PendingNames : private LockHooks {
 public:
  PendingNames(Volume& volume, SlotTable& table, SpaceManager& space, InodeCache& inodes,
               DirectorySharing& sharing);

  // Returns null unless the name is pending on this node. No lock keeps it pending, and any
  // suspension invalidates the pointer.
  [[nodiscard]] const BucketEntry* find(InodeId parent, uint64_t hash, std::string_view name) const;
  // The same for any name of `inode` in `parent`.
  [[nodiscard]] const BucketEntry* find_by_inode(InodeId parent, InodeId inode) const;
  // Returns the file of a name whose kName lock has `value`, or nothing if that is outdated.
  Task<std::optional<InodeId>> verify_value(NameValue value);

  // True if a new name in `directory` should be pending.
  [[nodiscard]] bool should_add(const LockedDirectory& directory, NameProposal proposal);
  // Does nothing if the table is full or the volume has no free record.
  Task<Result<>> add_capacity(NameProposal proposal);
  // The result can change at any suspension.
  [[nodiscard]] bool can_add(NameProposal proposal);
  // Requires can_add(), NameExclusion::check_pending_name() and a reservation.
  void add(Directory& directory, BucketEntry entry);
  // Returns empty guards if `entry` is not pending on this node, or one of its locks is in use.
  PendingNameGuards try_lock_name(InodeId parent, const BucketEntry& entry) const;
  // Requires the kInode lock of the file in EX, and a change of the inode, which outdates the lock
  // value.
  void remove(const Directory& directory, uint64_t hash);
  // Commits an add() or remove(). It may wait to share its commit, unless other calls probably wait
  // for the kernel's lock on `parent`.
  Task<Result<>> commit_change(InodeId parent, bool is_removal);

  // `previous_view` is null for the first view.
  void handle_view_change(const View* previous_view) { barrier_.handle_view_change(previous_view); }
  // Takes over the names in `source`, which is the table of an earlier member of any slot.
  Task<Result<>> adopt_names(SlotTable& source);
  // Takes spare records for the adopted names, as far as the pool has any.
  void claim_spare_records();
  // Moves the names of all members in `parent` to their buckets. No name becomes pending there
  // while the guard exists.
  Task<Result<LockGuard>> exclude_names(InodeId parent);
  // Moves all names to their buckets, and frees their records.
  Task<Result<>> insert_all_names();
  // The same, after the adoption of all names of failed nodes. A member of an older release could
  // not read them.
  Task<Result<>> prepare_rollback();
  // As insert_all_names(), and returns when the background work has finished.
  Task<Result<>> stop();
  // True if a crash would leave no pending name.
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool has_names() const { return table_.get_name_count() > 0; }
  AdoptionBarrier& get_adoption_barrier() { return barrier_; }

 private:
  friend class NameExclusion;

  // After a pending name, this many lookups on the node expect that a create follows.
  static constexpr uint32_t kCreationCredit = 64;
  // Follows a recall. Otherwise a create would claim the last free record again and again.
  static constexpr Duration kClaimDelay = 10s;

  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  Task<Result<>> release_name(NameKey key, LockMode granted_mode, LockValue& value);
  Task<Result<bool>> try_retain_ownership(NameKey key, LockValue& value);
  Task<Result<>> release_directory(RecordNumber number);

  [[nodiscard]] bool is_enabled() const {
    return !volume_.is_changing_version && !volume_.is_preparing_snapshot;
  }
  [[nodiscard]] bool is_permitted(NameProposal proposal) const;
  // False if add() is impossible, also after add_capacity().
  [[nodiscard]] bool accepts_name(NameProposal proposal);
  [[nodiscard]] bool has_unused_spare_record() const {
    return spare_records_.size() > table_.get_name_count();
  }
  void handle_recall();
  void free_unused_records();
  void remove_name(NameKey key);
  Task<> release_after_commit(NameKey key, WriteAheadLog::CommitMark mark);
  // These take the index lock.
  Task<Result<>> insert_name(NameKey key);
  Task<Result<>> insert_names(std::vector<NameKey> keys);
  Task<Result<>> insert_or_discard_name(NameKey key);
  // Flags the directories above the files for which `source` lists a write intent.
  Task<> flag_abandoned_files(const SlotTable& source);
  Task<> insert_with_retries(std::vector<NameKey> keys);
  void start_background_insertion();
  Task<> run_background_insertion();
  [[nodiscard]] bool is_due(NameKey key) const;

  Volume& volume_;
  SpaceManager& space_;
  InodeCache& inodes_;
  DirectorySharing& sharing_;
  PendingNameTable table_;
  // One for each name, since other names can fill its bucket and use up all other records.
  std::vector<RecordClaim> spare_records_;
  TimePoint next_claim_time_ = TimePoint::min();
  AdoptionBarrier barrier_{volume_};
  // The names that have left the table, but that a crash would restore.
  boost::unordered_flat_map<NameKey, WriteAheadLog::CommitMark> uncommitted_removals_;
  std::array<MeanInterval, 256> removal_intervals_;  // By the hash of the directory.
  uint32_t creation_credit_ = kCreationCredit;
  WaitQueue insertion_wakeup_;
  TaskScope tasks_;
  TaskScope background_inserter_{volume_.get_loop()};
};

}  // namespace rollfs
