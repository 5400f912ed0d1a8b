// Keeps one reference in the filesystem to each inode that the kernel knows.
#pragma once

#include <functional>

#include "fs/filesystem.h"
#include "fuse/cache/inode_table.h"
#include "fuse/cache/name_invalidator.h"

namespace rollfs {

class InodeReferences {
 public:
  // `handle_erasure` is called after an inode has been erased from `table`.
  InodeReferences(EventLoop& loop, InodeTable& table, NameInvalidator& names,
                  std::function<void(KernelInodeId)> handle_erasure)
      : loop_(loop), table_(table), names_(names), handle_erasure_(std::move(handle_erasure)) {}

  void attach_filesystem(Filesystem& filesystem) { filesystem_ = &filesystem; }
  // Takes the references in a filesystem that has none. No inode may be added meanwhile.
  Task<> restore_references();
  // The references end with the filesystem. The descriptors of `lost_files` fail from now on.
  void detach_filesystem(const std::vector<InodeId>& lost_files);

  // Subtracts `count` lookups. After the last one, erases `inode` and drops its reference.
  void forget_inode(KernelInodeId inode, uint64_t count);
  // Between these calls, forget_inode() only queues its arguments. They nest.
  void defer_forgets() { ++deferral_count_; }
  void resume_forgets();

 private:
  Task<> restore_next_references(Filesystem& filesystem, KernelInodeId& next_inode);

  EventLoop& loop_;
  InodeTable& table_;
  NameInvalidator& names_;
  std::function<void(KernelInodeId)> handle_erasure_;
  Filesystem* filesystem_ = nullptr;
  size_t deferral_count_ = 0;
  std::vector<fuse_forget_one> deferred_forgets_;
};

}  // namespace rollfs
