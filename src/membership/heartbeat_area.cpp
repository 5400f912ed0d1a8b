#include "membership/heartbeat_area.h"

#include "disk/zero_filling_read.h"

namespace rollfs {
namespace {

Task<Result<Bytes>> read_range(BlockDevice& disk, uint64_t offset, uint64_t end_offset) {
  Bytes bytes;
  for (; offset < end_offset; offset += BlockDevice::kMaxTransferSize) {
    const Buffer buffer = CO_TRY(co_await read_or_zero_fill(
        disk, offset, std::min(end_offset - offset, BlockDevice::kMaxTransferSize)));
    append_bytes(bytes, buffer.get_span());
  }
  co_return bytes;
}

}  // namespace

Task<Result<std::vector<Heartbeat>>> read_all_heartbeats(BlockDevice& disk,
                                                         const Superblock& superblock) {
  const Bytes sectors =
      CO_TRY(co_await read_range(disk, superblock.get_heartbeat_offset(0),
                                 superblock.get_heartbeat_offset(superblock.slot_count)));
  const size_t sector_size = superblock.sector_size;
  std::vector<Heartbeat> heartbeats;
  for (SlotIndex slot = 0; slot < superblock.slot_count; ++slot) {
    const ByteSpan sector = ByteSpan(sectors).subspan(slot * sector_size, sector_size);
    if (Result<Heartbeat> heartbeat = decode_heartbeat(sector, superblock, slot)) {
      heartbeats.push_back(std::move(*heartbeat));
    }
  }
  co_return heartbeats;
}

Task<Result<>> wait_for_silence(EventLoop& loop, BlockDevice& disk, Timeouts timeouts) {
  const Superblock layout{.sector_size = disk.get_sector_size()};
  const uint64_t offset = layout.get_view_offset(0);
  const uint64_t end_offset = layout.get_heartbeat_offset(kMaxSlotCount);
  const Bytes first_content = CO_TRY(co_await read_range(disk, offset, end_offset));
  for (Duration silence{}; silence < timeouts.silence; silence += timeouts.heartbeat_interval) {
    co_await sleep_for(loop, timeouts.heartbeat_interval);
    if (CO_TRY(co_await read_range(disk, offset, end_offset)) != first_content) {
      co_return make_error(EBUSY, "the volume is in use; unmount it on every node first");
    }
  }
  co_return {};
}

}  // namespace rollfs
