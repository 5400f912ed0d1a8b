// The part of FileData that keeps the lock of a file across the parts of one read or write.
#include "base/scope_exit.h"
#include "disk/disk_pacer.h"
#include "fs/inode/file_data.h"

namespace rollfs {
namespace {

const LockedInode& get_locked_inode(const RetainedLock& lock) {
  return *static_cast<const LockedInode*>(lock.get());
}

}  // namespace

// A call keeps its lock only for a limited time, so it waits for the DiskPacer before its parts.
Task<Result<RetainedLock>> FileData::retain_lock(InodeId id, bool is_exclusive) {
  co_await volume_.pacer.wait_for_credit();
  const LockMode mode = is_exclusive ? LockMode::kExclusive : LockMode::kProtectedRead;
  co_return std::make_shared<LockedInode>(CO_TRY(co_await inodes_.lock(id, mode)));
}

Task<Result<BufferList>> FileData::read_part(RetainedLock lock, uint64_t offset, size_t size) {
  const std::shared_ptr<Inode> inode = get_locked_inode(lock).inode;
  ++inode->part_read_count;
  const ScopeExit end_read([&] { --inode->part_read_count; });
  co_return co_await read_locked({.inode = inode}, offset, size);
}

Task<Result<>> FileData::write_part(RetainedLock lock, uint64_t offset, ByteSpan data,
                                    WriteOptions options) {
  const LockedInode& locked = get_locked_inode(lock);
  const std::shared_ptr<Inode> inode = locked.inode;
  const uint64_t old_size = inode->get_fields().size;
  if (options.end_check != EndCheck::kNone && offset != old_size) {
    co_return make_error(kErrorNotAtEnd);
  }
  CO_TRY(co_await prepare_data_change(locked));
  std::optional<InPlaceOverwrite> overwrite;
  CO_TRY(co_await stage_write(*inode, offset, data, options, &overwrite));
  if (overwrite) {
    CO_TRY(co_await finish_overwrite(*inode, std::move(*overwrite)));
  }
  std::optional<SizeChange> size_change = get_sizes().record_change(locked, old_size);
  offset = options.is_append ? old_size : offset;
  const bool may_return_early =
      inode->journaled_blocks.contains(offset / kBlockSize) ||
      (options.may_be_deferred &&
       deferred_writes_.try_defer_data(locked, {offset, old_size, /*is_write=*/true}));
  if (may_return_early && !size_change && !cache_.is_over_capacity()) {
    co_return {};
  }
  inode->record_pending_commit();
  lock.reset();  // Its owner can now end it, in case a watcher waits for it.
  CO_TRY(co_await commit_write(*inode));
  if (size_change) {
    co_await get_sizes().publish_change(std::move(*size_change));
  }
  co_return {};
}

}  // namespace rollfs
