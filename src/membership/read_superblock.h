// The first read of every program that opens a volume.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"

namespace rollfs {

// Fails as decode_superblock() does, or with EINVAL if `disk` is smaller than the volume or has
// another sector size.
Task<Result<Superblock>> read_superblock_copy(BlockDevice& disk, uint64_t offset);

// Reads the copy at offset 0. Also fails, with kErrorCorrupt, if the volume is under repair.
Task<Result<Superblock>> read_superblock(BlockDevice& disk);

}  // namespace rollfs
