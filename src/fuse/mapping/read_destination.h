// Finds the shared mappings that a blocked read fills, by reading /proc.
#pragma once

#include "fuse/process/file_transfers.h"

namespace rollfs {

// A part of the data of a READ, and the bytes of the mapped file that it replaces.
struct ReadDestination {
  uint64_t data_offset = 0;
  uint64_t size = 0;
  RecordNumber inode_number = 0;
  uint64_t file_offset = 0;
  bool is_certain = true;  // If false, the data may go elsewhere.
};

// Returns the parts of the first `data_size` bytes of `read` that go to writable shared mappings of
// files on the same mount. Returns none if this process may not trace the thread.
//
// Blocks like list_file_mappings().
std::vector<ReadDestination> find_read_destinations(const BlockedTransfer& read,
                                                    uint64_t data_size);

}  // namespace rollfs
