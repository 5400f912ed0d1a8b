#include "fs/inode/content_version.h"

#include "base/checksum.h"

namespace rollfs {

Task<Result<ContentVersion>> compute_content_version(InodeCache& inodes, InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes.lock(id, LockMode::kProtectedRead));
  const uint64_t block_count = divide_rounding_up(inode->get_fields().size, kBlockSize);
  CO_TRY(co_await inode->extents.load(0, block_count));
  std::vector<uint64_t> layout{inode->get_fields().size};
  for (const Extent& extent : inode->extents.find(0, block_count)) {
    if (!extent.is_unwritten) {
      layout.insert(layout.end(),
                    {extent.key, std::min(extent.get_end(), block_count), extent.value});
    }
  }
  co_return ContentVersion{compute_checksum(std::as_bytes(std::span(layout))),
                           inode->get_fields().modification_time};
}

}  // namespace rollfs
