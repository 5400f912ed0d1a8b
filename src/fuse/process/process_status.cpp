#include "fuse/process/process_status.h"

#include <fmt/format.h>

#include <fstream>

#include "fuse/process/process_files.h"

namespace rollfs {

std::optional<ProcessIds> read_process_ids(pid_t thread_id) {
  // Unlike `stat`, `status` does not wait for an execve(), whose close of a descriptor sends FLUSH.
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  ProcessIds ids;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:")) {
      ids.process_id = std::stoi(line.substr(line.find(':') + 1));
    } else if (line.starts_with("PPid:")) {
      ids.parent_id = std::stoi(line.substr(line.find(':') + 1));
      return ids;
    }
  }
  return std::nullopt;
}

std::optional<bool> has_open_file(pid_t thread_id, dev_t device,
                                  const std::set<RecordNumber>& inode_numbers) {
  std::error_code error;
  for (std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", thread_id), error), end;
       !error && link != end; link.increment(error)) {
    const CachedStatus status = get_cached_status(link->path());
    if (status.device == device && inode_numbers.contains(status.inode_number)) {
      return true;
    }
  }
  return error ? std::nullopt : std::optional(false);
}

}  // namespace rollfs
