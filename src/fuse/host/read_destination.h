// Finds the shared mappings that a blocked read fills, by reading /proc.
#pragma once

#include <optional>

#include "fuse/host/file_transfers.h"

namespace rollfs {

enum class Certainty : uint8_t {
  kCertain,
  kUnknownSubmission,  // The thread may be running io_uring, and the process has this mapping.
  kUnknownCall,        // The same for any other thread.
};

// A part of the data of a READ, and the bytes of the mapped file that it replaces.
struct ReadDestination {
  uint64_t data_offset = 0;
  uint64_t size = 0;
  RecordNumber inode_number = 0;
  uint64_t file_offset = 0;
  Certainty certainty = Certainty::kCertain;
};

// Returns the parts of the first `data_size` bytes of `read` that go to writable shared mappings of
// files on the same mount. Returns nothing if the mappings of the thread are not visible.
//
// Blocks like list_file_mappings().
std::optional<std::vector<ReadDestination>> find_read_destinations(const BlockedTransfer& read,
                                                                   uint64_t data_size);

}  // namespace rollfs
