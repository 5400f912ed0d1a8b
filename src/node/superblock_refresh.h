// The superblock of a volume that the node has read before.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"

namespace rollfs {

// Fails with ESTALE unless `stored` belongs to the volume `expected_id`.
Result<> check_volume_id(const Superblock& stored, VolumeId expected_id);

// Adopts the groups and features that have changed since `superblock` was read. Fails as
// read_superblock() does, or with ESTALE if the disk holds another volume.
Task<Result<>> refresh_superblock(BlockDevice& disk, Superblock& superblock);

}  // namespace rollfs
