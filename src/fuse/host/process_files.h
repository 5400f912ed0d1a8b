// Describes the files that one process has open or mapped.
#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/file_types.h"

namespace rollfs {

struct CachedStatus {
  dev_t device = 0;
  RecordNumber inode_number = 0;
  uint64_t size = 0;
  uint32_t block_size = 0;
  bool is_regular_file = false;
};

struct FileMapping {
  uint64_t begin_address = 0;
  uint64_t end_address = 0;
  bool is_shared = false;
  bool is_shared_and_writable = false;
  uint64_t file_offset = 0;
  RecordNumber inode_number = 0;
  std::string path;
};

// The shared mappings through which a process can have stored.
enum class MappingKind : uint8_t {
  kDirect,  // Writable now, and not through an overlay. `maps` alone shows these.
  // Through an overlay, or read-only with a file that was opened for writing. If there is a
  // candidate, the inspection waits for the address space.
  kIndirect,
};
inline constexpr std::array kMappingKinds = {MappingKind::kDirect, MappingKind::kIndirect};

// A `struct file_handle` as fuse_encode_fh() fills it.
struct FuseFileHandle {
  uint32_t size = 3 * sizeof(uint32_t);
  int32_t type = 0x81;  // FILEID_INO64_GEN
  uint32_t inode_high = 0;
  uint32_t inode_low = 0;
  uint32_t generation = 0;
};

// A process can exit at any time, which ends the listing.
std::vector<std::filesystem::path> list_proc_directory(const std::filesystem::path& directory);

struct ProcessMaps {
  pid_t thread_id = 0;  // The main thread, or another one once that has exited.
  std::string text;     // Its file `maps`.
};
// Waits like list_file_mappings().
ProcessMaps read_process_maps(pid_t process_id);

// Returns nothing if the thread sees no mount of `device`.
std::optional<std::string> read_filesystem_type(pid_t thread_id, dev_t device);

// Follows the link `path` to a file of a FUSE mount. Returns nothing on failure.
std::optional<uint32_t> read_fuse_generation(const std::filesystem::path& path);
// Sends no request to any filesystem. Returns zeros on failure.
CachedStatus get_cached_status(const std::filesystem::path& path);

// Returns the mappings of files on `device`, and the shared ones through an overlay on it (see
// identify_file()). `process_directory` is that of a process or a thread in /proc.
//
// Waits while the process changes its mappings, which can in turn wait for a page fault on this
// mount. So the event loop must not call it.
std::vector<FileMapping> list_file_mappings(const std::filesystem::path& process_directory,
                                            dev_t device);
// The same for the shared and writable ones. Waits for no read-only mapping of an overlay.
std::vector<FileMapping> list_writable_mappings(const std::filesystem::path& process_directory,
                                                dev_t device);
// Returns those of `inode_numbers` of which the process has a mapping of `kind`, and none for this
// process. Waits likewise. `process_id` is in the PID namespace of /proc.
std::set<RecordNumber> find_storable_files(pid_t process_id, dev_t device,
                                           const std::set<RecordNumber>& inode_numbers,
                                           MappingKind kind);
// The same, but also terminates the process unless the result is empty.
std::set<RecordNumber> signal_storing_process(pid_t process_id, dev_t device,
                                              const std::set<RecordNumber>& inode_numbers,
                                              MappingKind kind);
// The same for one file and each kind.
void signal_if_mapped(pid_t process_id, dev_t device, RecordNumber inode_number);

}  // namespace rollfs
