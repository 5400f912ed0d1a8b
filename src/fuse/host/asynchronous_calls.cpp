#include "fuse/host/asynchronous_calls.h"

#include <fmt/format.h>
#include <linux/io_uring.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "fuse/host/process_files.h"
#include "fuse/host/process_memory.h"
#include "fuse/host/process_scan.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

constexpr std::string_view kRingPath = "anon_inode:[io_uring]";
constexpr uint64_t kMaxQueueSize = 4 * kMiB;  // 32,768 entries of 128 bytes.
constexpr uint64_t kCurrentPosition = UINT64_MAX;
constexpr int kFixedVectorWriteOpcode = 61;  // IORING_OP_WRITEV_FIXED, which older headers lack.

// The kernel omits the field while the ring is locked.
bool may_have_registered_files(const std::filesystem::path& link) {
  constexpr int kMaxAttemptCount = 20;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const std::string status = read_descriptor_status(link);
    if (uint32_t count = 0; status.empty() || find_status_field(status, "UserFiles") >> count) {
      return count > 0;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

// Returns the inode numbers of the rings in `maps`.
std::set<RecordNumber> list_mapped_rings(const std::string& maps) {
  std::set<RecordNumber> numbers;
  std::istringstream lines(maps);
  for (std::string line; std::getline(lines, line);) {
    std::string field;
    if (RecordNumber number = 0; line.ends_with(kRingPath) && std::istringstream(line) >> field >>
                                                                  field >> field >> field >>
                                                                  number) {
      numbers.insert(number);
    }
  }
  return numbers;
}

bool has_ring_worker(pid_t process_id) {
  return std::ranges::any_of(list_proc_directory(fmt::format("/proc/{}/task", process_id)),
                             [](const std::filesystem::path& task) {
                               return is_io_uring_worker(std::stoi(task.filename()));
                             });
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

// A registered ring needs no descriptor, and one with IORING_SETUP_NO_MMAP no mapping.
AsynchronousUse find_asynchronous_use(pid_t process_id) {
  const std::string maps = read_process_maps(process_id).text;
  std::set<RecordNumber> rings_without_descriptor = list_mapped_rings(maps);
  bool has_ring_descriptor = false;
  const auto is_ring_with_files = [&](const std::filesystem::path& link) {
    if (std::error_code error; std::filesystem::read_symlink(link, error) != kRingPath) {
      return false;
    }
    has_ring_descriptor = true;
    rings_without_descriptor.erase(get_cached_status(link).inode_number);
    return may_have_registered_files(link);
  };
  if (has_descriptor_link(process_id, is_ring_with_files) || !rings_without_descriptor.empty()) {
    return AsynchronousUse::kHiddenFiles;
  }
  return has_ring_descriptor || maps.find(" /[aio]") != std::string::npos ||
                 has_ring_worker(process_id)
             ? AsynchronousUse::kDescriptors
             : AsynchronousUse::kNone;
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
