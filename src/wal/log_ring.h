// Writes to the ring of a log.
#pragma once

#include "disk/block_device.h"
#include "format/log_entry.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Returns how far the copy of an entry lies after the entry. Only the entries that end within this
// distance of the tail have a copy.
inline uint64_t get_log_copy_distance(const Superblock& superblock) {
  return get_log_ring_size(superblock) / 2 / superblock.sector_size * superblock.sector_size;
}

struct RingWrite {
  uint64_t position = 0;
  Buffer data;
};

// Writes in parallel. The data is durable on return.
Task<Result<>> write_to_ring(EventLoop& loop, BlockDevice& disk, const Superblock& superblock,
                             SlotIndex slot, const std::vector<RingWrite>& writes);

}  // namespace rollfs
