#include "fs/inode/content_version.h"

#include "base/checksum.h"

namespace rollfs {

Task<Result<ContentVersion>> compute_content_version(InodeCache& inodes, InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes.lock(id, LockMode::kProtectedRead));
  const uint64_t block_count = divide_rounding_up(inode->get_fields().size, kBlockSize);
  // Checksums divide the extents among more leaves, so adding them must not change the result.
  std::vector<Extent> runs;
  bool had_checksums = false;
  for (uint64_t block = 0; block < block_count;) {
    const Extents extents = CO_TRY(co_await inode->extents.load_next_extents(block));
    block = extents.empty() ? block_count : extents.back().get_end();
    for (const Extent& extent : extents) {
      if (extent.is_unwritten || extent.key >= block_count) {
        continue;
      }
      if ((had_checksums || !extent.checksums.empty()) && !runs.empty() &&
          runs.back().is_adjacent_to(extent)) {
        runs.back().length += extent.length;
      } else {
        runs.push_back({extent.key, extent.length, extent.value});
      }
      had_checksums = !extent.checksums.empty();
    }
  }
  std::vector<uint64_t> layout{inode->get_fields().size};
  for (const Extent& run : runs) {
    layout.insert(layout.end(), {run.key, std::min(run.get_end(), block_count), run.value});
  }
  co_return ContentVersion{compute_checksum(std::as_bytes(std::span(layout))),
                           inode->get_fields().modification_time};
}

}  // namespace rollfs
