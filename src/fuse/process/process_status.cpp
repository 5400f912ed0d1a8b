#include "fuse/process/process_status.h"

#include <fmt/format.h>

#include "fuse/process/process_files.h"
#include "fuse/process/thread_status.h"

namespace rollfs {

std::optional<ProcessIds> read_process_ids(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  ProcessIds ids;
  if (find_status_field(status, "Tgid") >> ids.process_id &&
      find_status_field(status, "PPid") >> ids.parent_id) {
    return ids;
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
