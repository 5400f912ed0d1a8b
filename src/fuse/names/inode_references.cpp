#include "fuse/names/inode_references.h"

namespace rollfs {

Task<> InodeReferences::restore_references() {
  return restorer_.emplace(loop_, *filesystem_, static_cast<KnownInodes&>(*this))
      .wait_until_protected();
}

bool InodeReferences::needs_reference(InodeId id) const {
  const KernelInodeId inode = table_.find_inode(id);
  return inode > FUSE_ROOT_ID && !table_.get_inode(inode).has_reference;
}

std::vector<InodeId> InodeReferences::list_unreferenced_inodes() const {
  std::vector<InodeId> ids;
  for (KernelInodeId inode = FUSE_ROOT_ID + 1; inode < table_.get_id_limit(); ++inode) {
    if (const KernelInode& state = table_.get_inode(inode);
        !state.has_reference && table_.find_inode(state.id) == inode) {
      ids.push_back(state.id);
    }
  }
  return ids;
}

void InodeReferences::mark_referenced(InodeId id) {
  table_.get_inode(table_.find_inode(id)).has_reference = true;
}

void InodeReferences::mark_freed(InodeId id) {
  const KernelInodeId inode = table_.find_inode(id);
  table_.mark_freed(inode);
  name_invalidator_.release_inode(inode);
}

void InodeReferences::detach_filesystem(const std::vector<InodeId>& lost_files) {
  if (restorer_) {
    restorer_->cancel();  // A stop during a rejoin leaves restore_references() running.
  }
  filesystem_ = nullptr;
  for (const InodeId id : lost_files) {
    if (const KernelInodeId inode = table_.find_inode(id)) {
      table_.record_loss(inode);
    }
  }
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    table_.get_inode(inode).has_reference = false;
  }
}

void InodeReferences::forget_inode(KernelInodeId inode, uint64_t count) {
  KernelInode& state = table_.get_inode(inode);
  state.lookup_count -= std::min(count, state.lookup_count);
  if (state.lookup_count > 0 || inode == FUSE_ROOT_ID) {
    table_.publish_inode(inode);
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

void InodeReferences::release_inode(KernelInodeId inode) {
  if (table_.is_exported()) {
    forget_inode(inode, table_.get_inode(inode).lookup_count);
    return;
  }
  table_.mark_freed(inode);
  table_.remove_names(inode);
  if (KernelInode& state = table_.get_inode(inode); std::exchange(state.has_reference, false)) {
    filesystem_->drop_references(state.id, 1);
  }
}

}  // namespace rollfs
