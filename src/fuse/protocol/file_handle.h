// The value by which the kernel names one open file description of an inode.
#pragma once

#include <bit>
#include <cstdint>

namespace rollfs {

struct FileHandle {
  uint32_t loss_count = 0;          // KernelInode::loss_count at the open().
  uint32_t serial_number : 31 = 0;  // Distinguishes the descriptions of the inode.
  uint32_t reports_closes : 1 = 0;  // Always 1, as in the handles that a kernel already has.
};

inline uint64_t encode_file_handle(FileHandle handle) { return std::bit_cast<uint64_t>(handle); }
inline FileHandle decode_file_handle(uint64_t value) { return std::bit_cast<FileHandle>(value); }

}  // namespace rollfs
