#include "node/admin/stale_metadata.h"

#include <algorithm>

#include "disk/zero_filling_read.h"
#include "format/sector.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// These leave room in the command queue for the heartbeat and for file operations.
constexpr size_t kMaxConcurrentHeaderReadCount = 32;
constexpr size_t kMaxConcurrentScanCount = 4;
constexpr uint64_t kScanSize = kMiB;

// A damaged sector of this volume counts too.
Task<Result<bool>> has_metadata(BlockDevice& disk, const Superblock& layout, uint64_t offset,
                                uint64_t size) {
  const Buffer buffer = CO_TRY(co_await read_or_zero_fill(disk, offset, size));
  for (uint64_t position = 0; position < size; position += layout.sector_size) {
    const Result<Metadata> sector =
        decode_metadata(buffer.get_span().subspan(position, layout.sector_size), layout.volume_id,
                        offset + position);
    if (sector || sector.error().code != ENODATA) {
      co_return true;
    }
  }
  co_return false;
}

Task<Result<>> include_group_if_stale(BlockDevice& disk, const Superblock& layout, GroupIndex group,
                                      GroupIndex& end_group) {
  if (CO_TRY(co_await has_metadata(disk, layout, layout.get_group_offset(group),
                                   layout.sector_size))) {
    end_group = std::max(end_group, group + 1);
  }
  co_return {};
}

Task<Result<>> erase_group(BlockDevice& disk, const Superblock& layout, GroupIndex group) {
  const uint64_t end_offset = layout.get_first_unit(group, UnitKind::kBlock) * kBlockSize;
  for (uint64_t offset = layout.get_group_offset(group) + layout.sector_size; offset < end_offset;
       offset += kScanSize) {
    const uint64_t size = std::min(kScanSize, end_offset - offset);
    if (CO_TRY(co_await has_metadata(disk, layout, offset, size))) {
      CO_TRY(co_await disk.write(offset, {Buffer::copy_from(Bytes(size))}, Durability::kDurable));
    }
  }
  co_return {};
}

}  // namespace

// A restore overwrites a prefix of the device, which can end between the header of a group and its
// records. So the scan covers the first group, and every group up to the last stale header.
Task<Result<>> erase_stale_metadata(EventLoop& loop, BlockDevice& disk, const Superblock& layout,
                                    GroupIndex first_group) {
  GroupIndex end_group = first_group + 1;
  std::vector<Task<Result<>>> header_reads;
  for (GroupIndex group = end_group; group < layout.group_count; ++group) {
    header_reads.push_back(include_group_if_stale(disk, layout, group, end_group));
  }
  CO_TRY(co_await run_all(loop, std::move(header_reads), kMaxConcurrentHeaderReadCount));

  std::vector<Task<Result<>>> scans;
  for (GroupIndex group = first_group; group < end_group; ++group) {
    scans.push_back(erase_group(disk, layout, group));
  }
  co_return co_await run_all(loop, std::move(scans), kMaxConcurrentScanCount);
}

}  // namespace rollfs
