// The update of both copies of the superblock.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"

namespace rollfs {

// Writes the backup first, so that it is never the older copy. Durable on return.
Task<Result<>> write_superblock(BlockDevice& disk, Superblock superblock);

}  // namespace rollfs
