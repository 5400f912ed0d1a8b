// Frees the orphans in this node's slot table, each as soon as no node references it.
#pragma once

#include <map>
#include <set>

#include "fs/directory/directory_cache.h"
#include "fs/filesystem_inspection.h"
#include "fs/inode/file_data.h"
#include "runtime/semaphore.h"

namespace rollfs {

class OrphanReclaimer {
 public:
  OrphanReclaimer(Volume& volume, SlotTable& table, SpaceManager& space, InodeCache& inodes,
                  ReferenceTable& references, FileData& files, DirectoryCache& directories);

  // Removes one link of `inode`, and makes it an orphan in the same step if that was the last.
  void drop_link(Inode& inode, Timestamp time);
  // Call it after references to `id` were dropped, while holding no guard of that inode.
  void handle_reference_drop(InodeId id);
  // Takes over the kOrphan or kTruncation entry at `position`.
  void adopt(TablePosition position);

  // Makes the new, referenced inode `id` an orphan that can get a link.
  void add_temporary_file(InodeId id);
  [[nodiscard]] bool is_temporary_file(InodeId id) const { return temporary_files_.contains(id); }
  // True for an orphan that has never had a link.
  [[nodiscard]] bool is_linkable(const Inode& inode) const;
  // Ends the orphan state of a referenced temporary file, in the step that adds its first link.
  void cancel_reclaim(Inode& inode);

  // Has the kernel drop its idle references to the orphan `id`, after any reply that is on its way.
  void schedule_reference_drop(InodeId id);

  // Delays the creation of a file while the unreferenced orphans of this node's calls queue up.
  Task<> throttle_creation();
  // Returns when every orphan is freed, or none was freed for `timeout`. Waits for up to one
  // grace period for absent mounts, since no member may remain to free their orphans.
  Task<> drain_orphans(Duration timeout);
  // The same, and then cancels the rest.
  Task<> stop(Duration timeout);

  // Returns when those of the present orphans are freed that match `filter` and that no process is
  // known to hold, or after 2 s. Ends a revocable grace period for them. Orphans are
  // freed meanwhile despite a closed BackgroundGate.
  Task<> finish_unused_orphans(std::function<bool(const InodeFields&)> filter);

  [[nodiscard]] uint64_t get_orphan_count() const { return orphan_count_; }
  [[nodiscard]] std::vector<PendingOrphan> list_orphans(size_t max_count) const;

  // The slot table does not tell the temporary files from the other orphans.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  static constexpr size_t kMaxActiveCount = 128;
  static constexpr size_t kMaxCountPerPoll = 8;

  enum class OrphanState : uint8_t {
    kLocking,       // It waits for its open lock.
    kUnreferenced,  // It has had that lock, and waits at most for a revocable grace period.
    kProtected,     // It waits for another grace period.
  };

  struct ListedOrphan : PendingOrphan, ListHook {
    OrphanState state = OrphanState::kLocking;
    TimePoint lock_request_time;                 // Or when it was first found closed.
    bool may_be_open = true;                     // At the last finish_unused_orphans().
    std::chrono::seconds unrecorded_progress{};  // Yet to be subtracted from the deferral mark.
  };

  // The orphans whose open lock is granted.
  struct Backlog {
    uint64_t count = 0;
    Semaphore permits{kMaxActiveCount};  // Each one allows one orphan to be freed.
    Semaphore poll_permits{kMaxCountPerPoll};
  };

  // The next wait of an orphan whose InodeFields::reclaim_time marks the start of its grace period.
  struct Deferral {
    Duration duration{};              // 0 if the orphan may be freed.
    std::chrono::seconds progress{};  // What the wait subtracts from the mark.
  };

  struct TemporaryFile {
    TablePosition position = 0;
    TaskScope* reclaim_task = nullptr;
  };

  // Only this node references it, so its reclaim needs no task before the last drop.
  struct PrivateOrphan : PendingOrphan {
    TablePosition position = 0;
  };

  std::optional<PrivateOrphan> take_private_orphan(InodeId id);
  bool try_free_at_once(const PrivateOrphan& orphan);
  void spawn_reclaim(const PrivateOrphan& orphan);
  Task<> wait_for_backlog();
  Task<> wait_for_unused_orphans(std::function<bool(const InodeFields&)> filter);
  [[nodiscard]] bool is_suspended() const;
  // Fails with EAGAIN if is_suspended(). The permit is null if the gate is closed.
  Result<BackgroundGate::Permit> begin_change();
  void start_temporary_file(InodeId id, TablePosition position);
  Task<> reclaim_unless_linked(InodeId id, TablePosition position);
  void start_reclaim(InodeId id, TablePosition position, Backlog& backlog);
  Task<> reclaim_with_retries(PendingOrphan pending, TablePosition position, Backlog& backlog);
  // Returns an EX guard of the open lock, once no failed node can restore a reference either.
  Task<Result<LockGuard>> lock_unreferenced(ListedOrphan& orphan, bool is_adopted);
  // Returns the active period that applies to `orphan`, if any.
  [[nodiscard]] std::optional<GraceKind> choose_grace_kind(const PendingOrphan& orphan,
                                                           bool is_adopted) const;
  Task<Result<Deferral>> mark_deferral(ListedOrphan& orphan, GraceKind kind);
  Task<Semaphore::Permit> acquire_permit(Backlog& backlog) const;
  Task<Result<>> reclaim(ListedOrphan& orphan, TablePosition position, Backlog& backlog);
  Task<Result<>> free_inode(InodeId id, TablePosition position);
  Task<> resume_truncation(InodeId id, TablePosition position);
  Task<> run_idle_reference_scan();
  Task<> repeat_reference_drops();

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  FileData& files_;
  DirectoryCache& directories_;
  uint64_t orphan_count_ = 0;
  size_t deferred_count_ = 0;                // The orphans that wait for the end of a grace period.
  size_t claimed_count_ = 0;                 // Those that wait only for a claim or its end.
  size_t change_count_ = 0;                  // Those that have passed begin_change().
  size_t awaiting_call_count_ = 0;           // Of finish_unused_orphans().
  std::optional<TimePoint> grace_deadline_;  // Set by the first drain_orphans().
  TimePoint next_long_wait_time_;            // Of finish_unused_orphans().
  Backlog own_backlog_;
  Backlog adopted_backlog_;  // Separate, so that the orphans of a dead node delay no creation.
  WaitQueue backlog_shrunk_;
  boost::unordered_flat_map<RecordNumber, PrivateOrphan> private_orphans_;
  std::vector<InodeId> recent_orphans_;
  WaitQueue orphan_added_;
  std::map<InodeId, TemporaryFile> temporary_files_;
  std::set<InodeId> restored_temporary_files_;   // Until adopt() finds their entries.
  IntrusiveList<ListedOrphan> pending_orphans_;  // Those with a task, nearly oldest first.
  TaskScope tasks_;
  TaskScope scan_task_;
};

}  // namespace rollfs
