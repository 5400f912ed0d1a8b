#include "fuse/caller/process_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "base/parse.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/thread_status.h"

namespace rollfs {
namespace {

bool is_path_descriptor(pid_t thread_id, const std::string& descriptor) {
  uint32_t flags = 0;
  find_status_field(read_thread_file(thread_id, "fdinfo/" + descriptor), "flags") >> std::oct >>
      flags;
  return (flags & O_PATH) != 0;
}

bool is_description_shared(pid_t thread_id, const std::string& descriptor, pid_t other_id) {
  const auto to_number = [](const std::string& name) {
    return parse_integer<int>(name).value_or(-1);
  };
  return std::ranges::any_of(list_proc_directory(fmt::format("/proc/{}/fd", other_id)),
                             [&](const std::filesystem::path& link) {
                               return ::syscall(SYS_kcmp, thread_id, other_id, KCMP_FILE,
                                                to_number(descriptor),
                                                to_number(link.filename())) == 0;
                             });
}

}  // namespace

std::optional<ProcessIds> read_process_ids(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  ProcessIds ids;
  if (find_status_field(status, "Tgid") >> ids.process_id &&
      find_status_field(status, "PPid") >> ids.parent_id) {
    return ids;
  }
  return std::nullopt;
}

std::vector<pid_t> list_processes() {
  std::vector<pid_t> process_ids;
  for (const std::filesystem::path& directory : list_proc_directory("/proc")) {
    if (const std::optional<pid_t> id = parse_integer<pid_t>(directory.filename().native())) {
      process_ids.push_back(*id);
    }
  }
  return process_ids;
}

std::vector<pid_t> list_child_processes(pid_t process_id) {
  std::vector<pid_t> child_ids;
  for (const auto& thread : list_proc_directory(fmt::format("/proc/{}/task", process_id))) {
    std::ifstream children(thread / "children");
    child_ids.insert(child_ids.end(), std::istream_iterator<pid_t>(children), {});
  }
  return child_ids;
}

std::optional<int> read_lock_descriptor(uint32_t thread_id) {
  const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
  if (!call || call->number != SYS_fcntl ||
      (call->arguments[1] != F_SETLK && call->arguments[1] != F_SETLKW)) {
    return std::nullopt;
  }
  return static_cast<int>(call->arguments[0]);
}

bool is_call_descriptor_closed(uint32_t thread_id, RecordNumber inode_number) {
  const std::optional<int> descriptor = read_lock_descriptor(thread_id);
  if (!descriptor) {
    return false;
  }
  const std::string description =
      read_thread_file(thread_id, fmt::format("fdinfo/{}", *descriptor));
  RecordNumber actual_number = inode_number;  // Linux 5.14 added the field.
  find_status_field(description, "ino") >> actual_number;
  return description.empty() || actual_number != inode_number;
}

std::optional<std::vector<int>> list_descriptors(pid_t thread_id, dev_t device,
                                                 const std::set<InodeId>& files,
                                                 pid_t exempt_process_id) {
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", thread_id), error), end;
       !error && link != end; link.increment(error)) {
    const CachedStatus status = get_cached_status(link->path());
    const auto is_target = [&](InodeId file) {
      return file.number == status.inode_number &&
             read_fuse_generation(link->path()).value_or(file.generation) == file.generation;
    };
    if (status.device == device && std::ranges::any_of(files, is_target) &&
        !is_path_descriptor(thread_id, link->path().filename()) &&
        !is_description_shared(thread_id, link->path().filename(), exempt_process_id)) {
      descriptors.push_back(parse_integer<int>(link->path().filename().native()).value_or(-1));
    }
  }
  return error ? std::nullopt : std::optional(descriptors);
}

}  // namespace rollfs
