// The part of FileData that keeps a file on this node while its kernel has writable pages.
#include "base/probe.h"
#include "fs/inode/block_layout.h"
#include "fs/inode/file_data.h"
#include "fs/inode/lost_holes.h"
#include "fs/shared_memory/shared_memory_formats.h"
#include "runtime/continuation.h"

namespace rollfs {

// A mapping would otherwise show the old data after a read has returned the new one.
Task<Result<>> FileData::prepare_data_change(const LockedInode& inode) {
  return and_then(prepare_stores(inode), [this, &file = *inode] {
    return then(volume_.kernel_cache.drop_clean_pages(file.get_id()),
                [this, &file] { return clear_filled_hole_mark(volume_, file); });
  });
}

// The pin has revoked the pages, and a write-back must not wait for another node.
Task<Result<>> FileData::prepare_stores(const LockedInode& inode) {
  TRY(inode->check_writable());
  const InodeId id = inode->get_id();
  return pins_.contains(id) && !shared_pins_.contains(id)
             ? Result<>()
             : open_files_.get_pages().revoke_remote_pages(inode);
}

Task<Result<>> FileData::pin_file(InodeId id) {
  if (!pins_.contains(id) || shared_pins_.contains(id)) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
    if (inode->deferral.has_intent) {
      CO_TRY(co_await volume_.log.wait_for_capacity());
    }
    inode->protect_data();
    CO_TRY(co_await clear_filled_hole_mark(volume_, *inode));
    CO_TRY(co_await open_files_.get_pages().revoke_remote_pages(inode));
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
  const auto pin = pins_.extract(id);
  shared_pins_.erase(id);
  if (const std::shared_ptr<Inode> inode = inodes_.find(id.number);
      inode && inode->own_write_intent) {
    tasks_.spawn_inline(then(clear_write_intent(inode), [](const Result<>&) { return Task<>(); }));
  }
}

Task<Result<bool>> FileData::needs_hole_mark(InodeId id, uint64_t offset, uint64_t size) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
  const uint64_t begin = offset / kBlockSize;
  const uint64_t end =
      divide_rounding_up(std::min(offset + size, inode->get_fields().size), kBlockSize);
  if (begin >= end) {
    co_return false;
  }
  CO_TRY(co_await inode->extents.load(begin, end));
  const InodeFields& fields = inode->get_fields();
  if (inspect_blocks(inode->extents, begin, end).written_count == end - begin &&
      (end <= fields.hole_begin || fields.hole_end <= begin)) {
    co_return false;
  }
  const Result<BufferList> header = co_await read_blocks(*inode, 0, 1);
  co_return !header || !is_recoverable_file_header(header->front().get_span());
}

Task<Result<>> FileData::record_write_intent(InodeId id, uint32_t mount_tag, uint64_t offset,
                                             uint64_t size) {
  const std::shared_ptr<Inode> inode = inodes_.find(id.number);
  // SharedMemoryRecovery handles the failure of an owner.
  if (!inode || inode->get_fields().is_sealed ||
      inode->get_fields().owners != SharedMemoryOwners{}) {
    co_return {};
  }
  std::optional<MappingIntent>& intent = inode->own_write_intent;
  const auto needs_table_entry = [&] {
    const InodeFields& fields = inode->get_fields();
    return fields.link_count > 0 && !intent->table_position;
  };
  const bool adds_hole_mark = volume_.has_feature(kMappedHolesFeature) &&
                              !(intent && intent->has_mapped_holes) &&
                              CO_TRY(co_await needs_hole_mark(id, offset, size));
  if (!intent || adds_hole_mark || needs_table_entry()) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    if (!pins_.contains(id) || shared_pins_.contains(id) || inodes_.find(id.number) != inode) {
      co_return {};
    }
    bool has_changed = !intent;
    intent = intent.value_or(MappingIntent{.mount_tag = mount_tag});
    has_changed |= adds_hole_mark && !std::exchange(intent->has_mapped_holes, true);
    if (needs_table_entry()) {
      intent->table_position = table_.insert_write_intent(id);
      has_changed |= intent->table_position.has_value();
    }
    if (has_changed) {
      inode->modify_unversioned_fields();
      intent->mark = volume_.log.get_commit_mark();
    }
  }
  // Only a link can publish an orphan, and its commit includes the intent.
  if (inode->get_fields().link_count > 0 && !volume_.log.is_durable(intent->mark)) {
    count_probe("fs.write_intent_committed");
    CO_TRY(co_await volume_.log.commit());
  }
  co_return {};
}

Task<Result<>> FileData::clear_write_intent(const std::shared_ptr<Inode>& inode) {
  if (!inode->own_write_intent) {
    return Result<>();
  }
  return and_then(volume_.log.wait_for_capacity(), [this, inode] {
    if (pins_.contains(inode->get_id()) || !inode->own_write_intent) {
      return Result<>();
    }
    if (const auto position = std::exchange(inode->own_write_intent, {})->table_position) {
      table_.erase_write_intent(*position);
    }
    if (inodes_.find(inode->get_id().number) == inode) {  // Else it has been freed.
      inode->modify_unversioned_fields();
    }
    return Result<>();
  });
}

void FileData::handle_conflict(LockName name, LockMode /*requested_mode*/) {
  if (const auto pin = pins_.lower_bound({name.number, 0});
      pin != pins_.end() && pin->first.number == name.number) {
    volume_.kernel_cache.recall_file(pin->first);
  }
}

Task<Result<bool>> FileData::reserve_range(InodeId id, uint64_t offset, uint64_t size) {
  // Most ranges have no hole, and their faults need not exclude each other.
  for (const LockMode mode : {LockMode::kProtectedRead, LockMode::kExclusive}) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, mode));
    const uint64_t begin = offset / kBlockSize;
    const uint64_t end =
        divide_rounding_up(std::min(offset + size, inode->get_fields().size), kBlockSize);
    if (begin >= end) {
      co_return false;
    }
    if (mode == LockMode::kExclusive) {
      CO_TRY(co_await reserve_blocks(*inode, begin, end));
      if (!pins_.contains(id)) {
        release_blocks(*inode, begin, end);
      }
    } else if (!inode->get_fields().has_unfinished_hole() &&
               !volume_.superblock.has_shared_blocks) {
      CO_TRY(co_await inode->extents.load(begin, end));
      if (inspect_blocks(inode->extents, begin, end).hole_count == 0 &&
          list_retained_blocks(*inode, begin, end).hole_count == 0) {
        co_return false;
      }
    }
  }
  co_return true;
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
