// Disk reads of blocks, which verify them against the checksums in their pointers.
#pragma once

#include "format/directory.h"
#include "fs/volume.h"

namespace rollfs {

// The guard keeps the blocks from being freed. There is none if a writer is waiting.
LockGuard try_lock_blocks(const Volume& volume, InodeId id);

// Each fails with kErrorCorrupt after a medium error, or if a second read does not match either.

// `extent` is written, and is at most BlockDevice::kMaxTransferSize long.
Task<Result<Buffer>> read_extent_blocks(const Volume& volume, Extent extent);
// As above, but waits for the DiskPacer until `is_urgent` returns true.
Task<Result<Buffer>> read_file_extent(const Volume& volume, Extent extent,
                                      std::function<bool()> is_urgent);
Task<Result<Metadata>> read_metadata_block(const Volume& volume, BlockPointer pointer);
// Also fails so unless `bucket` belongs to `directory`.
Task<Result<std::vector<BucketEntry>>> read_bucket_entries(const Volume& volume,
                                                           RecordNumber directory,
                                                           BucketRecord bucket);

}  // namespace rollfs
