// The settings of the kernel that override the reply to FUSE_INIT.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace rollfs {

// Fails with EINVAL if a setting in `directory` would split writes or abort the connection. The
// kernel reads them once, at the mount.
Result<> check_kernel_limits(const std::filesystem::path& directory = "/proc/sys/fs/fuse");

}  // namespace rollfs
