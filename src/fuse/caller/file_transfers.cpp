#include "fuse/caller/file_transfers.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <map>
#include <span>
#include <utility>

#include "base/file_descriptor.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/thread_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

constexpr uint64_t kMaxBatchSize = 65536;  // The default of fs.aio-max-nr.
constexpr uint64_t kCurrentPosition = UINT64_MAX;

struct Opcodes {
  int call, positioned_call, vector_call, positioned_vector_call, flagged_vector_call;
  int aio, aio_vector;
  int ring, ring_fixed, ring_vector;
};

constexpr Opcodes kReadOpcodes{
    SYS_read,       SYS_pread64,     SYS_readv,      SYS_preadv,           SYS_preadv2,
    IOCB_CMD_PREAD, IOCB_CMD_PREADV, IORING_OP_READ, IORING_OP_READ_FIXED, IORING_OP_READV};
constexpr Opcodes kWriteOpcodes{
    SYS_write,       SYS_pwrite64,     SYS_writev,      SYS_pwritev,           SYS_pwritev2,
    IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV, IORING_OP_WRITE, IORING_OP_WRITE_FIXED, IORING_OP_WRITEV};

// The arguments of a transfer, as the program has passed them.
struct Submission {
  std::optional<uint32_t> descriptor;  // Absent for a file that is registered with io_uring.
  uint64_t address = 0;
  uint64_t count = 0;
  bool is_vector = false;
  uint64_t offset = kCurrentPosition;
  uint32_t flags = 0;
  bool is_exact = true;
  bool is_being_submitted = true;
  bool is_only_request = false;
  bool is_ring_entry = false;
  bool is_i386 = false;
  RecordNumber ring_number = 0;
  uint32_t in_flight_count = 0;  // Of that ring.
};

// The start of the kernel's `struct io_rings`.
struct RingHeader {
  uint32_t head, tail, completion_head, completion_tail;
  uint32_t mask, completion_mask, entry_count;
};

// Returns no element on failure.
template <typename T>
std::vector<T> read_array(pid_t thread_id, uint64_t address, size_t count) {
  std::vector<T> elements(count);
  const iovec local{elements.data(), count * sizeof(T)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): an address in another process.
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (std::cmp_not_equal(::process_vm_readv(thread_id, &local, 1, &remote, 1, 0), local.iov_len)) {
    return {};
  }
  return elements;
}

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

dev_t get_anonymous_inode_device() {
  struct stat status{};
  ::fstat(FileDescriptor(::eventfd(0, EFD_CLOEXEC)).get(), &status);
  return status.st_dev;
}

// The kernel copies a vector at the submission, after which the program may reuse it.
void append_ring_entries(RecordNumber ring_number, const RingHeader& ring,
                         std::span<const io_uring_sqe> entries, const Opcodes& opcodes,
                         std::vector<Submission>& submissions) {
  for (uint32_t age = 0; age < entries.size(); ++age) {
    const io_uring_sqe& entry = entries[(ring.tail - 1 - age) % entries.size()];
    const bool is_vector = entry.opcode == opcodes.ring_vector;
    if (!is_vector && entry.opcode != opcodes.ring && entry.opcode != opcodes.ring_fixed) {
      continue;
    }
    const bool is_registered = (entry.flags & IOSQE_FIXED_FILE) != 0;
    const bool is_being_submitted = age < ring.tail - ring.head;
    const bool is_only_request = age == 0 && ring.tail - ring.completion_tail == 1;
    // NOLINTBEGIN(*-union-access)
    const bool is_exact = (!is_vector || is_being_submitted) &&
                          (!is_registered || (is_only_request && is_being_submitted &&
                                              entry.off != kCurrentPosition)) &&
                          (entry.flags & IOSQE_BUFFER_SELECT) == 0;
    submissions.push_back({is_registered ? std::nullopt : std::optional<uint32_t>(entry.fd),
                           entry.addr, entry.len, is_vector, entry.off,
                           static_cast<uint32_t>(entry.rw_flags), is_exact, is_being_submitted,
                           is_only_request, /*is_ring_entry=*/true});
    // NOLINTEND(*-union-access)
    submissions.back().ring_number = ring_number;
    submissions.back().in_flight_count = ring.tail - ring.completion_tail;
  }
}

// io_uring runs a submission in io_uring_enter(), on a worker, or at any return to user mode.
std::vector<Submission> list_ring_submissions(pid_t thread_id, const Path& directory,
                                              const Opcodes& opcodes) {
  std::map<RecordNumber, std::map<uint64_t, uint64_t>> rings;  // Addresses by file offset.
  for (const FileMapping& part : list_file_mappings(directory, get_anonymous_inode_device())) {
    if (part.path == "anon_inode:[io_uring]") {
      rings[part.inode_number][part.file_offset] = part.begin_address;
    }
  }
  std::vector<Submission> submissions;
  for (auto& [inode_number, addresses] : rings) {
    for (const auto& ring : read_array<RingHeader>(thread_id, addresses[IORING_OFF_SQ_RING], 1)) {
      if (ring.entry_count == ring.mask + 1 && ring.entry_count <= kMaxBatchSize) {
        append_ring_entries(
            inode_number, ring,
            read_array<io_uring_sqe>(thread_id, addresses[IORING_OFF_SQES], ring.entry_count),
            opcodes, submissions);
      }
    }
  }
  return submissions;
}

