#include "fuse/host/file_transfers.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <map>
#include <utility>

#include "base/units.h"
#include "fuse/host/file_identity.h"
#include "fuse/host/process_memory.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

constexpr uint64_t kMaxBatchSize = 65536;  // The default of fs.aio-max-nr.
constexpr uint64_t kCurrentPosition = UINT64_MAX;

struct Opcodes {
  int call, positioned_call, vector_call, positioned_vector_call, flagged_vector_call;
  int aio, aio_vector;
};

constexpr Opcodes kReadOpcodes{SYS_read,    SYS_pread64,    SYS_readv,      SYS_preadv,
                               SYS_preadv2, IOCB_CMD_PREAD, IOCB_CMD_PREADV};
constexpr Opcodes kWriteOpcodes{SYS_write,    SYS_pwrite64,    SYS_writev,      SYS_pwritev,
                                SYS_pwritev2, IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV};

// The arguments of a transfer, as the program has passed them.
struct Submission {
  uint32_t descriptor = 0;
  uint64_t address = 0;
  uint64_t count = 0;
  bool is_vector = false;
  uint64_t offset = kCurrentPosition;
  uint32_t flags = 0;
};

// Reads pointers and sizes.
std::vector<uint64_t> read_words(pid_t thread_id, uint64_t address, size_t count, bool is_i386) {
  if (!is_i386) {
    return read_array<uint64_t>(thread_id, address, count);
  }
  const std::vector<uint32_t> words = read_array<uint32_t>(thread_id, address, count);
  return {words.begin(), words.end()};
}

std::vector<Submission> list_aio_submissions(pid_t thread_id, const BlockedSystemCall& call,
                                             const Opcodes& opcodes) {
  std::vector<Submission> submissions;
  for (const uint64_t address :
       read_words(thread_id, call.arguments[2], std::min(call.arguments[1], kMaxBatchSize),
                  call.is_i386)) {
    for (const iocb& block : read_array<iocb>(thread_id, address, 1)) {
      const bool is_vector = block.aio_lio_opcode == opcodes.aio_vector;
      if (is_vector || block.aio_lio_opcode == opcodes.aio) {
        submissions.push_back({block.aio_fildes, block.aio_buf, block.aio_nbytes, is_vector,
                               static_cast<uint64_t>(block.aio_offset),
                               static_cast<uint32_t>(block.aio_rw_flags)});
      }
    }
  }
  return submissions;
}

std::vector<Submission> list_call_submissions(pid_t thread_id, const BlockedSystemCall& call,
                                              const Opcodes& opcodes) {
  if (call.number == SYS_io_submit) {
    return list_aio_submissions(thread_id, call, opcodes);
  }
  const bool has_flags = call.number == opcodes.flagged_vector_call;
  const bool is_positioned_vector = has_flags || call.number == opcodes.positioned_vector_call;
  const bool is_vector = is_positioned_vector || call.number == opcodes.vector_call;
  const bool has_offset = is_positioned_vector || call.number == opcodes.positioned_call;
  if (!is_vector && !has_offset && call.number != opcodes.call) {
    return {};
  }
  return {{static_cast<uint32_t>(call.arguments[0]), call.arguments[1], call.arguments[2],
           is_vector, has_offset ? call.arguments[3] : kCurrentPosition,
           has_flags ? static_cast<uint32_t>(call.arguments[5]) : 0}};
}

std::vector<iovec> list_buffers(pid_t thread_id, const Submission& submission, bool is_i386) {
  const std::vector<uint64_t> words =
      submission.is_vector ? read_words(thread_id, submission.address,
                                        2 * std::min<uint64_t>(submission.count, IOV_MAX), is_i386)
                           : std::vector{submission.address, submission.count};
  std::vector<iovec> buffers;
  for (size_t index = 0; index < words.size(); index += 2) {
    // The process can change the sizes after the kernel has checked them. No call transfers more.
    const size_t size = std::min<size_t>(words[index + 1], INT_MAX);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): an address in another process.
    buffers.push_back({reinterpret_cast<void*>(words[index]), size});
  }
  return buffers;
}

