// The choice between the superblock and its backup.
#pragma once

#include "format/superblock.h"
#include "fsck/repair.h"

namespace rollfs {

// Read-only. Returns the backup if the superblock is damaged or predates a growth of the volume.
// Fails if neither copy is usable, or if both are intact and contradict each other.
Task<Result<Superblock>> recover_superblock(BlockDevice& disk, RepairReport& report);

// Returns the backup of `primary`, or `primary` if its layout has none.
Task<Result<Superblock>> read_backup_superblock(BlockDevice& disk, const Superblock& primary);

}  // namespace rollfs
