// Finds the shared mappings that a blocked read() fills, by reading /proc.
#pragma once

#include <sys/types.h>

#include <vector>

#include "format/file_types.h"

namespace rollfs {

// One request of a call of read(), pread(), readv(), preadv() or preadv2().
struct BlockedRead {
  pid_t thread_id = 0;
  dev_t device_number = 0;
  RecordNumber inode_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// A part of the data of a BlockedRead, and the bytes of the mapped file that it replaces.
struct ReadDestination {
  uint64_t data_offset = 0;
  uint64_t size = 0;
  RecordNumber inode_number = 0;
  uint64_t file_offset = 0;
};

// Returns the parts of `read` that go to writable shared mappings of files on the same mount.
// Returns none if the thread is in another system call, or if the caller may not trace it.
//
// Blocks like list_file_mappings().
std::vector<ReadDestination> find_read_destinations(const BlockedRead& read);

}  // namespace rollfs
