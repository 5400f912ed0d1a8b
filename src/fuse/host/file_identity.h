// Finds the file of this mount behind a link in /proc, also through overlayfs.
#pragma once

#include "base/units.h"
#include "fuse/host/process_files.h"
#include "fuse/protocol/request.h"

namespace rollfs {

// The least st_blksize of a file of the mount.
inline constexpr uint32_t kMinReportedBlockSize = 64 * kKiB;

// As get_cached_status(), but with `device` and the inode number there for a file of an overlay
// that is stored on this daemon's mount. The overlay shows numbers of its own, so this sends a
// GETXATTR through it, and the event loop must not call it.
CachedStatus identify_file(const std::filesystem::path& link, dev_t device);

// `request` is a GETXATTR of `inode_number` on `device`. Answers and returns true if it is that
// one.
bool try_answer_identity_request(FuseChannel channel, const Request& request, dev_t device,
                                 RecordNumber inode_number);

}  // namespace rollfs
