// The new blocks of one transaction.
#pragma once

#include <map>

#include "wal/log_ring.h"

namespace rollfs {

class StagedBlocks {
 public:
  // `block_hashes` has one hash per block, or is empty. Replaces earlier data of the blocks.
  void add(BlockNumber first_block, const Buffer& data, std::span<const uint64_t> block_hashes);

  [[nodiscard]] bool contains(BlockNumber first_block, uint64_t count) const;
  [[nodiscard]] uint64_t get_size() const { return size_; }
  // Adds the hashes and the parity to `entry`, unless a block has no hash or there are too many.
  void describe_in(LogEntry& entry, uint32_t sector_size) const;
  std::vector<DiskWrite> take_writes() &&;

 private:
  struct Run {
    Buffer data;
    std::vector<uint64_t> hashes;  // Valid while `is_verifiable_`.

    [[nodiscard]] uint64_t get_block_count() const { return data.size() / kBlockSize; }
  };

  // Makes `block` the first one of its run, if it is in one.
  void split_run(BlockNumber block);

  std::map<BlockNumber, Run> runs_;  // By their first block. They do not overlap.
  uint64_t size_ = 0;
  bool is_verifiable_ = true;
};

}  // namespace rollfs
