#include "fuse/host/read_destination.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "fuse/host/process_files.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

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

struct MemoryRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t data_offset = 0;
};

std::vector<MemoryRange> list_memory_ranges(const std::vector<FileTransfer>& transfers,
                                            uint64_t offset, uint64_t size) {
  std::vector<MemoryRange> ranges;
  for (const FileTransfer& transfer : transfers) {
    uint64_t buffer_offset = transfer.offset;
    for (const iovec& buffer : transfer.buffers) {
      const uint64_t begin = std::max(offset, buffer_offset);
      const uint64_t end = std::min(offset + size, buffer_offset + buffer.iov_len);
      if (begin < end) {
        const auto address = reinterpret_cast<uint64_t>(buffer.iov_base) + (begin - buffer_offset);
        ranges.push_back({address, address + (end - begin), begin - offset});
      }
      buffer_offset += buffer.iov_len;
    }
  }
  return ranges;
}

// For a READ that matches no transfer.
std::optional<std::vector<ReadDestination>> list_possible_destinations(const BlockedTransfer& read,
                                                                       const Path& directory) {
  const std::string status = read_thread_status(read.thread_id);
  std::vector<ReadDestination> destinations;
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(read.thread_id);
  const bool is_ring_worker = is_io_uring_worker(read.thread_id);
  const bool is_kernel_thread =
      !status.empty() && find_status_field(status, "VmSize").view().empty();
  if (is_kernel_thread || (call && !is_ring_worker && uses_kernel_buffers(*call))) {
    return destinations;
  }
  if (read_thread_file(read.thread_id, "auxv").empty()) {  // As accessible as the mappings.
    return std::nullopt;
  }
  const Certainty certainty = is_ring_worker || (call && call->number == SYS_io_uring_enter)
                                  ? Certainty::kUnknownSubmission
                                  : Certainty::kUnknownCall;
  for (const FileMapping& mapping : list_writable_mappings(directory, read.device_number)) {
    destinations.push_back({.inode_number = mapping.inode_number, .certainty = certainty});
  }
  return destinations;
}

}  // namespace

std::optional<std::vector<ReadDestination>> find_read_destinations(const BlockedTransfer& read,
                                                                   uint64_t data_size) {
  const Path directory = Path("/proc") / std::to_string(read.thread_id);
  std::vector<FileTransfer> transfers = list_file_transfers(read, TransferDirection::kRead);
  std::erase_if(transfers, [&](const auto& transfer) { return !transfer.contains(read); });
  if (transfers.empty()) {
    return list_possible_destinations(read, directory);
  }
  std::vector<MemoryRange> ranges = list_memory_ranges(transfers, read.offset, data_size);
  std::erase_if(ranges, [&](const MemoryRange& range) {
    return is_private_memory(directory, range.begin, range.end - range.begin);
  });
  std::vector<ReadDestination> destinations;
  if (ranges.empty()) {
    return destinations;
  }
  for (const FileMapping& mapping : list_writable_mappings(directory, read.device_number)) {
    for (const MemoryRange& range : ranges) {
      const uint64_t begin = std::max(mapping.begin_address, range.begin);
      const uint64_t end = std::min(mapping.end_address, range.end);
      if (begin < end) {
        destinations.push_back(
            {.data_offset = range.data_offset + (begin - range.begin),
             .size = end - begin,
             .inode_number = mapping.inode_number,
             .file_offset = mapping.file_offset + (begin - mapping.begin_address)});
      }
    }
  }
  return destinations;
}

}  // namespace rollfs
