// The part of FileData that writes the scattered dirty pages of a mapping in one transaction.
#include "base/probe.h"
#include "fs/inode/file_data.h"
#include "fs/inode/hole_reservation.h"
#include "fs/operations/xattr_operations.h"

namespace rollfs {
namespace {

// The extent nodes that one run can make dirty or add.
constexpr uint64_t kNodeCountPerRun = 8;

// Each page frees a block, which can take an entry of the slot table. The log has room for a sector
// per page of one write. Beyond that, the whole table must fit.
bool fits_log_entry(size_t page_count, const SlotTable& table, const Superblock& superblock) {
  const uint64_t sector_count =
      table.get_header().initialized_sector_count +
      divide_rounding_up(page_count, get_entries_per_slot_sector(superblock));
  return page_count * kBlockSize <= Filesystem::kMaxTransferSize ||
         sector_count * superblock.sector_size <= get_log_ring_size(superblock) / 3;
}

}  // namespace

Task<Result<bool>> FileData::try_write_stores(InodeId id, std::span<const PageRun> runs) {
  LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  CO_TRY(co_await prepare_stores(inode));
  const bool may_share_unwritten_blocks =
      volume_.superblock.has_shared_blocks && volume_.superblock.has_unwritten_extents;
  if (is_private(*inode) || space_.is_probably_full() || may_share_unwritten_blocks) {
    co_return false;
  }
  CO_TRY(co_await finish_truncation(*inode));
  CO_TRY(co_await write_back(*inode));
  std::map<uint64_t, Buffer> pages;  // In whole blocks, by their first block.
  uint64_t block_count = runs.size() * kNodeCountPerRun;
  const uint64_t file_size = inode->get_fields().size;
  for (const PageRun& run : runs) {
    uint64_t offset = run.offset;
    for (auto page = run.pages.begin(); page != run.pages.end() && offset < file_size; ++page) {
      const ByteSpan data = page->get_span().first(std::min(page->size(), file_size - offset));
      const uint64_t begin = offset / kBlockSize;
      const uint64_t end = divide_rounding_up(offset + data.size(), kBlockSize);
      Buffer blocks = CO_TRY(co_await extend_to_blocks(*inode, offset, data));
      pages.emplace(begin, std::move(blocks));
      CO_TRY(co_await inode->extents.load(begin - std::min<uint64_t>(begin, 1), end));
      block_count += end - begin;
      offset += data.size();
    }
  }
  if (pages.empty()) {
    co_return true;
  }
  std::optional<SharedMemoryOwners> owners;
  if (pages.contains(0)) {
    owners = CO_TRY(co_await find_mutex_owners(*inode, pages.at(0).get_span()));
  }
  if (!inode->xattrs.is_empty()) {
    CO_TRY(co_await remove_capabilities(*inode, space_));
  }
  {
    Result<Reservation> reservation = co_await space_.reserve(block_count, SpacePriority::kGrowth);
    if (!reservation) {
      co_return reservation.error().code == ENOSPC ? Result<bool>(false)
                                                   : Failure(reservation.error());
    }
    // write() checks the quotas for such a page.
    const auto has_unreserved_hole = [&](const auto& page) {
      const BlockLayout layout = inspect_blocks(inode->extents, page.first,
                                                page.first + (page.second.size() / kBlockSize));
      return layout.hole_count >
             (inode->hole_reservation ? inode->hole_reservation->count_reserved(layout) : 0);
    };
    if (!fits_log_entry(pages.size(), table_, volume_.superblock) ||
        (std::ranges::any_of(pages, has_unreserved_hole) &&
         !quotas_.try_reserve(make_block_charge(*inode, block_count)))) {
      co_return false;
    }
    count_probe("fs.scattered_stores_written");
    for (auto& [begin, blocks] : pages) {
      release_blocks(*inode, begin, begin + (blocks.size() / kBlockSize));
      stage_blocks(*inode, begin, std::move(blocks), *reservation, {.replaces_unwritten = true});
    }
    record_write(*inode, file_size, {});
    if (owners) {
      inode->modify_fields().owners = *owners;
    }
  }
  inode->record_pending_commit();
  inode.guard = {};
  CO_TRY(co_await commit_write(*inode));
  co_return true;
}

}  // namespace rollfs
