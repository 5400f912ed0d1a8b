// Lets the kernel keep the pages of an open file while another node changes only its metadata.
#pragma once

#include "fs/inode/reference_table.h"
#include "fs/open_files/watch_set.h"

namespace rollfs {

// The cached inode backs the pages. Without it, the kPages lock and the watch of the kInode lock
// do: a writer that has watchers takes the former in CW before it changes the data.
class PageRetention : private LockHooks {
 public:
  PageRetention(Volume& volume, InodeCache& inodes, ReferenceTable& references, WatchSet& watches);

  // Invalidates the pages of `id`, or takes the kPages lock. The caller then evicts the inode
  // before it suspends.
  Task<Result<>> prepare_eviction(InodeId id);
  // Returns when no other node has a page of `inode`, which is locked in EX.
  Task<Result<>> revoke_remote_pages(const LockedInode& inode);
  // Call it when the watch of `id` ends.
  void start_invalidation(InodeId id);

 private:
  [[nodiscard]] bool can_retain_pages(InodeId id) const;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Volume& volume_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  WatchSet& watches_;
  TaskScope invalidations_{volume_.get_loop()};
};

}  // namespace rollfs
