// Reads a range in which some sectors may be unreadable.
#pragma once

#include "disk/block_device.h"

namespace rollfs {

// As BlockDevice::read(), but returns zeros for each sector that has a medium error.
Task<Result<Buffer>> read_or_zero_fill(BlockDevice& disk, uint64_t offset, size_t size);

}  // namespace rollfs
