// The rollfs entries of the kernel's mount table.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace rollfs {

inline constexpr const char* kFilesystemType = "fuse.rollfs";

struct MountEntry {
  std::filesystem::path mountpoint;
  uid_t owner = 0;  // The user who mounted it.
  std::string disk_location;
};

// Returns the absolute path without symbolic links, as the mount table has it. Sends no request to
// a FUSE filesystem at `mountpoint`.
Result<std::string> resolve_mountpoint(const std::filesystem::path& mountpoint);

// Lists the rollfs mounts of this mount namespace. Sends no request to any of them.
Result<std::vector<MountEntry>> list_rollfs_mounts();
// Returns their device numbers, or none on failure. Resolves no path, so it cannot block.
std::set<dev_t> list_rollfs_devices();

// Returns the mountpoints of the rollfs filesystem that contains `path`, bind mounts included.
std::vector<std::filesystem::path> list_mountpoints_of(const std::filesystem::path& path);
std::vector<std::filesystem::path> list_mountpoints(dev_t device_number);

// Returns 0 on failure. Sends no request to a FUSE filesystem at `path`.
dev_t get_device_number(const std::filesystem::path& path);

}  // namespace rollfs
