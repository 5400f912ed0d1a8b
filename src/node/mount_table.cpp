#include "node/mount_table.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstdlib>
#include <memory>

namespace rollfs {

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
      mounts.push_back({entry.mnt_dir, static_cast<uid_t>(std::strtoul(owner + kOwnerOption.size(),
                                                                       nullptr, 10))});
    }
  }
  return mounts;
}

dev_t get_device_number(const std::filesystem::path& path) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace rollfs
