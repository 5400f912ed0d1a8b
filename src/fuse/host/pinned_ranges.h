// Finds in /proc the pages of shared mappings that a read from another filesystem can have pinned.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "format/file_types.h"
#include "fuse/protocol/channel.h"

namespace rollfs {

// Parts of mapped files, by inode number.
using PinnedRanges = std::multimap<RecordNumber, FileRange>;

enum class ProcessUse : uint8_t { kExited, kHarmless, kDirectReader };

// These block like list_file_mappings().

// Returns the ranges on `device` for which a pin cannot be excluded, or nothing if that holds for
// all of them. It errs toward a pin, which only costs memory.
std::optional<PinnedRanges> scan_pinned_ranges(dev_t device);

// kDirectReader if the process has the means for a read that pins its mapping of `inode_number`.
// That fails an fsync, so it also requires a possible source. `first_counter` is an earlier result
// of read_storage_counter().
ProcessUse classify_process(pid_t process_id, uint64_t first_counter, dev_t device,
                            RecordNumber inode_number);

// Returns the number of bytes that the process has requested from storage.
uint64_t read_storage_counter(pid_t process_id);

}  // namespace rollfs
