// The first read of every program that opens a volume.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"

namespace rollfs {

// Fails as decode_superblock() does, or with EINVAL if `disk` is smaller than the volume or has
// another sector size.
Task<Result<Superblock>> read_superblock_copy(BlockDevice& disk, uint64_t offset);

struct IntactSuperblock {
  Superblock superblock;
  std::optional<Error> primary_damage;  // If set, `superblock` is the backup.
};

// Returns the generations of the copy at offset 0 and of the backup, with 0 for a damaged one.
Task<Result<std::array<uint64_t, 2>>> read_superblock_generations(BlockDevice& disk,
                                                                  const Superblock& layout);

// Reads the copy at offset 0 or, if that is damaged or a late write has replaced it, the backup.
Task<Result<IntactSuperblock>> read_intact_superblock(BlockDevice& disk);

// The same, but also fails, with kErrorCorrupt, if the volume is under repair.
Task<Result<Superblock>> read_superblock(BlockDevice& disk);

}  // namespace rollfs
