// Writes that do not rely on the acknowledgement of the disk.
#pragma once

#include "disk/block_device.h"

namespace rollfs {

// Fails with kErrorCorrupt if the disk has other bytes than `data` at `offset`.
Task<Result<>> verify_stored_data(BlockDevice& disk, uint64_t offset, Buffer data);

// Writes durably and reads the data back, up to three times. Fails with EIO if the disk still has
// other bytes. Succeeds if it only cannot read them, since its readers then get an error too.
// Nothing else may write to the range meanwhile.
Task<Result<>> write_and_verify(BlockDevice& disk, uint64_t offset, Buffer data);

}  // namespace rollfs
