// The first read of every program that opens a volume.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"

namespace rollfs {

// Fails as decode_superblock() does, and with EINVAL if the volume does not fit the disk.
Task<Result<Superblock>> read_superblock(BlockDevice& disk);

}  // namespace rollfs
