#include "fuse/host/process_scan.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <ranges>

#include "base/parse.h"
#include "fuse/host/file_identity.h"
#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

// Returns 0 if two threads share their descriptor table, and -1 if one has exited.
long compare_descriptor_tables(pid_t first_id, pid_t second_id) {
  return ::syscall(SYS_kcmp, first_id, second_id, KCMP_FILES, 0, 0);
}

// Calls `predicate` with each link of a process to a file, until it returns true.
bool find_file_link(const Path& directory, pid_t process_id,
                    const std::function<bool(const Path&)>& predicate) {
  return predicate(directory / "cwd") || predicate(directory / "exe") ||
         has_descriptor_link(process_id, predicate);
}

// False for a thread that has exited.
bool has_other_executable(const Path& task) {
  std::error_code error;
  return !std::filesystem::equivalent(task / "exe", "/proc/self/exe", error) &&
         (std::filesystem::exists(task / "exe", error) || error);
}

// MountWorker has descriptors of the files in use. After a crash of the daemon, a blocked thread of
// the killed worker can keep them.
bool is_mount_worker(const Path& directory) {
  std::string command;
  return std::getline(std::ifstream(directory / "comm"), command) && command == "rollfs-worker" &&
         std::ranges::none_of(list_proc_directory(directory / "task"), has_other_executable);
}

// False for a link to a working directory or a program, and for a descriptor with O_PATH.
bool is_open_descriptor(const Path& link) {
  uint32_t flags = 0;
  return find_status_field(read_descriptor_status(link), "flags") >> std::oct >> flags &&
         (flags & O_PATH) == 0;
}

bool has_writable_mapping(pid_t process_id, dev_t device, RecordNumber inode_number) {
  return std::ranges::count(
             list_writable_mappings(Path("/proc") / std::to_string(process_id), device),
             inode_number, &FileMapping::inode_number) > 0;
}

// Returns one entry for each link, with neither the process nor its command.
std::vector<ProcessFileUse> scan_links(const Path& directory, pid_t process_id, dev_t device,
                                       const std::set<RecordNumber>& inode_numbers) {
  std::vector<ProcessFileUse> uses;
  find_file_link(directory, process_id, [&](const Path& link) {
    const CachedStatus status = identify_file(link, device);
    if (status.device == device && inode_numbers.contains(status.inode_number)) {
      std::error_code error;
      std::string path = std::filesystem::read_symlink(link, error);
      uses.push_back({.inode_number = status.inode_number,
                      .path = std::move(path),
                      .size = status.size,
                      .link = link});
    }
    return false;
  });
  return uses;
}

std::map<RecordNumber, ProcessFileUse> scan_process(const Path& directory, pid_t process_id,
                                                    dev_t device,
                                                    const std::set<RecordNumber>& inode_numbers) {
  std::map<RecordNumber, ProcessFileUse> uses;
  for (const ProcessFileUse& use : scan_links(directory, process_id, device, inode_numbers)) {
    uses[use.inode_number] = use;
  }
  for (FileMapping& mapping : list_file_mappings(directory, device)) {
    if (inode_numbers.contains(mapping.inode_number)) {
      uses.try_emplace(mapping.inode_number, ProcessFileUse{.path = std::move(mapping.path)});
    }
  }
  if (!uses.empty() && is_mount_worker(directory)) {
    uses.clear();
  }
  return uses;
}

}  // namespace

// Threads can have descriptor tables of their own, and each table is read through one thread that
// outlives that.
bool has_descriptor_link(pid_t process_id, const std::function<bool(const Path&)>& predicate) {
  std::vector<pid_t> scanned_ids;
  for (const Path& task :
       list_proc_directory(Path("/proc") / std::to_string(process_id) / "task")) {
    const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
    if ((thread_id != process_id && compare_descriptor_tables(process_id, thread_id) <= 0) ||
        std::ranges::any_of(std::views::reverse(scanned_ids), [&](pid_t scanned_id) {
          return compare_descriptor_tables(scanned_id, thread_id) == 0;
        })) {
      continue;
    }
    if (std::ranges::any_of(list_proc_directory(task / "fd"), predicate)) {
      return true;
    }
    scanned_ids.push_back(thread_id);
  }
  return false;
}

std::string read_descriptor_status(const Path& link) {
  std::ostringstream status;
  status << std::ifstream(link.parent_path().concat("info") / link.filename()).rdbuf();
  return std::move(status).str();
}

bool can_inspect_all_processes() { return ::geteuid() == 0 && sees_all_processes(); }

bool has_thread_that_blocks_write_backs() {
  // A compiler can inline the first into the others, which sleep nowhere else.
  constexpr std::array kFunctions{"fuse_set_nowrite", "fuse_sync_writes", "fuse_do_setattr"};
  const auto is_blocking_thread = [&](const Path& task) {
    std::string function;
    std::ifstream(task / "wchan") >> function;
    return std::ranges::any_of(kFunctions,
                               [&](const char* name) { return function.starts_with(name); });
  };
  return std::ranges::any_of(list_processes(), [&](pid_t process_id) {
    return std::ranges::any_of(
        list_proc_directory(Path("/proc") / std::to_string(process_id) / "task"),
        is_blocking_thread);
  });
}

bool can_find_blocked_write_backs() {
  return can_inspect_all_processes() && ::access("/proc/self/wchan", F_OK) == 0;
}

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

std::vector<ProcessFileUse> find_descriptor_uses(pid_t process_id, dev_t device,
                                                 const std::set<RecordNumber>& inode_numbers) {
  const Path directory = Path("/proc") / std::to_string(process_id);
  std::vector<ProcessFileUse> uses = scan_links(directory, process_id, device, inode_numbers);
  if (!uses.empty() && is_mount_worker(directory)) {
    uses.clear();
  }
  return uses;
}

// The descriptors come first, because a process can map a file and close it, but not the reverse.
bool has_open_description(pid_t process_id, dev_t device, const std::set<InodeId>& files) {
  const Path directory = Path("/proc") / std::to_string(process_id);
  const auto is_target_link = [&](const Path& link) {
    const CachedStatus status = identify_file(link, device);
    return status.device == device && std::ranges::any_of(files, [&](InodeId file) {
             return file.number == status.inode_number && is_open_descriptor(link) &&
                    read_fuse_generation(link).value_or(file.generation) == file.generation;
           });
  };
  const auto is_target_mapping = [&](const FileMapping& mapping) {
    return std::ranges::count(files, mapping.inode_number, &InodeId::number) > 0;
  };
  return (find_file_link(directory, process_id, is_target_link) ||
          std::ranges::any_of(list_file_mappings(directory, device), is_target_mapping)) &&
         !is_mount_worker(directory);
}

bool may_have_writable_mapping(dev_t device, RecordNumber inode_number, pid_t likely_process_id) {
  const auto has_mapping = [&](pid_t process_id) {
    return has_writable_mapping(process_id, device, inode_number);
  };
  return !can_inspect_all_processes() || has_mapping(likely_process_id) ||
         std::ranges::any_of(list_processes(), has_mapping);
}

bool may_be_mapped_by_any_process(dev_t device, RecordNumber inode_number) {
  return ::geteuid() != 0 ||
         std::ranges::any_of(list_proc_directory("/proc"), [&](const Path& directory) {
           return std::ranges::count(list_file_mappings(directory, device), inode_number,
                                     &FileMapping::inode_number) > 0;
         });
}

}  // namespace rollfs
