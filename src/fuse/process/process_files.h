// Describes the files that one process has open or mapped, without a request to any filesystem.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "format/file_types.h"

namespace rollfs {

struct CachedStatus {
  dev_t device = 0;
  RecordNumber inode_number = 0;
  uint64_t size = 0;
};

struct FileMapping {
  uint64_t begin_address = 0;
  uint64_t end_address = 0;
  bool is_shared_and_writable = false;
  uint64_t file_offset = 0;
  RecordNumber inode_number = 0;
  std::string path;
};

// Returns zeros on failure.
CachedStatus get_cached_status(const std::filesystem::path& path);

// Returns the mappings of files on `device`. `process_directory` is in /proc.
//
// Waits while the process changes its mappings, which can in turn wait for a page fault on this
// mount. So the event loop must not call it.
std::vector<FileMapping> list_file_mappings(const std::filesystem::path& process_directory,
                                            dev_t device);
// Sends SIGBUS to the process if it has a writable shared mapping of the file. Waits likewise.
void signal_if_mapped(pid_t process_id, dev_t device, RecordNumber inode_number);

}  // namespace rollfs
