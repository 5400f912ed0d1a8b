#include "daemon/upgrade/installed_binary.h"

#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

namespace rollfs {
namespace {

constexpr const char* kRunningBinary = "/proc/self/exe";
constexpr std::string_view kDeletedSuffix = " (deleted)";
constexpr int kMaxSymlinkDepth = 8;

// Checks each component of the absolute `path`, and the targets of its symbolic links.
Result<> check_path_ownership(const std::filesystem::path& path, int symlink_depth) {
  if (symlink_depth > kMaxSymlinkDepth) {
    return make_error(ELOOP, "{} is behind over {} symbolic links", path.string(),
                      kMaxSymlinkDepth);
  }
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    struct stat status{};
    if (::lstat(prefix.c_str(), &status) != 0) {
      return make_system_error("cannot read the attributes of {}", prefix.string());
    }
    if (status.st_uid != 0 && status.st_uid != ::geteuid()) {
      return make_error(EACCES, "{} belongs to user {}, who is neither root nor the daemon's user",
                        prefix.string(), status.st_uid);
    }
    const bool is_sticky_directory = S_ISDIR(status.st_mode) && (status.st_mode & S_ISVTX) != 0;
    if (std::error_code error; S_ISLNK(status.st_mode)) {
      TRY(check_path_ownership(prefix.parent_path() / std::filesystem::read_symlink(prefix, error),
                               symlink_depth + 1));
    } else if ((status.st_mode & (S_IWGRP | S_IWOTH)) != 0 && !is_sticky_directory) {
      return make_error(EACCES, "{} has mode {:o}, so other users can write to it", prefix.string(),
                        status.st_mode & ALLPERMS);
    }
  }
  return {};
}

}  // namespace

// The argument of execve() keeps symbolic links, and does not follow a rename of the old file. It
// is useless if it is relative, or if it is the link in /proc that a supervisor has executed.
std::filesystem::path get_start_path() {
  const std::string_view argument = std::bit_cast<const char*>(::getauxval(AT_EXECFN));
  if (argument.starts_with('/') && !argument.starts_with("/proc/")) {
    return argument;
  }
  std::error_code error;
  std::string path = std::filesystem::read_symlink(kRunningBinary, error);
  if (path.ends_with(kDeletedSuffix)) {
    path.resize(path.size() - kDeletedSuffix.size());
  }
  return path;
}

Result<InstalledBinary> find_installed_binary(const std::filesystem::path& path) {
  TRY(check_path_ownership(path, /*symlink_depth=*/0));
  std::error_code error;
  return InstalledBinary{path, std::filesystem::equivalent(path, kRunningBinary, error)};
}

}  // namespace rollfs
