#include "fuse/mapping/read_destination.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "fuse/process/process_files.h"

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

class DestinationFinder {
 public:
  explicit DestinationFinder(const BlockedTransfer& read)
      : directory_(Path("/proc") / std::to_string(read.thread_id)), device_(read.device_number) {}

  // Adds the destinations of the `size` bytes at `offset` of the file that `transfer` reads.
  void add_range(const FileTransfer& transfer, uint64_t offset, uint64_t size, bool is_certain) {
    uint64_t buffer_offset = transfer.offset;
    for (const iovec& buffer : transfer.buffers) {
      const uint64_t begin = std::max(offset, buffer_offset);
      const uint64_t end = std::min(offset + size, buffer_offset + buffer.iov_len);
      if (begin < end) {
        add_memory(reinterpret_cast<uint64_t>(buffer.iov_base) + (begin - buffer_offset),
                   end - begin, begin - offset, is_certain);
      }
      buffer_offset += buffer.iov_len;
    }
  }

  std::vector<ReadDestination> take_destinations() { return std::move(destinations_); }

 private:
  void add_memory(uint64_t address, uint64_t size, uint64_t data_offset, bool is_certain) {
    if (!mappings_) {
      if (is_certain && is_private_memory(directory_, address, size)) {
        return;
      }
      mappings_ = list_file_mappings(directory_, device_);
    }
    for (const FileMapping& mapping : *mappings_) {
      const uint64_t begin = std::max(mapping.begin_address, address);
      const uint64_t end = std::min(mapping.end_address, address + size);
      if (begin < end && mapping.is_shared_and_writable) {
        destinations_.push_back(
            {.data_offset = data_offset + (begin - address),
             .size = end - begin,
             .inode_number = mapping.inode_number,
             .file_offset = mapping.file_offset + (begin - mapping.begin_address),
             .is_certain = is_certain});
      }
    }
  }

  Path directory_;
  dev_t device_;
  std::optional<std::vector<FileMapping>> mappings_;
  std::vector<ReadDestination> destinations_;
};

}  // namespace

std::vector<ReadDestination> find_read_destinations(const BlockedTransfer& read) {
  std::vector<FileTransfer> transfers = list_file_transfers(read, TransferDirection::kRead);
  const auto contains_read = [&](const FileTransfer& transfer) { return transfer.contains(read); };
  if (std::ranges::any_of(transfers, contains_read)) {
    std::erase_if(transfers, std::not_fn(contains_read));
  }
  const auto equals_first = [&](const FileTransfer& transfer) {
    return transfer.offset == transfers.front().offset &&
           std::ranges::equal(std::as_bytes(std::span(transfer.buffers)),
                              std::as_bytes(std::span(transfers.front().buffers)));
  };
  const bool is_certain = std::ranges::all_of(transfers, [&](const FileTransfer& transfer) {
    return transfer.is_exact && contains_read(transfer) && equals_first(transfer);
  });
  DestinationFinder finder(read);
  for (const FileTransfer& transfer : transfers) {
    if (is_certain) {
      finder.add_range(transfer, read.offset, read.size, /*is_certain=*/true);
      break;
    }
    finder.add_range(transfer, transfer.offset, transfer.get_size(), /*is_certain=*/false);
  }
  return finder.take_destinations();
}

}  // namespace rollfs
