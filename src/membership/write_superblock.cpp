#include "membership/write_superblock.h"

#include "membership/read_superblock.h"

namespace rollfs {

Task<Result<>> write_superblock(BlockDevice& disk, Superblock superblock) {
  uint64_t generation = 0;
  if (superblock.has_format_2) {
    const auto generations = CO_TRY(co_await read_superblock_generations(disk, superblock));
    generation = std::ranges::max(generations) + 1;
  }
  const Buffer block = Buffer::copy_from(encode_superblock(superblock, generation));
  if (const std::optional<uint64_t> offset = superblock.get_backup_offset()) {
    CO_TRY(co_await disk.write(*offset, {block}, Durability::kDurable));
  }
  co_return co_await disk.write(0, {block}, Durability::kDurable);
}

}  // namespace rollfs
