// Disk reads of blocks, which verify them against the checksums in their pointers.
#pragma once

#include "format/directory.h"
#include "fs/volume.h"

namespace rollfs {

// Each fails with kErrorCorrupt after a medium error, or if a second read does not match either.

// `extent` is written, and is at most BlockDevice::kMaxTransferSize long.
Task<Result<Buffer>> read_extent_blocks(const Volume& volume, Extent extent);
Task<Result<Metadata>> read_metadata_block(const Volume& volume, BlockPointer pointer);
// Also fails so unless `bucket` belongs to `directory`.
Task<Result<std::vector<BucketEntry>>> read_bucket_entries(const Volume& volume,
                                                           RecordNumber directory,
                                                           BucketRecord bucket);

}  // namespace rollfs
