// Recovers redirected metadata after the loss of the view that listed it.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"

namespace rollfs {

// Writes home each sector in spare space that is newer than its intact home. Returns their number.
Task<Result<size_t>> restore_redirected_sectors(BlockDevice& disk, const Superblock& superblock);

}  // namespace rollfs
