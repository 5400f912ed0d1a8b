#include "fuse/caller/process_scan.h"

#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/parse.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/process_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

// A thread can have a descriptor table of its own. kcmp(2) returns 0 if it has not.
std::vector<Path> list_file_links(const Path& directory, pid_t process_id) {
  std::vector<Path> links = {directory / "cwd", directory / "exe"};
  for (const Path& task : list_proc_directory(directory / "task")) {
    const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
    if (thread_id == process_id ||
        ::syscall(SYS_kcmp, process_id, thread_id, KCMP_FILES, 0, 0) > 0) {
      std::ranges::move(list_proc_directory(task / "fd"), std::back_inserter(links));
    }
  }
  return links;
}

std::map<RecordNumber, ProcessFileUse> scan_process(const Path& directory, pid_t process_id,
                                                    dev_t device,
                                                    const std::set<RecordNumber>& inode_numbers) {
  std::map<RecordNumber, ProcessFileUse> uses;
  for (const Path& link : list_file_links(directory, process_id)) {
    const CachedStatus status = get_cached_status(link);
    if (status.device == device && inode_numbers.contains(status.inode_number)) {
      std::error_code error;
      std::string path = std::filesystem::read_symlink(link, error);
      // A descriptor of PageSplicer refers to the root of a detached mount.
      if (process_id != ::getpid() || (path != "/" && path != "/ (deleted)")) {
        uses[status.inode_number] = {.path = std::move(path), .size = status.size, .link = link};
      }
    }
  }
  for (FileMapping& mapping : list_file_mappings(directory, device)) {
    if (inode_numbers.contains(mapping.inode_number)) {
      uses.try_emplace(mapping.inode_number, ProcessFileUse{.path = std::move(mapping.path)});
    }
  }
  return uses;
}

}  // namespace

std::vector<ProcessFileUse> find_file_uses(dev_t device,
                                           const std::set<RecordNumber>& inode_numbers,
                                           const std::function<bool()>& should_stop) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::vector<ProcessFileUse> uses;
  for (const pid_t process_id : list_processes()) {
    if (should_stop && should_stop()) {
      break;
    }
    const Path directory = Path("/proc") / std::to_string(process_id);
    for (auto& [number, use] : scan_process(directory, process_id, device, inode_numbers)) {
      use.inode_number = number;
      use.process_id = process_id;
      std::getline(std::ifstream(directory / "comm"), use.command);
      if (use.path.ends_with(kDeletedSuffix)) {
        use.path.resize(use.path.size() - kDeletedSuffix.size());
      }
      uses.push_back(std::move(use));
    }
  }
  return uses;
}

bool may_be_mapped_by_any_process(dev_t device, RecordNumber inode_number) {
  return ::geteuid() != 0 ||
         std::ranges::any_of(list_proc_directory("/proc"), [&](const Path& directory) {
           return std::ranges::count(list_file_mappings(directory, device), inode_number,
                                     &FileMapping::inode_number) > 0;
         });
}

}  // namespace rollfs
