// Erases what an earlier growth left beyond the end of a volume that was restored from a copy.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Zeroes the bitmaps and records that have this volume's identifier in the groups of `layout` from
// `first_group` on, which must be outside the volume. It keeps the group headers, by which a
// repetition after an interruption finds the same groups.
Task<Result<>> erase_stale_metadata(EventLoop& loop, BlockDevice& disk, const Superblock& layout,
                                    GroupIndex first_group);

}  // namespace rollfs
