// Removes names from the kernel's dentry cache, to make it release inodes.
#pragma once

#include "fuse/cache/inode_table.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// An invalidation waits for the pending requests in the parent directory, which may wait for a
// cluster lock. So no lock release depends on it; see NameRevoker.
class NameInvalidator {
 public:
  NameInvalidator(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, InodeTable& table,
                  size_t max_inode_count)
      : loop_(loop),
        channel_(channel),
        workers_(workers),
        table_(table),
        max_inode_count_(max_inode_count),
        background_tasks_(loop) {}

  // Starts to invalidate the names of `inode`, so that the kernel forgets it once it is unused.
  void release_inode(KernelInodeId inode);
  // Call after each lookup. Releases a few idle non-directories if there are too many.
  void enforce_inode_limit();
  // Replaces `max_inode_count` with `count`, if that is less, and releases part of the excess.
  void set_inode_limit(size_t count);
  // Starts no further job for release_inode().
  void stop();

  void save_state(SnapshotWriter& writer) const;
  // Repeats the unfinished work of release_inode() once the event loop runs.
  void restore_state(SnapshotReader& reader);

 private:
  using BatchList = std::list<std::vector<Name>>;

  struct QueuedInode {
    KernelInodeId inode = 0;
    InodeId id;
    bool is_kept_if_open = false;
  };

  [[nodiscard]] bool is_over_inode_limit() const;
  void release_excess_inodes(size_t max_scan_length);
  void queue_inode(KernelInodeId inode, bool is_kept_if_open);
  Task<> release_queued_inodes();
  Task<> invalidate_batch(BatchList::iterator batch);
  Task<> resume_batch(BatchList::iterator batch);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  InodeTable& table_;
  size_t max_inode_count_;
  size_t inode_limit_ = max_inode_count_;
  KernelInodeId eviction_cursor_ = 0;
  std::vector<QueuedInode> queued_inodes_;
  BatchList running_batches_;  // The table no longer has these names.
  bool is_collecting_batch_ = false;
  bool is_stopped_ = false;
  TaskScope background_tasks_;
};

}  // namespace rollfs
