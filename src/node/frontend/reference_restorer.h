// Takes the references of a mount again, in the filesystem of a new incarnation.
#pragma once

#include <vector>

#include "fs/filesystem.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The inodes that the callers of a mount know. Each needs one reference in the filesystem.
class KnownInodes {
 public:
  virtual ~KnownInodes() = default;

  // True if `id` is known and has no reference, and mark_freed() was not called for it.
  [[nodiscard]] virtual bool needs_reference(InodeId id) const = 0;
  // Returns each inode for which that is true.
  [[nodiscard]] virtual std::vector<InodeId> list_unreferenced_inodes() const = 0;
  virtual void mark_referenced(InodeId id) = 0;
  // The file was freed while the node was not a member.
  virtual void mark_freed(InodeId id) = 0;
};

// An inode that cannot be read is protected from the reclaimers of other nodes, and is retried for
// as long as it needs a reference. Destroy this object before `filesystem`.
class ReferenceRestorer {
 public:
  // Starts the work. Inodes can be forgotten or referenced meanwhile.
  ReferenceRestorer(EventLoop& loop, Filesystem& filesystem, KnownInodes& inodes);

  // Returns when no file can be freed under its holder, and either every reference is restored or
  // the remaining ones have failed for some seconds. One bad sector thus blocks no other file.
  Task<> wait_until_protected();
  // Ends all calls into the filesystem, and thus wait_until_protected().
  void cancel();
  [[nodiscard]] bool is_finished() const {
    return first_attempts_.get_task_count() == 0 && retries_.get_task_count() == 0;
  }

 private:
  void record_completion();
  Task<> restore_queued_references();
  // Fails if the attempt must be repeated.
  Task<Result<>> try_restore_reference(InodeId id);
  Task<> retry_reference(InodeId id, ReclaimBlocker blocker, bool is_awaited);

  EventLoop& loop_;
  Filesystem& filesystem_;
  KnownInodes& inodes_;
  std::vector<InodeId> queued_ids_;
  size_t unfinished_count_;  // One for each inode, and one for the constructor.
  WaitQueue retry_finished_;
  size_t retry_count_ = 0;  // Of those for which the rejoin waits.
  TaskScope retries_;
  TaskScope first_attempts_;
};

}  // namespace rollfs
