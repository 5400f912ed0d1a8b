// Finds the processes that use given files, by reading /proc.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/file_types.h"

namespace rollfs {

struct ProcessFileUse {
  RecordNumber inode_number = 0;
  pid_t process_id = 0;
  std::string command;
  std::string path;              // As the process sees it, without the suffix " (deleted)".
  std::optional<uint64_t> size;  // As the kernel last saw it. Unknown for a mapping.
  std::string link;              // The link to the file in /proc. Empty for a mapping.
};

// Calls `predicate` with the link in /proc of each descriptor of each thread of the process, until
// it returns true. /proc/PID/fd alone is empty once the main thread has exited.
bool has_descriptor_link(pid_t process_id,
                         const std::function<bool(const std::filesystem::path&)>& predicate);
// Returns the file in `fdinfo` that belongs to such a link, or an empty string.
std::string read_descriptor_status(const std::filesystem::path& link);

// If this is false, a scan cannot prove that no process uses a file.
bool can_inspect_all_processes();

// True if a thread sleeps in fuse_set_nowrite(), for any file. The kernel then sends no write-back
// of that file until the earlier ones are answered. The event loop must not call it.
bool has_thread_that_blocks_write_backs();
// False if that function can miss such a thread.
bool can_find_blocked_write_backs();

// Returns one entry for each process and each of `inode_numbers` on `device` that it has open, has
// mapped, or uses as its working directory. Omits the processes that the caller may not trace,
// and those that remain when `should_stop` returns true.
//
// Waits like identify_file(), and while a process changes its mappings, which can in
// turn wait for a page fault on this mount. So the event loop must not call it.
std::vector<ProcessFileUse> find_file_uses(dev_t device,
                                           const std::set<RecordNumber>& inode_numbers,
                                           const std::function<bool()>& should_stop = nullptr);

// The same for the descriptors of one process, with an entry for each. Sets neither `process_id`
// nor `command`. Waits for no address space.
std::vector<ProcessFileUse> find_descriptor_uses(pid_t process_id, dev_t device,
                                                 const std::set<RecordNumber>& inode_numbers);

// True if the process has a descriptor without O_PATH or a mapping of one of `files`. Waits
// likewise.
bool has_open_description(pid_t process_id, dev_t device, const std::set<InodeId>& files);

// False if no process has any mapping of the file, which only root can know. Waits likewise.
bool may_be_mapped_by_any_process(dev_t device, RecordNumber inode_number);
// The same for a shared and writable mapping. Inspects `likely_process_id` first.
bool may_have_writable_mapping(dev_t device, RecordNumber inode_number, pid_t likely_process_id);

}  // namespace rollfs
