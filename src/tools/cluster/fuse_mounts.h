// Listing and removal of FUSE mounts, without calls into a filesystem that may hang.
#pragma once

#include <filesystem>
#include <map>

#include "base/result.h"

namespace rollfs {

// The FUSE connection number of each mountpoint.
using FuseMountTable = std::map<std::filesystem::path, uint32_t>;
Result<FuseMountTable> read_fuse_mount_table();

// Fails the pending and future calls on the mount, which stays in place. For an unprivileged caller
// this has no effect unless fusectl is mounted.
void abort_fuse_connection(const std::filesystem::path& mountpoint, uint32_t connection);

// Unmounts `mountpoint`. If it is busy, aborts `connection` and detaches it. An unprivileged caller
// runs fusermount3, whose output goes to `log_path`.
Result<> remove_fuse_mount(const std::filesystem::path& mountpoint, uint32_t connection,
                           const std::filesystem::path& log_path);

}  // namespace rollfs
