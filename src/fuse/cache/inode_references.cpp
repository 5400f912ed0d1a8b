#include "fuse/cache/inode_references.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentReferenceCount = 256;

}  // namespace

Task<> InodeReferences::restore_references() {
  KernelInodeId next_inode = FUSE_ROOT_ID + 1;
  TaskScope scope(loop_);
  while (next_inode < table_.get_id_limit() &&
         scope.get_task_count() < kMaxConcurrentReferenceCount) {
    scope.spawn_inline(restore_next_references(*filesystem_, next_inode));
  }
  co_await scope.join();
}

// Several of these tasks share `next_inode`. Inodes can be forgotten meanwhile, but not added.
Task<> InodeReferences::restore_next_references(Filesystem& filesystem, KernelInodeId& next_inode) {
  while (next_inode < table_.get_id_limit()) {
    const KernelInodeId inode = next_inode++;
    const InodeId id = table_.get_inode(inode).id;
    if (table_.find_inode(id) != inode) {
      continue;
    }
    const Result<> result = co_await filesystem.add_reference(id);
    if (table_.find_inode(id) != inode) {
      if (result) {
        filesystem.drop_references(id, 1);
      }
    } else if (result) {
      table_.get_inode(inode).has_reference = true;
    } else if (result.error().code == ESTALE) {
      count_probe("fuse.inode_freed_during_rejoin");
      table_.mark_freed(inode);
      names_.release_inode(inode);
    } else {
      log_error("cannot reference inode {} again: {}", id.number, result.error().to_string());
    }
  }
}

void InodeReferences::detach_filesystem(const std::vector<InodeId>& lost_files) {
  filesystem_ = nullptr;
  for (const InodeId id : lost_files) {
    if (const KernelInodeId inode = table_.find_inode(id)) {
      ++table_.get_inode(inode).loss_count;
    }
  }
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    table_.get_inode(inode).has_reference = false;
  }
}

void InodeReferences::forget_inode(KernelInodeId inode, uint64_t count) {
  if (deferral_count_ > 0) {
    deferred_forgets_.push_back({inode, count});
    return;
  }
  KernelInode& state = table_.get_inode(inode);
  state.lookup_count -= std::min(count, state.lookup_count);
  if (state.lookup_count > 0 || inode == FUSE_ROOT_ID) {
    return;
  }
  const InodeId id = state.id;
  const bool has_reference = state.has_reference;
  table_.erase_inode(inode);
  handle_erasure_(inode);
  if (has_reference) {
    filesystem_->drop_references(id, 1);
  }
}

void InodeReferences::resume_forgets() {
  if (--deferral_count_ == 0) {
    for (const fuse_forget_one& forget : std::exchange(deferred_forgets_, {})) {
      forget_inode(forget.nodeid, forget.nlookup);
    }
  }
}

}  // namespace rollfs
