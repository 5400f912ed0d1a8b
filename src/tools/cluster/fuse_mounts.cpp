#include "tools/cluster/fuse_mounts.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <fstream>
#include <sstream>

#include "base/file_descriptor.h"
#include "tools/cluster/process.h"
#include "tools/cluster/text_file.h"

namespace rollfs {
namespace {

std::string unescape_mountpoint(std::string text) {
  boost::replace_all(text, "\\040", " ");
  boost::replace_all(text, "\\011", "\t");
  boost::replace_all(text, "\\012", "\n");
  boost::replace_all(text, "\\134", "\\");
  return text;
}

Result<> unmount_path(const std::filesystem::path& mountpoint, bool is_lazy,
                      const std::filesystem::path& log_path) {
  if (::geteuid() != 0) {
    return run_process({"fusermount3", is_lazy ? "-uz" : "-u", mountpoint}, log_path);
  }
  // EINVAL means that the supervisor of the mount has already unmounted it.
  if (::umount2(mountpoint.c_str(), UMOUNT_NOFOLLOW | (is_lazy ? MNT_DETACH : 0)) != 0 &&
      errno != EINVAL) {
    return make_system_error("cannot unmount {}", mountpoint.string());
  }
  return {};
}

}  // namespace

Result<FuseMountTable> read_fuse_mount_table() {
  const std::string text = TRY(read_text_file("/proc/self/mountinfo"));
  std::istringstream lines(text);
  FuseMountTable table;
  // Each line is: ID PARENT MAJOR:MINOR ROOT MOUNTPOINT OPTIONS... - TYPE SOURCE OPTIONS
  for (std::string line; std::getline(lines, line);) {
    if (!boost::contains(line, " - fuse ") && !boost::contains(line, " - fuse.")) {
      continue;
    }
    std::istringstream fields(line);
    uint32_t ignored_number = 0;
    char separator = 0;
    uint32_t minor = 0;
    std::string root;
    std::string mountpoint;
    fields >> ignored_number >> ignored_number >> ignored_number >> separator >> minor >> root >>
        mountpoint;
    table[unescape_mountpoint(mountpoint)] = minor;
  }
  return table;
}

void abort_fuse_connection(const std::filesystem::path& mountpoint, uint32_t connection) {
  if (::geteuid() != 0) {
    std::ofstream(fmt::format("/sys/fs/fuse/connections/{}/abort", connection)) << "1";
    return;
  }
  // MNT_FORCE aborts the connection, and then fails with EBUSY because of this descriptor.
  const FileDescriptor reference(::open(mountpoint.c_str(), O_PATH | O_CLOEXEC));
  ::umount2(mountpoint.c_str(), UMOUNT_NOFOLLOW | MNT_FORCE);
}

Result<> remove_fuse_mount(const std::filesystem::path& mountpoint, uint32_t connection,
                           const std::filesystem::path& log_path) {
  if (unmount_path(mountpoint, /*is_lazy=*/false, log_path)) {
    return {};
  }
  abort_fuse_connection(mountpoint, connection);
  return unmount_path(mountpoint, /*is_lazy=*/true, log_path);
}

}  // namespace rollfs
