#include "fuse/host/covered_paths.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "fuse/host/process_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kUnknownPrefix = "...";

struct Mount {
  int parent_id = 0;
  std::string device;
  std::string root;
  std::string mountpoint;
};

std::string escape_path(std::string_view path) {
  std::string text;
  for (const char character : path) {
    const bool is_escaped = std::string_view(" \t\n\\").find(character) != std::string_view::npos;
    text += is_escaped ? fmt::format("\\{:03o}", int{character}) : std::string(1, character);
  }
  return text;
}

std::string_view get_prefix(std::string_view directory) {
  return directory == "/" ? "" : directory;
}

// The parent of a mount can be outside the root of the process, and so absent from its table.
std::set<std::string> read_mount_table(const Path& table, dev_t device) {
  std::map<int, Mount> mounts;
  std::ifstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    int id = 0;
    Mount mount;
    std::istringstream(line) >> id >> mount.parent_id >> mount.device >> mount.root >>
        mount.mountpoint;
    mounts[id] = std::move(mount);
  }
  const std::string device_text = fmt::format("{}:{}", major(device), minor(device));
  std::set<std::string> paths;
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent != mounts.end() && parent->second.device != device_text) {
      continue;
    }
    // The lines are read at different times, so a rename can make them inconsistent.
    if (parent != mounts.end() && mount.mountpoint.starts_with(parent->second.mountpoint)) {
      paths.insert(std::string(get_prefix(parent->second.root)) +
                   mount.mountpoint.substr(get_prefix(parent->second.mountpoint).size()));
    } else {
      paths.insert(std::string(kUnknownPrefix) + mount.mountpoint);
    }
  }
  return paths;
}

}  // namespace

CoveredPaths CoveredPaths::read(dev_t device) {
  CoveredPaths covered;
  std::set<std::pair<Path, Path>> visited_roots;  // A table omits the mounts outside the root.
  for (const pid_t process_id : list_processes()) {
    const Path directory = Path("/proc") / std::to_string(process_id);
    std::error_code error;
    const std::pair root(std::filesystem::read_symlink(directory / "ns/mnt", error),
                         std::filesystem::read_symlink(directory / "root", error));
    if (visited_roots.insert(root).second) {
      covered.paths_.merge(read_mount_table(directory / "mountinfo", device));
    }
  }
  return covered;
}

bool CoveredPaths::may_contain(std::string_view path) const {
  const std::string text = escape_path(path);
  const std::string_view suffix = std::string_view(text).substr(text.rfind('/'));
  return std::ranges::any_of(paths_, [&](const std::string& covered) {
    return text.starts_with(kUnknownPrefix) || covered.starts_with(kUnknownPrefix)
               ? covered.ends_with(suffix)
               : covered == text;
  });
}

bool CoveredPaths::may_contain_below(std::string_view path) const {
  const std::string prefix = escape_path(path) + '/';
  const std::string component = prefix.substr(prefix.rfind('/', prefix.size() - 2));
  return std::ranges::any_of(paths_, [&](const std::string& covered) {
    return prefix.starts_with(kUnknownPrefix) || covered.starts_with(kUnknownPrefix)
               ? (covered + '/').find(component) != std::string::npos
               : (covered + '/').starts_with(prefix);
  });
}

}  // namespace rollfs
