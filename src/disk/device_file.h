// The device node of a kernel block device. The functions that open it or change it may block.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace rollfs {

// Opens `path` for direct reads. Fails with ENOTBLK unless it is a block device.
Result<FileDescriptor> open_device_for_reading(const std::string& path);

// Opens the device of `descriptor` for direct writes, with an exclusive claim: the host lock. The
// kernel holds the claim until the last descriptor is closed and the last command issued through
// one has completed, even if the process was killed. Fails with EBUSY while another claim exists.
Result<FileDescriptor> claim_device(int descriptor);

Result<dev_t> get_device_number(int descriptor);
Result<uint64_t> get_device_size(int descriptor);
Result<uint32_t> get_logical_sector_size(int descriptor);

// Does nothing if the device does not support discards.
Result<> discard_device_range(int descriptor, uint64_t offset, uint64_t size);

}  // namespace rollfs