// Returns the position of `descriptor`, which the kernel advances when a transfer ends. Returns
// nothing for another file: the descriptor can also have been replaced since the submission.
std::optional<uint64_t> find_position(const BlockedTransfer& request, const Path& directory,
                                      uint32_t descriptor) {
  const CachedStatus file =
      identify_file(directory / "fd" / std::to_string(descriptor), request.device_number);
  std::string label;
  uint64_t position = 0;
  if (file.device == request.device_number && file.inode_number == request.inode_number) {
    std::ifstream(directory / "fdinfo" / std::to_string(descriptor)) >> label >> position;
  }
  return label == "pos:" ? std::optional(position) : std::nullopt;
}

}  // namespace

bool is_single_buffer_call(const std::optional<BlockedSystemCall>& call, uint64_t size) {
  constexpr std::array<int64_t, 4> kNumbers{SYS_read, SYS_pread64, SYS_write, SYS_pwrite64};
  return call && std::ranges::count(kNumbers, call->number) > 0 && call->arguments[2] == size;
}

bool uses_kernel_buffers(const BlockedSystemCall& call) {
  constexpr std::array<int64_t, 5> kNumbers{SYS_sendfile, SYS_splice, SYS_copy_file_range,
                                            SYS_execve, SYS_execveat};
  return std::ranges::count(kNumbers, call.number) > 0;
}

uint64_t FileTransfer::get_size() const {
  uint64_t size = 0;
  for (const iovec& buffer : buffers) {
    size += buffer.iov_len;
  }
  return size;
}

bool FileTransfer::contains(const BlockedTransfer& request) const {
  return request.offset >= offset && request.offset - offset + request.size <= get_size();
}

// A request has one entry for each page of each buffer (fuse_get_user_pages()).
std::vector<uint64_t> FileTransfer::list_request_sizes(uint64_t size, size_t max_pages) const {
  const uint64_t page_size = ::getpagesize();
  std::vector<uint64_t> sizes;
  uint64_t free_entry_count = 0;
  for (const iovec& buffer : buffers) {
    uint64_t page_offset = reinterpret_cast<uintptr_t>(buffer.iov_base) % page_size;
    for (uint64_t rest = std::min<uint64_t>(buffer.iov_len, size); rest > 0; page_offset = 0) {
      if (free_entry_count == 0) {
        sizes.push_back(0);
        free_entry_count = max_pages;
      }
      const uint64_t part_size = std::min(rest, (free_entry_count * page_size) - page_offset);
      free_entry_count -= divide_rounding_up(page_offset + part_size, page_size);
      sizes.back() += part_size;
      rest -= part_size;
      size -= part_size;
    }
  }
  return sizes;
}

bool FileTransfer::is_append(bool has_append_mode) const {
  return (flags & RWF_APPEND) != 0 || (has_append_mode && (flags & kNoAppendFlag) == 0);
}

std::vector<iovec> list_read_buffers(pid_t thread_id, const BlockedSystemCall& call) {
  const std::vector<Submission> submissions =
      call.number == SYS_io_submit ? std::vector<Submission>()
                                   : list_call_submissions(thread_id, call, kReadOpcodes);
  return submissions.empty() ? std::vector<iovec>()
                             : list_buffers(thread_id, submissions.front(), call.is_i386);
}

std::vector<FileTransfer> list_file_transfers(const BlockedTransfer& request,
                                              TransferDirection direction) {
  const pid_t thread_id = request.thread_id;
  const Opcodes& opcodes = direction == TransferDirection::kRead ? kReadOpcodes : kWriteOpcodes;
  const Path directory = Path("/proc") / std::to_string(thread_id);
  if (read_thread_status(thread_id).empty()) {
    return {};
  }
  // A thread of io_uring shows the system call of the thread that has created it.
  const std::optional<BlockedSystemCall> call =
      is_io_uring_worker(thread_id) ? std::nullopt : read_blocked_system_call(thread_id);
  if (!call) {
    return {};
  }
  std::vector<FileTransfer> transfers;
  std::map<uint32_t, std::optional<uint64_t>> positions;
  for (const Submission& submission : list_call_submissions(thread_id, *call, opcodes)) {
    if (!positions.contains(submission.descriptor)) {
      positions[submission.descriptor] = find_position(request, directory, submission.descriptor);
    }
    if (const std::optional<uint64_t> position = positions[submission.descriptor]) {
      transfers.push_back({submission.offset == kCurrentPosition ? *position : submission.offset,
                           submission.flags, list_buffers(thread_id, submission, call->is_i386)});
    }
  }
  return transfers;
}

}  // namespace rollfs
