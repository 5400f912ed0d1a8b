// Disk reads of blocks, which verify them against the checksums in their pointers.
#pragma once

#include "format/extent_node.h"
#include "fs/volume.h"

namespace rollfs {

// Both fail with kErrorCorrupt if a second read does not match either.

// `extent` is written, and is at most BlockDevice::kMaxTransferSize long.
Task<Result<Buffer>> read_extent_blocks(const Volume& volume, Extent extent);
Task<Result<Metadata>> read_metadata_block(const Volume& volume, BlockPointer pointer);

}  // namespace rollfs
