// Forwards the KernelCache calls of the filesystem.
#include "fs/snapshot/snapshot_id.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {

void KernelSession::invalidate_attributes(InodeId id) {
  metadata_cache_.invalidate_attributes(table_.find_inode(id));
}

bool KernelSession::has_pages(InodeId id) const {
  return page_invalidator_.has_pages(table_.find_inode(id));
}

Task<> KernelSession::invalidate_pages(InodeId id) {
  futexes_.record_invalidation(table_.find_inode(id));
  return page_invalidator_.invalidate_pages(table_.find_inode(id));
}

Task<> KernelSession::drop_clean_pages(InodeId id) {
  const KernelInodeId inode = table_.find_inode(id);
  return page_invalidator_.has_pages(inode) && !writable_pages_.may_have_stores(inode)
             ? page_invalidator_.invalidate_pages(inode)
             : Task<>();
}

void KernelSession::recall_file(InodeId id) { writable_pages_.recall_file(table_.find_inode(id)); }

// The other node may remove the file, and the kernel opens the handle of a cached inode with O_PATH
// without a request.
Task<> KernelSession::revoke_attributes(InodeId id) {
  co_await metadata_cache_.revoke_attributes(id);
  if (const KernelInodeId inode = table_.find_inode(id);
      table_.is_exported() && !table_.get_inode(inode).is_directory) {
    co_await name_invalidator_.prune_unused_inode(inode);
  }
}

// This lock precedes the removal of a directory.
Task<> KernelSession::revoke_name(InodeId id) {
  co_await metadata_cache_.revoke_name(
      id, std::bind_front(&DirectoryMover::is_changing_directories, &directory_mover_));
  if (const KernelInodeId inode = table_.find_inode(id);
      table_.is_exported() && table_.get_inode(inode).is_directory) {
    co_await name_invalidator_.prune_unused_inode(inode);
  }
}

Task<> KernelSession::revoke_entries(InodeId directory) {
  return metadata_cache_.revoke_entries(directory);
}

std::shared_ptr<void> KernelSession::pin_name(InodeId id, bool is_renamer_waiting) {
  return metadata_cache_.get_name_pins().pin_current_name(id, is_renamer_waiting);
}

Task<> KernelSession::follow_directory(InodeId id) {
  if (filesystem_ != nullptr) {
    co_await directory_mover_.move_directory(id);
  }
}

void KernelSession::set_directory_locator(DirectoryLocator& locator) {
  directory_mover_.set_locator(locator);
}

void KernelSession::drop_idle_references(InodeId id) { orphans_.add_orphan(id); }

void KernelSession::set_inode_limit(size_t count) { name_invalidator_.set_inode_limit(count); }

OpenCounts KernelSession::get_open_counts(InodeId id) const {
  return open_files_.get_open_counts(id);
}

std::vector<InodeId> KernelSession::list_open_files() const {
  std::vector<InodeId> ids = open_files_.list_open_files();
  std::erase_if(ids, is_snapshot_inode);
  return ids;
}

std::vector<InodeId> KernelSession::list_snapshot_inodes() const {
  std::vector<InodeId> ids;
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    if (const InodeId id = table_.get_inode(inode).id; is_snapshot_inode(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool KernelSession::has_unreported_loss(InodeId id) const {
  return store_errors_.has_unshared_loss(id);
}

// The flush of the pages that an earlier incarnation has served shows whether they had stores.
std::optional<IntentKind> KernelSession::find_obsolete_intent(InodeId id, uint32_t tag) const {
  const std::optional<IntentKind> kind = store_errors_.find_obsolete_intent(id, tag);
  return kind == IntentKind::kMapping && writable_pages_.may_have_stores(table_.find_inode(id))
             ? std::nullopt
             : kind;
}

Task<> KernelSession::update_size(InodeId id, uint64_t size, bool may_have_shrunk) {
  return open_files_.update_size(id, size, may_have_shrunk);
}

// A node that does not serve yet will refresh all its inodes.
Task<> KernelSession::update_permissions(Attributes attributes, uint64_t version) {
  co_await wait_until_resumed();
  if (operations_) {
    co_await permissions_.accept_update(attributes, version);
  }
}

void KernelSession::refresh_permissions() {
  if (operations_) {
    permissions_.refresh_all_inodes(*filesystem_);
  }
}

void KernelSession::erase_inode_state(KernelInodeId inode) {
  shared_state_.inodes_with_pages.erase(inode);
  store_errors_.erase_inode(inode);
  reconciler_.erase_inode(inode);
  metadata_cache_.erase_inode(inode);
  size_updater_.erase_inode(inode);
}

}  // namespace rollfs
