#include "fuse/host/asynchronous_calls.h"

#include <fmt/format.h>
#include <linux/io_uring.h>

#include <algorithm>
#include <sstream>

#include "fuse/host/process_files.h"
#include "fuse/host/process_memory.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

constexpr std::string_view kRingPath = "anon_inode:[io_uring]";
constexpr uint64_t kMaxQueueSize = 4 * kMiB;  // 32,768 entries of 128 bytes.
constexpr uint64_t kCurrentPosition = UINT64_MAX;
constexpr int kFixedVectorWriteOpcode = 61;  // IORING_OP_WRITEV_FIXED, which older headers lack.

// The kernel omits the counters while the ring is locked.
bool has_unfinished_entry(const std::string& description) {
  uint32_t submission_count = 0;
  uint32_t completion_count = 0;
  return !(find_status_field(description, "SqHead") >> submission_count) ||
         !(find_status_field(description, "CqTail") >> completion_count) ||
         submission_count != completion_count;
}

// `line` is one of /proc/PID/maps: addresses, permissions, offset, device, inode, path.
std::vector<io_uring_sqe> read_submission_queue(pid_t thread_id, const std::string& line) {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t offset = 0;
  char separator = 0;
  std::string permissions;
  if (line.ends_with(kRingPath)) {
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> offset;
  }
  if (offset != IORING_OFF_SQES) {
    return {};
  }
  return read_array<io_uring_sqe>(thread_id, begin,
                                  std::min(end - begin, kMaxQueueSize) / sizeof(io_uring_sqe));
}

}  // namespace

bool may_have_asynchronous_call(pid_t process_id) {
  const auto is_busy_ring = [&](const std::filesystem::path& link) {
    std::error_code error;
    return std::filesystem::read_symlink(link, error) == kRingPath &&
           has_unfinished_entry(read_thread_file(process_id, "fdinfo/" + link.filename().native()));
  };
  return read_thread_file(process_id, "maps").find(" /[aio]") != std::string::npos ||
         std::ranges::any_of(list_proc_directory(fmt::format("/proc/{}/fd", process_id)),
                             is_busy_ring);
}

bool has_ring_write(pid_t thread_id, uint64_t offset, uint32_t flags) {
  const auto is_match = [&](const io_uring_sqe& entry) {
    return (entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV ||
            entry.opcode == IORING_OP_WRITE_FIXED || entry.opcode == kFixedVectorWriteOpcode) &&
           (static_cast<uint32_t>(entry.rw_flags) & flags) != 0 &&
           (entry.off == offset || entry.off == kCurrentPosition);
  };
  std::istringstream lines(read_thread_file(thread_id, "maps"));
  for (std::string line; std::getline(lines, line);) {
    if (std::ranges::any_of(read_submission_queue(thread_id, line), is_match)) {
      return true;
    }
  }
  return false;
}

}  // namespace rollfs
