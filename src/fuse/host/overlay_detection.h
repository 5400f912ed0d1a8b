// Excludes the mappings that cannot reach this mount through an overlay, without a wait for their
// address space or a request to any filesystem.
#pragma once

#include <sys/types.h>

#include "fuse/host/process_files.h"

namespace rollfs {

// `device` is that of a mapping of the thread. An overlay that has been detached is in no mount
// table, so an unknown device can be one.
bool may_be_overlay(pid_t thread_id, dev_t device);
// True if the cache shows that identify_file() would reject the file of `mapping`, on `device`.
bool is_foreign_file(pid_t thread_id, const FileMapping& mapping, dev_t device);

}  // namespace rollfs
