// Forwards the KernelCache calls of the filesystem.
#include "fuse/names/inode_paths.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {

void KernelSession::invalidate_attributes(InodeId id) {
  metadata_cache_.invalidate_attributes(table_.find_inode(id));
}

Task<> KernelSession::invalidate_pages(InodeId id) {
  writable_pages_.record_sharing(table_.find_inode(id));
  return pages_.invalidate_pages(table_.find_inode(id));
}

void KernelSession::recall_file(InodeId id) { writable_pages_.recall_file(table_.find_inode(id)); }

Task<> KernelSession::revoke_attributes(InodeId id) {
  return metadata_cache_.revoke_attributes(id);
}

Task<> KernelSession::revoke_name(InodeId id) {
  return metadata_cache_.revoke_name(id,
                                     [this] { return directory_mover_.is_changing_directories(); });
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

void KernelSession::set_inode_limit(size_t count) { names_.set_inode_limit(count); }

OpenCounts KernelSession::get_open_counts(InodeId id) const {
  return open_files_.get_open_counts(id);
}

std::vector<InodeId> KernelSession::list_open_files() const {
  return open_files_.list_open_files();
}

Task<> KernelSession::update_size(InodeId id, uint64_t size, bool may_have_shrunk) {
  return open_files_.update_size(id, size, may_have_shrunk);
}

// The sender holds its kernel's lock on the inode, for which a local truncation can be waiting, and
// the kernel stores no attributes during that. So the wait has a timeout.
Task<> KernelSession::update_ownership(InodeId id) {
  constexpr Duration kTimeout = 1s;
  constexpr Duration kRetryDelay = 1ms;
  const TimePoint deadline = loop_.get_time() + kTimeout;
  while (open_files_.get_open_counts(id).total > 0 && !scheduler_.is_stopped() &&
         loop_.get_time() < deadline) {
    const KernelInodeId inode = table_.find_inode(id);
    const MountedFile file{options_.device_number, table_.get_node_id(inode), id,
                           build_inode_path(table_, inode)};
    const auto outcome = std::make_shared<RefetchOutcome>();
    const auto job = workers_.start_job([file, outcome] { *outcome = refetch_permissions(file); });
    if (!co_await job->wait_until(deadline) || *outcome != RefetchOutcome::kDiscarded) {
      break;
    }
    co_await sleep_for(loop_, kRetryDelay);
  }
}

void KernelSession::erase_inode_state(KernelInodeId inode) {
  shared_state_.inodes_with_pages.erase(inode);
  store_errors_.erase_inode(inode);
  reconciler_.erase_inode(inode);
  metadata_cache_.erase_inode(inode);
  sizes_.erase_inode(inode);
}

}  // namespace rollfs
