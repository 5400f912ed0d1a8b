#include "node/mount_table.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <sstream>

#include "base/file_descriptor.h"

namespace rollfs {

// realpath(3) would call into the mount. Opening with O_PATH only crosses into it.
Result<std::string> resolve_mountpoint(const std::filesystem::path& mountpoint) {
  // A final "." would make the kernel check the search permission of the mount's root.
  std::filesystem::path path = mountpoint;
  while (path.has_parent_path() && path.has_relative_path() &&
         (path.filename() == "." || path.filename().empty())) {
    path = path.parent_path();
  }
  const FileDescriptor directory(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_valid()) {
    return make_system_error("cannot open mountpoint {}", mountpoint.string());
  }
  // /proc/self would show another descriptor table if this thread has unshared its own.
  std::error_code error;
  const auto resolved =
      std::filesystem::read_symlink(fmt::format("/proc/thread-self/fd/{}", directory.get()), error);
  if (error) {
    return make_error(error.value(), "cannot resolve mountpoint {}: {}", mountpoint.string(),
                      error.message());
  }
  return resolved.string();
}

Result<std::vector<MountEntry>> list_rollfs_mounts() {
  const std::unique_ptr<FILE, decltype(&::endmntent)> table(::setmntent("/proc/self/mounts", "re"),
                                                            &::endmntent);
  if (!table) {
    return make_system_error("cannot open /proc/self/mounts");
  }
  constexpr std::string_view kOwnerOption = "user_id=";
  std::vector<MountEntry> mounts;
  mntent entry{};
  std::array<char, 8 * size_t{PATH_MAX}> buffer{};
  while (::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    const char* owner = ::hasmntopt(&entry, "user_id");
    if (std::string_view(entry.mnt_type) == kFilesystemType && owner != nullptr) {
      mounts.push_back({entry.mnt_dir,
                        static_cast<uid_t>(std::strtoul(owner + kOwnerOption.size(), nullptr, 10)),
                        entry.mnt_fsname});
    }
  }
  return mounts;
}

std::set<dev_t> list_rollfs_devices() {
  const std::string type_field = fmt::format(" - {} ", kFilesystemType);
  std::set<dev_t> devices;
  std::ifstream lines("/proc/self/mountinfo");
  for (std::string line; std::getline(lines, line);) {
    unsigned mount_id = 0;  // That of the parent follows it.
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char colon = 0;
    if (line.find(type_field) != std::string::npos &&
        std::istringstream(line) >> mount_id >> mount_id >> major_number >> colon >> minor_number) {
      devices.insert(makedev(major_number, minor_number));
    }
  }
  return devices;
}

std::vector<std::filesystem::path> list_mountpoints_of(const std::filesystem::path& path) {
  return list_mountpoints(get_device_number(path));
}

std::vector<std::filesystem::path> list_mountpoints(dev_t device_number) {
  std::vector<std::filesystem::path> mountpoints;
  for (const MountEntry& mount : list_rollfs_mounts().value_or(std::vector<MountEntry>())) {
    if (device_number != 0 && get_device_number(mount.mountpoint) == device_number) {
      mountpoints.push_back(mount.mountpoint);
    }
  }
  return mountpoints;
}

dev_t get_device_number(const std::filesystem::path& path) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace rollfs
