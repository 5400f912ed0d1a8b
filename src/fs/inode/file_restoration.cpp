// The part of FileData that writes the blocks which an earlier incarnation has left in the
// ScratchJournal.
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/inode/file_data.h"
#include "fs/operations/xattr_operations.h"

namespace rollfs {

// The reservations of dirty blocks end with the incarnation, and other writers would take them.
Task<> FileData::write_back_during_shortages() {
  while (true) {
    co_await space_.get_recall_queue().wait();
    if (cache_.get_dirty_block_count() == 0) {
      continue;
    }
    std::vector<InodeId> ids;
    for (const std::shared_ptr<Inode>& inode : inodes_.list_inodes_with_unwritten_data()) {
      ids.push_back(inode->get_id());
    }
    for (const InodeId id : ids) {
      if (cache_.get_dirty_block_count() > 0) {
        std::ignore = co_await synchronize(id);  // The next recall repeats it.
      }
    }
  }
}

// Every other change of such a block is preceded by write_back(), so the disk has no newer data,
// and an interrupted call can be repeated.
Task<Result<>> FileData::restore_cached_data(InodeId id) {
  if (journal_.find_inherited_file(id) == nullptr) {
    co_return {};
  }
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  const ScratchJournal::FileBlocks* const blocks = journal_.find_inherited_file(id);
  if (blocks == nullptr) {
    co_return {};
  }
  space_.get_grace_period().add_data_restorations(1);
  const ScopeExit finish([this] { space_.get_grace_period().add_data_restorations(-1); });
  CO_TRY(co_await finish_truncation(*inode));
  const ScratchJournal::WrittenFields written = journal_.get_latest_fields(*blocks);
  const bool is_last_change = written.time > inode->get_fields().change_time;
  if (is_last_change) {
    CO_TRY(co_await remove_capabilities(*inode, space_));
  }
  CO_TRY(co_await volume_.log.wait_for_capacity());
  InodeFields& fields = inode->modify_fields();
  fields.size = std::max(fields.size, written.size);
  if (is_last_change) {
    fields.modification_time = fields.change_time = written.time;
    fields.mode &= written.mode | ~uint32_t{S_ISUID | S_ISGID};
  }
  for (auto next = blocks->begin(); next != blocks->end();) {
    const uint64_t first_block = next->first;
    Buffer run = journal_.copy_run(*blocks, first_block, Filesystem::kMaxTransferSize / kBlockSize);
    next = blocks->lower_bound(first_block + (run.size() / kBlockSize));
    for (size_t offset = 0; offset < run.size(); offset += kBlockSize) {
      count_probe("fs.cached_block_restored");
    }
    CO_TRY(co_await put_blocks(*inode, first_block, std::move(run), SpacePriority::kGrowth));
    cache_.evict_excess();
  }
  CO_TRY(co_await volume_.log.commit());
  cache_.evict_excess();
  count_probe("fs.cached_data_restored");
  journal_.erase_inherited_file(id);
  co_return {};
}

}  // namespace rollfs
