// The part of FileData that keeps a file on this node while its kernel has writable pages.
#include "fs/inode/block_layout.h"
#include "fs/inode/file_data.h"
#include "fs/shared_memory/shared_memory_formats.h"

namespace rollfs {

Task<Result<>> FileData::pin_file(InodeId id) {
  if (!pins_.contains(id) || shared_pins_.contains(id)) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
    pins_.try_emplace(id, inode.guard);
    shared_pins_.erase(id);
  }
  co_return {};
}

Task<Result<>> FileData::pin_size(InodeId id) {
  if (!pins_.contains(id)) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
    if (pins_.try_emplace(id, inode.guard).second) {
      shared_pins_.insert(id);
    }
  }
  co_return {};
}

void FileData::unpin_file(InodeId id) {
  release_range(id, 0, kMaxFileSize);
  pins_.erase(id);
  shared_pins_.erase(id);
}

void FileData::handle_conflict(LockName name, LockMode /*requested_mode*/) {
  if (const auto pin = pins_.lower_bound({name.number, 0});
      pin != pins_.end() && pin->first.number == name.number) {
    volume_.kernel_cache.recall_file(pin->first);
  }
}

Task<Result<>> FileData::reserve_range(InodeId id, uint64_t offset, uint64_t size) {
  // Most ranges have no hole, and their faults need not exclude each other.
  for (const LockMode mode : {LockMode::kProtectedRead, LockMode::kExclusive}) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, mode));
    const uint64_t begin = offset / kBlockSize;
    const uint64_t end =
        divide_rounding_up(std::min(offset + size, inode->get_fields().size), kBlockSize);
    if (begin >= end) {
      break;
    }
    if (mode == LockMode::kExclusive) {
      CO_TRY(co_await reserve_blocks(*inode, begin, end));
      if (!pins_.contains(id)) {
        release_blocks(*inode, begin, end);
      }
    } else if (!inode->get_fields().has_unfinished_hole() &&
               !volume_.superblock.has_shared_blocks) {
      CO_TRY(co_await inode->extents.load(begin, end));
      if (inspect_blocks(inode->extents, begin, end).hole_count == 0) {
        break;
      }
    }
  }
  co_return {};
}

void FileData::release_range(InodeId id, uint64_t offset, uint64_t size) {
  if (const std::shared_ptr<Inode> inode = inodes_.find(id.number); inode && pins_.contains(id)) {
    release_blocks(*inode, offset / kBlockSize, divide_rounding_up(offset + size, kBlockSize));
  }
}

// LMDB locks its mutex without a system call, so only the stores show which node holds it.
Task<Result<std::optional<SharedMemoryOwners>>> FileData::find_mutex_owners(Inode& inode,
                                                                            ByteSpan header) {
  const std::optional<LmdbThreads> threads = find_lmdb_threads(header);
  if (!threads) {
    co_return std::nullopt;
  }
  const BufferList old_blocks = CO_TRY(co_await read_blocks(inode, 0, 1));
  const std::optional<LmdbThreads> old_threads = find_lmdb_threads(old_blocks.front().get_span());
  SharedMemoryOwners owners = inode.get_fields().owners;
  if (!old_threads || old_threads->writer_id != threads->writer_id) {
    owners.writer = volume_.get_node_id();
  }
  if (!old_threads || old_threads->reader_id != threads->reader_id) {
    owners.reader_tag = threads->reader_id == 0 ? 0 : make_member_tag(volume_.get_node_id());
  }
  co_return owners;
}

}  // namespace rollfs
