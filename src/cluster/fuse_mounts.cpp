#include "cluster/fuse_mounts.h"

#include <sys/mount.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <fstream>
#include <sstream>

#include "cluster/process.h"
#include "cluster/text_file.h"

namespace rollfs {
namespace {

std::string unescape_mountpoint(std::string text) {
  boost::replace_all(text, "\\040", " ");
  boost::replace_all(text, "\\011", "\t");
  boost::replace_all(text, "\\012", "\n");
  boost::replace_all(text, "\\134", "\\");
  return text;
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

Result<> remove_fuse_mount(const std::filesystem::path& mountpoint, uint32_t connection,
                           const std::filesystem::path& log_path) {
  if (::geteuid() != 0) {
    if (run_process({"fusermount3", "-uq", mountpoint}, log_path)) {
      return {};
    }
    std::ofstream(fmt::format("/sys/fs/fuse/connections/{}/abort", connection)) << "1";
    return run_process({"fusermount3", "-uz", mountpoint}, log_path);
  }
  // MNT_FORCE aborts the connection of this mount. EINVAL means that its supervisor has already
  // unmounted it.
  if (::umount2(mountpoint.c_str(), UMOUNT_NOFOLLOW) == 0 ||
      ::umount2(mountpoint.c_str(), UMOUNT_NOFOLLOW | MNT_FORCE | MNT_DETACH) == 0 ||
      errno == EINVAL) {
    return {};
  }
  return make_system_error("cannot unmount {}", mountpoint.string());
}

}  // namespace rollfs
