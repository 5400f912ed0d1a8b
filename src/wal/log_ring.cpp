#include "wal/log_ring.h"

#include "runtime/combinators.h"

namespace rollfs {

Task<Result<>> write_to_ring(EventLoop& loop, BlockDevice& disk, const Superblock& superblock,
                             SlotIndex slot, const std::vector<RingWrite>& writes) {
  std::vector<Task<Result<>>> commands;
  const uint64_t ring_size = get_log_ring_size(superblock);
  for (const auto& [position, data] : writes) {
    for (size_t offset = 0; offset < data.size();) {
      const uint64_t ring_position = (position + offset) % ring_size;
      const size_t size = std::min(data.size() - offset, ring_size - ring_position);
      commands.push_back(disk.write(get_log_ring_offset(superblock, slot) + ring_position,
                                    {data.slice(offset, size)}, Durability::kDurable));
      offset += size;
    }
  }
  return run_all(loop, std::move(commands));
}

}  // namespace rollfs
