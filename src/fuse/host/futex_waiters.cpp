#include "fuse/host/futex_waiters.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "base/parse.h"
#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

// The headers of Linux 5.14 lack these.
constexpr int64_t kFutexWaitVectorCall = 449;
constexpr int64_t kFutexWaitCall = 455;
constexpr uint64_t kMaxVectorLength = 128;

// A `struct futex_waitv`.
struct AwaitedWord {
  uint64_t expected_value = 0;
  uint64_t address = 0;
  uint32_t flags = 0;
  uint32_t reserved = 0;
};

std::vector<AwaitedWord> list_awaited_words(pid_t thread_id) {
  const BlockedSystemCall call =
      try_read_blocked_system_call(thread_id).value_or(BlockedSystemCall{-1});
  const auto& arguments = call.arguments;
  if (call.number == kFutexWaitVectorCall) {
    std::vector<AwaitedWord> words(std::min(arguments[1], kMaxVectorLength));
    const iovec local{words.data(), std::span(words).size_bytes()};
    const iovec remote{std::bit_cast<void*>(arguments[0]), local.iov_len};
    ::process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
    return words;
  }
  if (call.number == kFutexWaitCall) {
    return {{arguments[1], arguments[0], static_cast<uint32_t>(arguments[3])}};
  }
  // A wait with a timeout continues as restart_syscall(), with the same arguments.
  const auto operation = static_cast<uint32_t>(arguments[1]) & ~uint32_t{FUTEX_CLOCK_REALTIME};
  if ((call.number == SYS_futex || call.number == SYS_restart_syscall) &&
      (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET)) {
    return {{arguments[2], arguments[0]}};
  }
  return {};
}

// Only the other threads show the mappings of a process whose main thread has exited.
std::vector<FileMapping> list_shared_mappings(pid_t process_id, dev_t device) {
  std::filesystem::path directory = fmt::format("/proc/{}", process_id);
  if (std::error_code error; std::filesystem::read_symlink(directory / "exe", error).empty()) {
    const std::vector<std::filesystem::path> tasks = list_proc_directory(directory / "task");
    directory = tasks.empty() ? directory : tasks.back();
  }
  std::vector<FileMapping> mappings = list_file_mappings(directory, device);
  std::erase_if(mappings, [](const FileMapping& mapping) { return !mapping.is_shared; });
  return mappings;
}

}  // namespace

std::vector<pid_t> find_sharing_processes(dev_t device) {
  std::vector<pid_t> process_ids = list_processes();
  std::erase_if(process_ids,
                [&](pid_t process_id) { return list_shared_mappings(process_id, device).empty(); });
  return process_ids;
}

std::map<RecordNumber, std::set<FutexWait>> list_futex_waits(const std::vector<pid_t>& process_ids,
                                                             dev_t device) {
  std::map<RecordNumber, std::set<FutexWait>> waits;
  for (const pid_t process_id : process_ids) {
    const std::vector<FileMapping> mappings = list_shared_mappings(process_id, device);
    for (const auto& task : list_proc_directory(fmt::format("/proc/{}/task", process_id))) {
      const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
      for (const AwaitedWord& word : list_awaited_words(thread_id)) {
        const auto mapping = std::ranges::find_if(mappings, [&](const FileMapping& candidate) {
          return candidate.begin_address <= word.address && word.address < candidate.end_address;
        });
        if (mapping != mappings.end() && (word.flags & FUTEX_PRIVATE_FLAG) == 0) {
          waits[mapping->inode_number].insert(
              {mapping->file_offset + (word.address - mapping->begin_address),
               static_cast<uint32_t>(word.expected_value)});
        }
      }
    }
  }
  return waits;
}

}  // namespace rollfs
