// Creation of an empty filesystem.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"
#include "runtime/environment.h"

namespace rollfs {

// Returns the layout, identifier and keys of a new volume. Fails if the device is too small.
Result<Superblock> plan_volume(uint64_t volume_size, uint32_t sector_size, bool has_format_2,
                               Random& random);

// Durably writes the logs, slot headers, allocation groups and root directory. Writes neither the
// view record nor the superblock, which the caller writes last.
Task<Result<>> write_empty_filesystem(Environment environment, BlockDevice& disk,
                                      const Superblock& superblock, uint32_t root_user_id,
                                      uint32_t root_group_id);

}  // namespace rollfs
