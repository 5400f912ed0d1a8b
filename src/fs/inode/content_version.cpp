#include "fs/inode/content_version.h"

#include "base/checksum.h"

namespace rollfs {
namespace {

void append_extent(std::vector<Extent>& runs, const Extent& extent, bool may_join) {
  if (may_join && !runs.empty() && runs.back().is_adjacent_to(extent)) {
    runs.back().length += extent.length;
  } else {
    runs.push_back({extent.key, extent.length, extent.value});
  }
}

uint32_t hash_layout(uint64_t size, const std::vector<Extent>& runs) {
  const uint64_t block_count = divide_rounding_up(size, kBlockSize);
  std::vector<uint64_t> layout{size};
  for (const Extent& run : runs) {
    layout.insert(layout.end(), {run.key, std::min(run.get_end(), block_count), run.value});
  }
  return compute_checksum(std::as_bytes(std::span(layout)));
}

}  // namespace

Task<Result<ContentVersion>> compute_content_version(InodeCache& inodes, InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes.lock(id, LockMode::kProtectedRead));
  const uint64_t block_count = divide_rounding_up(inode->get_fields().size, kBlockSize);
  std::vector<Extent> runs;  // As releases 1.2.1 and 1.3.0 join them.
  std::vector<Extent> joined_runs;
  bool had_checksums = false;
  for (uint64_t block = 0; block < block_count;) {
    const Extents extents = CO_TRY(co_await inode->extents.load_next_extents(block));
    block = extents.empty() ? block_count : extents.back().get_end();
    for (const Extent& extent : extents) {
      if (extent.is_unwritten || extent.key >= block_count) {
        continue;
      }
      append_extent(runs, extent, had_checksums || !extent.checksums.empty());
      append_extent(joined_runs, extent, /*may_join=*/true);
      had_checksums = !extent.checksums.empty();
    }
  }
  const InodeFields& fields = inode->get_fields();
  co_return ContentVersion{hash_layout(fields.size, runs), hash_layout(fields.size, joined_runs),
                           fields.change_time};
}

}  // namespace rollfs
