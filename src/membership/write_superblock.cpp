#include "membership/write_superblock.h"

namespace rollfs {

Task<Result<>> write_superblock(BlockDevice& disk, Superblock superblock) {
  const Buffer block = Buffer::copy_from(encode_superblock(superblock));
  if (const std::optional<uint64_t> offset = superblock.get_backup_offset()) {
    CO_TRY(co_await disk.write(*offset, {block}, Durability::kDurable));
  }
  co_return co_await disk.write(0, {block}, Durability::kDurable);
}

}  // namespace rollfs
