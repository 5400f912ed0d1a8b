// The reaction to kErrorRestored.
#pragma once

#include "runtime/environment.h"
#include "wal/restore_detection.h"

namespace rollfs {

// The caches of all members contradict the disk, and they may have written from them. Marks the
// volume so that no node joins before a repair, and fences all members. Always returns an error.
Task<Result<>> stop_restored_volume(Environment environment, BlockDevice& disk,
                                    Superblock superblock);

}  // namespace rollfs
