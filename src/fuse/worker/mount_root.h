// Opens the root of a mount without a lock of the cluster, whose holder can be waiting for a file
// that is pinned until the caller has finished.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "fuse/names/inode_table.h"
#include "fuse/protocol/request.h"

namespace rollfs {

// The result serves only to name the mount. The event loop must not call it.
FileDescriptor open_mount_root(const std::filesystem::path& mountpoint);
// Answers `request` and returns true if open_mount_root() has caused it.
bool try_answer_root_request(const Request& request, FuseChannel channel, InodeTable& table);

}  // namespace rollfs
