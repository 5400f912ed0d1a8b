#include "membership/read_superblock.h"

namespace rollfs {

Task<Result<Superblock>> read_superblock(BlockDevice& disk) {
  if (disk.get_size() < kSuperblockSize) {
    co_return make_error(EMEDIUMTYPE, "not a rollfs volume: the disk has only {} bytes",
                         disk.get_size());
  }
  const Buffer bytes = CO_TRY(co_await disk.read(0, kSuperblockSize));
  const Superblock superblock = CO_TRY(decode_superblock(bytes.get_span()));
  if (superblock.volume_size > disk.get_size() ||
      superblock.sector_size != disk.get_sector_size()) {
    co_return make_error(
        EINVAL, "the volume has {} bytes in sectors of {}, but the disk has {} in sectors of {}",
        superblock.volume_size, superblock.sector_size, disk.get_size(), disk.get_sector_size());
  }
  co_return superblock;
}

}  // namespace rollfs
