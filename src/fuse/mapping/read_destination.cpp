#include "fuse/mapping/read_destination.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <optional>
#include <sstream>
#include <thread>
#include <utility>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "fuse/process/process_files.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

constexpr Duration kPollInterval = 50us;
// Only the thread of a request that has failed meanwhile does not block.
constexpr Duration kBlockingTimeout = 2s;

struct SystemCall {
  int64_t number = -1;
  uint64_t descriptor = 0;
  uint64_t address = 0;
  uint64_t count = 0;
  uint64_t offset = 0;
};

// The thread queues its request before it blocks, and /proc shows the call only from then on.
SystemCall read_system_call(const Path& directory) {
  std::string line;
  for (Duration time{0}; time < kBlockingTimeout; time += kPollInterval) {
    if (!std::getline(std::ifstream(directory / "syscall"), line) || line != "running") {
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  SystemCall call;
  std::istringstream(line) >> call.number >> std::hex >> call.descriptor >> call.address >>
      call.count >> call.offset;
  return call;
}

// Returns the ranges of addresses that `call` fills, in order.
std::vector<iovec> list_buffers(pid_t thread_id, const SystemCall& call) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): an address in another process.
  void* address = reinterpret_cast<void*>(call.address);
  if (call.number == SYS_read || call.number == SYS_pread64) {
    return {{address, call.count}};
  }
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2) {
    return {};
  }
  std::vector<iovec> buffers(std::min<uint64_t>(call.count, IOV_MAX));
  const iovec local{buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec remote{address, local.iov_len};
  if (std::cmp_not_equal(::process_vm_readv(thread_id, &local, 1, &remote, 1, 0), local.iov_len)) {
    return {};
  }
  // The process can change the vector after the kernel has checked it. No call transfers more.
  for (iovec& buffer : buffers) {
    buffer.iov_len = std::min<size_t>(buffer.iov_len, INT_MAX);
  }
  return buffers;
}

// Returns the file offset at which `call` started. The kernel advances the position of a
// descriptor when the call returns.
std::optional<uint64_t> find_start_offset(const Path& directory, const SystemCall& call) {
  if (call.number != SYS_read && call.number != SYS_readv && call.offset != UINT64_MAX) {
    return call.offset;
  }
  std::string label;
  uint64_t position = 0;
  std::ifstream(directory / "fdinfo" / std::to_string(call.descriptor)) >> label >> position;
  return label == "pos:" ? std::optional(position) : std::nullopt;
}

// True if the `size` bytes at `address` are present in private memory. That takes one short read,
// whereas the list of mappings can have thousands of lines.
bool is_private_memory(const Path& directory, uint64_t address, uint64_t size) {
  constexpr uint64_t kPresentFlag = uint64_t{1} << 63U;
  constexpr uint64_t kFileOrSharedFlag = uint64_t{1} << 61U;
  const uint64_t page_size = ::getpagesize();
  const uint64_t first_page = address / page_size;
  std::vector<uint64_t> entries(divide_rounding_up(address + size, page_size) - first_page);
  const FileDescriptor page_map(::open((directory / "pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  const size_t byte_count = entries.size() * sizeof(uint64_t);
  return std::cmp_equal(::pread(page_map.get(), entries.data(), byte_count,
                                static_cast<off_t>(first_page * sizeof(uint64_t))),
                        byte_count) &&
         std::ranges::all_of(entries, [](uint64_t entry) {
           return (entry & (kPresentFlag | kFileOrSharedFlag)) == kPresentFlag;
         });
}

}  // namespace

std::vector<ReadDestination> find_read_destinations(const BlockedRead& read) {
  const Path directory = Path("/proc") / std::to_string(read.thread_id);
  const SystemCall call = read_system_call(directory);
  const CachedStatus source = get_cached_status(directory / "fd" / std::to_string(call.descriptor));
  const std::optional<uint64_t> start_offset = find_start_offset(directory, call);
  // The descriptor can have been replaced, with a file of any filesystem, since the call began.
  if (source.device != read.device_number || source.inode_number != read.inode_number ||
      !start_offset) {
    return {};
  }
  std::optional<std::vector<FileMapping>> mappings;
  std::vector<ReadDestination> destinations;
  uint64_t buffer_offset = *start_offset;
  for (const iovec& buffer : list_buffers(read.thread_id, call)) {
    // Returns the address in `buffer` that is nearest to the byte at `offset` of the source.
    const auto get_address = [&](uint64_t offset) {
      return reinterpret_cast<uint64_t>(buffer.iov_base) +
             (std::clamp(offset, buffer_offset, buffer_offset + buffer.iov_len) - buffer_offset);
    };
    const uint64_t first_address = get_address(read.offset);
    const uint64_t data_offset = std::max(buffer_offset, read.offset) - read.offset;
    const uint64_t end_address = get_address(read.offset + read.size);
    buffer_offset += buffer.iov_len;
    if (first_address == end_address ||
        is_private_memory(directory, first_address, end_address - first_address)) {
      continue;
    }
    if (!mappings) {
      mappings = list_file_mappings(directory, source.device);
    }
    for (const FileMapping& mapping : *mappings) {
      const uint64_t begin = std::max(mapping.begin_address, first_address);
      const uint64_t end = std::min(mapping.end_address, end_address);
      if (begin < end && mapping.is_shared_and_writable) {
        destinations.push_back(
            {.data_offset = data_offset + (begin - first_address),
             .size = end - begin,
             .inode_number = mapping.inode_number,
             .file_offset = mapping.file_offset + (begin - mapping.begin_address)});
      }
    }
  }
  return destinations;
}

}  // namespace rollfs
