// Removes names from the kernel's dentry cache, to make it release inodes.
#pragma once

#include <atomic>

#include "fuse/state/inode_table.h"
#include "fuse/state/mount_worker.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// An invalidation waits for the pending requests in the parent directory, which may wait for a
// cluster lock. So no lock release depends on it; see NameRevoker.
//
// A notification removes whichever dentry has the name by then, also that of a new directory, with
// its mounts. So it is only for the names that neither pruning nor a failed revalidation removes.
class NameInvalidator {
 public:
  NameInvalidator(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, InodeTable& table,
                  size_t max_inode_count, MountWorker& worker)
      : loop_(loop),
        channel_(channel),
        workers_(workers),
        table_(table),
        max_inode_count_(max_inode_count),
        worker_(worker),
        background_tasks_(loop),
        postponements_(loop),
        evictions_(loop) {}

  // Starts to invalidate the names of `inode`, so that the kernel forgets it once it is unused.
  // That detaches the mounts on them.
  void release_inode(KernelInodeId inode, bool is_unlinked = false);
  // The same for one name in a removed directory, whose dentry would keep that allocated.
  void release_name(NameView name);
  // Gives an orphan without a dentry a temporary one, whose removal ends its inotify watches.
  void release_nameless_inode(KernelInodeId inode);
  // Returns when the kernel has dropped `inode`, unless that is in use.
  Task<> prune_unused_inode(KernelInodeId inode);
  // Takes the kernel's lock of each parent through a notification, which needs no access to the
  // mount. Returns false if that blocks.
  Task<bool> try_pass_parent_locks(std::vector<Name> names);
  // Call after each lookup. Prunes a few idle inodes if there are too many.
  void enforce_inode_limit();
  // Replaces `max_inode_count` with `count`, if that is less, and prunes part of the excess.
  void set_inode_limit(size_t count);
  // Starts no further job.
  void stop();

  void save_state(StateWriter& writer) const;
  // Repeats the unfinished work of release_inode() once the event loop runs.
  void restore_state(StateReader& reader);

 private:
  using BatchList = std::list<std::vector<Name>>;

  struct QueuedInode {
    KernelInodeId inode = 0;
    InodeId id;
    bool was_postponed = false;
    bool is_inherited = false;  // The handover state lacks KernelInode::is_unlinked.
  };
  using InodeBatchList = std::list<std::vector<QueuedInode>>;

  // In the unit of the limit, which is a file.
  [[nodiscard]] size_t get_directory_weight() const;
  [[nodiscard]] bool is_over_inode_limit() const;
  // True if the directories have long exceeded the limit despite their pruning.
  bool check_directory_excess();
  void release_excess_inodes(size_t max_scan_length);
  Task<> prune_evicted_inodes();
  void start_batch();
  Task<> release_queued_inodes();
  // Omits the inodes that the table has lost, or that have no name.
  [[nodiscard]] std::vector<KernelInodeId> list_named_inodes(
      const std::vector<QueuedInode>& queued_inodes) const;
  Task<> prune_inodes(std::vector<KernelInodeId> inodes);
  void postpone_closed_files(std::vector<QueuedInode>& inodes);
  Task<> requeue_inodes(InodeBatchList::iterator batch);
  Task<> revalidate_names(std::vector<KernelInodeId> inodes);
  // `unlinked_inodes` has the inode of each name if that has no link, else 0.
  Task<> invalidate_batch(BatchList::iterator batch, std::vector<KernelInodeId> unlinked_inodes);
  Task<> resume_batch(BatchList::iterator batch);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  InodeTable& table_;
  size_t max_inode_count_;
  MountWorker& worker_;
  size_t inode_limit_ = max_inode_count_;
  KernelInodeId eviction_cursor_ = 0;
  std::optional<TimePoint> directory_excess_start_;
  std::vector<KernelInodeId> evicted_inodes_;  // Including those that are being pruned.
  std::vector<QueuedInode> queued_inodes_;
  InodeBatchList released_inodes_;  // Being pruned, postponed or revalidated.
  std::vector<Name> queued_names_;
  BatchList running_batches_;  // The table no longer has these names.
  // Cleared for the running batches by save_state(), since a successor can reuse their identifiers.
  mutable std::shared_ptr<std::atomic<bool>> are_ids_reserved_ =
      std::make_shared<std::atomic<bool>>(true);
  bool is_collecting_batch_ = false;
  bool is_stopped_ = false;
  TaskScope background_tasks_;
  TaskScope postponements_;
  TaskScope evictions_;
};

}  // namespace rollfs
