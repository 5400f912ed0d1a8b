// Keeps one reference in the filesystem to each inode that the kernel knows.
#pragma once

#include <functional>

#include "fuse/names/name_invalidator.h"
#include "fuse/state/inode_table.h"
#include "node/frontend/reference_restorer.h"

namespace rollfs {

class InodeReferences : private KnownInodes {
 public:
  // `handle_erasure` is called after an inode has been erased from `table`.
  InodeReferences(EventLoop& loop, InodeTable& table, NameInvalidator& names,
                  std::function<void(KernelInodeId)> handle_erasure)
      : loop_(loop),
        table_(table),
        name_invalidator_(names),
        handle_erasure_(std::move(handle_erasure)) {}

  void attach_filesystem(Filesystem& filesystem) { filesystem_ = &filesystem; }
  // Takes the references in a filesystem that has none. See ReferenceRestorer.
  Task<> restore_references();
  // True while the filesystem is called in the background for inodes that could not be read.
  [[nodiscard]] bool is_restoring() const { return restorer_ && !restorer_->is_finished(); }
  // The references end with the filesystem. The descriptors of `lost_files` fail from now on.
  void detach_filesystem(const std::vector<InodeId>& lost_files);

  // Subtracts `count` lookups. After the last one, erases `inode` and drops its reference.
  void forget_inode(KernelInodeId inode, uint64_t count);
  // Drops the reference of `inode` but keeps it in the table, where requests find it freed. An
  // exported table erases it: no other file gets its node identifier, and its own file needs that.
  void release_inode(KernelInodeId inode);

 private:
  [[nodiscard]] bool needs_reference(InodeId id) const override;
  [[nodiscard]] std::vector<InodeId> list_unreferenced_inodes() const override;
  void mark_referenced(InodeId id) override;
  void mark_freed(InodeId id) override;

  EventLoop& loop_;
  InodeTable& table_;
  NameInvalidator& name_invalidator_;
  std::function<void(KernelInodeId)> handle_erasure_;
  Filesystem* filesystem_ = nullptr;
  std::optional<ReferenceRestorer> restorer_;
};

}  // namespace rollfs
