// Mounts a filesystem again that has outlived its unmount in another mount namespace.
#pragma once

#include "base/file_descriptor.h"
#include "fuse/protocol/kernel_mount.h"

namespace rollfs {

// Returns a pidfd of the supervisor whose filesystem is mounted again, or nothing if no daemon
// serves the mountpoint. Fails with EBUSY if that daemon has another disk, or differs from
// `option_list` in more than `rollfs tune` can change.
Result<std::optional<FileDescriptor>> reuse_running_mount(const KernelMountOptions& options,
                                                          const std::string& option_list);

// Returns when the process with the pidfd `supervisor` has exited, and passes it the termination
// signals meanwhile.
void follow_supervisor(const FileDescriptor& supervisor);

}  // namespace rollfs
