#include "wal/log_ring.h"

#include "runtime/combinators.h"

namespace rollfs {
namespace {

void add_ring_writes(std::vector<DiskWrite>& writes, uint64_t ring_offset, uint64_t ring_size,
                     uint64_t position, const Buffer& data) {
  for (size_t offset = 0; offset < data.size();) {
    const uint64_t ring_position = (position + offset) % ring_size;
    const size_t size = std::min(data.size() - offset, ring_size - ring_position);
    writes.push_back({ring_offset + ring_position, {data.slice(offset, size)}});
    offset += size;
  }
}

}  // namespace

void add_plain_ring_writes(std::vector<DiskWrite>& writes, const LogLocation& log,
                           uint64_t position, const Buffer& data) {
  add_ring_writes(writes, get_log_ring_offset(log.superblock, log.slot),
                  get_log_ring_size(log.superblock), position, data);
}

void add_mirrored_ring_writes(std::vector<DiskWrite>& writes, const LogLocation& log,
                              uint64_t position, const Buffer& data) {
  for (size_t copy_index = 0; copy_index < kLogCopyCount; ++copy_index) {
    add_ring_writes(writes, get_mirrored_ring_offset(log.superblock, log.slot, copy_index),
                    get_mirrored_ring_size(log.superblock), position, data);
  }
}

Task<Result<>> write_all(EventLoop& loop, BlockDevice& disk, std::vector<DiskWrite> writes) {
  std::vector<Task<Result<>>> commands;
  commands.reserve(writes.size());
  for (DiskWrite& write : writes) {
    commands.push_back(disk.write(write.offset, std::move(write.data), Durability::kDurable));
  }
  return run_all(loop, std::move(commands));
}

}  // namespace rollfs
