// What the rings of both formats share: writes, and the result of a read.
#pragma once

#include "disk/block_device.h"
#include "format/log_sector.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Returns how far the copy of an entry of format 1 lies after the entry. Only the entries that end
// within this distance of the tail have a copy.
inline uint64_t get_log_copy_distance(const Superblock& superblock) {
  return get_log_ring_size(superblock) / 2 / superblock.sector_size * superblock.sector_size;
}

// The log of one slot.
struct LogLocation {
  EventLoop& loop;
  BlockDevice& disk;
  const Superblock& superblock;
  SlotIndex slot = 0;
};

struct DiskWrite {
  uint64_t offset = 0;
  BufferList data;
};

// These append the commands that write `data` at `position`: once to a ring of format 1, or to both
// copies of one of format 2.
void add_plain_ring_writes(std::vector<DiskWrite>& writes, const LogLocation& log,
                           uint64_t position, const Buffer& data);
void add_mirrored_ring_writes(std::vector<DiskWrite>& writes, const LogLocation& log,
                              uint64_t position, const Buffer& data);

// Writes in parallel. The data is durable on return.
Task<Result<>> write_all(EventLoop& loop, BlockDevice& disk, std::vector<DiskWrite> writes);

// How far beyond the last entry the reader searches for proof that a later one was committed.
enum class LogScan : uint8_t {
  kWholeRing,
  // kTailWindowSize, unless the entries continue. For a log that its owner has just written.
  kTailWindow,
};

inline constexpr uint64_t kTailWindowSize = 64 * kKiB;

struct RingContents {
  std::vector<LogEntry> trimmed_entries;  // The consecutive ones that end at the tail.
  std::vector<LogEntry> entries;          // The consecutive ones from the tail.
  std::vector<DiskWrite> restorations;    // They give each of `entries` two intact copies.
};

}  // namespace rollfs