std::vector<iovec> list_buffers(pid_t thread_id, const Submission& submission) {
  const std::vector<uint64_t> words =
      submission.is_vector
          ? read_words(thread_id, submission.address,
                       2 * std::min<uint64_t>(submission.count, IOV_MAX), submission.is_i386)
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
  const CachedStatus file = get_cached_status(directory / "fd" / std::to_string(descriptor));
  std::string label;
  uint64_t position = 0;
  if (file.device == request.device_number && file.inode_number == request.inode_number) {
    std::ifstream(directory / "fdinfo" / std::to_string(descriptor)) >> label >> position;
  }
  return label == "pos:" ? std::optional(position) : std::nullopt;
}

std::vector<FileTransfer> resolve_submissions(const BlockedTransfer& request, const Path& directory,
                                              const std::vector<Submission>& submissions) {
  std::vector<FileTransfer> transfers;
  std::map<uint32_t, std::optional<uint64_t>> positions;
  std::vector<const Submission*> sources;
  std::map<RecordNumber, uint32_t> entry_counts;
  for (const Submission& submission : submissions) {
    const std::optional<uint32_t> descriptor = submission.descriptor;
    if (descriptor && !positions.contains(*descriptor)) {
      positions[*descriptor] = find_position(request, directory, *descriptor);
    }
    if (const std::optional<uint64_t> position = descriptor ? positions[*descriptor] : 0) {
      sources.push_back(&submission);
      entry_counts[submission.ring_number] += descriptor ? 1 : 0;
      transfers.push_back(
          {submission.offset == kCurrentPosition ? *position : submission.offset, submission.flags,
           list_buffers(request.thread_id, submission), submission.is_exact,
           submission.is_being_submitted, submission.is_only_request,
           submission.is_vector && !submission.is_being_submitted, submission.is_ring_entry,
           !descriptor, !descriptor && submission.offset == kCurrentPosition});
    }
  }
  for (size_t index = 0; index < transfers.size(); ++index) {
    const Submission& source = *sources[index];
    transfers[index].is_in_complete_ring =
        source.in_flight_count > 0 && source.in_flight_count <= entry_counts[source.ring_number];
  }
  return transfers;
}

}  // namespace

bool uses_kernel_buffers(const BlockedSystemCall& call) {
  constexpr std::array<int64_t, 5> kNumbers{SYS_sendfile, SYS_splice, SYS_copy_file_range,
                                            SYS_execve, SYS_execveat};
  return std::ranges::count(kNumbers, call.number) > 0;
}

bool has_data_in_memory(pid_t thread_id, const FileTransfer& transfer, uint64_t index,
                        ByteSpan data) {
  for (const iovec& buffer : transfer.buffers) {
    const uint64_t start = std::min<uint64_t>(index, buffer.iov_len);
    const size_t size = std::min<uint64_t>(buffer.iov_len - start, data.size());
    const uint64_t address = reinterpret_cast<uint64_t>(buffer.iov_base) + start;
    if (size > 0 &&
        !std::ranges::equal(read_array<std::byte>(thread_id, address, size), data.first(size))) {
      return false;
    }
    index -= start;
    data = data.subspan(size);
  }
  return data.empty();
}

bool has_ring_truncation(pid_t thread_id) {
  constexpr int kTruncateOpcode = 55;  // IORING_OP_FTRUNCATE, which older headers lack.
  Opcodes opcodes{};
  opcodes.ring = opcodes.ring_fixed = opcodes.ring_vector = kTruncateOpcode;
  return !list_ring_submissions(thread_id, Path("/proc") / std::to_string(thread_id), opcodes)
              .empty();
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

std::vector<FileTransfer> list_file_transfers(const BlockedTransfer& request,
                                              TransferDirection direction) {
  const pid_t thread_id = request.thread_id;
  const Opcodes& opcodes = direction == TransferDirection::kRead ? kReadOpcodes : kWriteOpcodes;
  const Path directory = Path("/proc") / std::to_string(thread_id);
  if (read_thread_status(thread_id).empty()) {
    return {};
  }
  // A thread of io_uring shows the system call of the thread that has created it.
  if (const std::optional<BlockedSystemCall> call =
          is_io_uring_worker(thread_id) ? std::nullopt : read_blocked_system_call(thread_id)) {
    std::vector<Submission> submissions = list_call_submissions(thread_id, *call, opcodes);
    for (Submission& submission : submissions) {
      submission.is_i386 = call->is_i386;
    }
    std::vector<FileTransfer> transfers = resolve_submissions(request, directory, submissions);
    if (!transfers.empty() || uses_kernel_buffers(*call)) {
      return transfers;
    }
  }
  return resolve_submissions(request, directory,
                             list_ring_submissions(thread_id, directory, opcodes));
}

}  // namespace rollfs
