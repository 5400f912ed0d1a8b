// A copy of the mount for the workers, whose calls would make umount(2) of the original fail.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"

namespace rollfs {

using MountpointFinder = std::optional<std::filesystem::path> (*)(dev_t device_number);

// Opens the root of the copy for reading. Returns an invalid descriptor without CAP_SYS_ADMIN. The
// copy keeps the filesystem mounted, so it ends when it is idle or the mount table changes. Sends
// requests to the mount, so the event loop must not call it.
FileDescriptor open_detached_root(dev_t device_number, MountpointFinder find_mountpoint);

}  // namespace rollfs
