#include "fs/open_files/page_retention.h"

#include "base/probe.h"
#include "fs/request_waits.h"
#include "runtime/continuation.h"

namespace rollfs {

PageRetention::PageRetention(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                             WatchSet& watches)
    : volume_(volume), inodes_(inodes), references_(references), watches_(watches) {
  volume.set_hooks(LockType::kPages, *this);
}

bool PageRetention::can_retain_pages(InodeId id) const {
  if (!volume_.kernel_cache.has_pages(id)) {
    return false;
  }
  const std::shared_ptr<Inode> inode = inodes_.find(id.number);
  return inode && inode->get_fields().size > 0 &&
         watches_.is_watching(LockType::kInode, id.number) &&
         volume_.kernel_cache.get_open_counts(id).writable == 0;
}

Task<Result<>> PageRetention::prepare_eviction(InodeId id) {
  if (can_retain_pages(id)) {
    const LockGuard guard =
        CO_TRY(co_await volume_.lock(LockType::kPages, id.number, LockMode::kProtectedRead));
    if (can_retain_pages(id)) {
      count_probe("fs.pages_retained");
      co_return {};
    }
  }
  co_await volume_.kernel_cache.invalidate_pages(id);
  co_return {};
}

Task<Result<>> PageRetention::revoke_remote_pages(const LockedInode& inode) {
  if (inode->get_fields().size == 0 || !inode.guard.get_watchers()) {
    return Result<>();
  }
  return and_then(
      volume_.lock(LockType::kPages, inode->get_id().number, LockMode::kConcurrentWrite),
      [](const LockGuard& /*guard*/) { return Result<>(); });
}

void PageRetention::start_invalidation(InodeId id) {
  if (volume_.kernel_cache.has_pages(id) && !inodes_.contains(id.number)) {
    invalidations_.spawn_inline(volume_.kernel_cache.invalidate_pages(id));
  }
}

Task<Result<>> PageRetention::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                     LockMode /*target_mode*/,
                                                     LockValue& /*value*/) {
  if (const std::optional<InodeId> id = references_.find(name.number);
      id && !inodes_.contains(name.number)) {
    const WaitLedger::Entry wait = add_kernel_wait(volume_, name);
    co_await volume_.kernel_cache.invalidate_pages(*id);
  }
  co_return {};
}

}  // namespace rollfs
