#include "membership/read_superblock.h"

namespace rollfs {

Task<Result<Superblock>> read_superblock_copy(BlockDevice& disk, uint64_t offset) {
  if (disk.get_size() < offset + kSuperblockSize) {
    co_return make_error(EMEDIUMTYPE, "not a rollfs volume: the disk has only {} bytes",
                         disk.get_size());
  }
  const Buffer bytes = CO_TRY(co_await disk.read(offset, kSuperblockSize));
  const Superblock superblock = CO_TRY(decode_superblock(bytes.get_span()));
  if (superblock.volume_size > disk.get_size() ||
      superblock.sector_size != disk.get_sector_size()) {
    co_return make_error(
        EINVAL, "the volume has {} bytes in sectors of {}, but the disk has {} in sectors of {}",
        superblock.volume_size, superblock.sector_size, disk.get_size(), disk.get_sector_size());
  }
  co_return superblock;
}

Task<Result<Superblock>> read_superblock(BlockDevice& disk) {
  const Superblock superblock = CO_TRY(co_await read_superblock_copy(disk, 0));
  if (superblock.is_under_repair) {
    co_return make_error(kErrorCorrupt,
                         "the repair of volume {:x} has not finished; wait for it, or run "
                         "`rollfs fsck --repair` again",
                         superblock.volume_id);
  }
  co_return superblock;
}

}  // namespace rollfs
