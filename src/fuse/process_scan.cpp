#include "fuse/process_scan.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "base/parse.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

// Returns zeros on failure.
struct statx get_cached_status(const Path& path) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_SIZE, &status);
  return status;
}

// A process can exit at any time, which ends the listing.
std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// A thread can have a descriptor table of its own. kcmp(2) returns 0 if it has not.
std::vector<Path> list_file_links(const Path& directory, pid_t process_id) {
  std::vector<Path> links = {directory / "cwd", directory / "exe"};
  for (const Path& task : list_directory(directory / "task")) {
    const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
    if (thread_id == process_id ||
        ::syscall(SYS_kcmp, process_id, thread_id, KCMP_FILES, 0, 0) > 0) {
      std::ranges::move(list_directory(task / "fd"), std::back_inserter(links));
    }
  }
  return links;
}

std::map<RecordNumber, FileUse> scan_process(const Path& directory, pid_t process_id, dev_t device,
                                             const std::set<RecordNumber>& inode_numbers) {
  std::map<RecordNumber, FileUse> uses;
  for (const Path& link : list_file_links(directory, process_id)) {
    const struct statx status = get_cached_status(link);
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == device &&
        inode_numbers.contains(status.stx_ino)) {
      std::error_code error;
      uses[status.stx_ino] = {.path = std::filesystem::read_symlink(link, error),
                              .size = status.stx_size};
    }
  }
  // Each line is: addresses, permissions, offset, device, inode, path.
  const std::string device_field = fmt::format(" {:02x}:{:02x} ", major(device), minor(device));
  std::ifstream mappings(directory / "maps");
  for (std::string line; std::getline(mappings, line);) {
    const size_t index = line.find(device_field);
    if (index == std::string::npos || index > line.find('/')) {
      continue;
    }
    std::istringstream fields(line.substr(index + device_field.size()));
    RecordNumber number = 0;
    std::string path;
    if (std::getline(fields >> number >> std::ws, path) && inode_numbers.contains(number)) {
      uses.try_emplace(number, FileUse{.path = path});
    }
  }
  return uses;
}

}  // namespace

std::vector<FileUse> find_file_uses(dev_t device, const std::set<RecordNumber>& inode_numbers) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::vector<FileUse> uses;
  for (const Path& directory : list_directory("/proc")) {
    const std::optional<pid_t> process_id = parse_integer<pid_t>(directory.filename().native());
    if (!process_id) {
      continue;
    }
    for (auto& [number, use] : scan_process(directory, *process_id, device, inode_numbers)) {
      use.inode_number = number;
      use.process_id = *process_id;
      std::getline(std::ifstream(directory / "comm"), use.command);
      if (use.path.ends_with(kDeletedSuffix)) {
        use.path.resize(use.path.size() - kDeletedSuffix.size());
      }
      uses.push_back(std::move(use));
    }
  }
  return uses;
}

}  // namespace rollfs
