// The new blocks of one transaction.
#pragma once

#include "wal/log_ring.h"

namespace rollfs {

class StagedBlocks {
 public:
  // `block_hashes` has one hash per block, or is empty.
  void add(BlockNumber first_block, const Buffer& data, std::span<const uint64_t> block_hashes,
           uint32_t sector_size);

  [[nodiscard]] uint64_t get_size() const { return size_; }
  // Adds the hashes and the parity to `entry`, unless a block has no hash or there are too many.
  void describe_in(LogEntry& entry) const;
  std::vector<DiskWrite> take_writes() && { return std::move(writes_); }

 private:
  void add_writes(BlockNumber first_block, const Buffer& data);

  uint64_t size_ = 0;
  std::vector<DiskWrite> writes_;
  uint64_t last_write_size_ = 0;
  bool is_verifiable_ = true;
  std::vector<HashedBlocks> hashed_blocks_;
  Bytes parity_;
};

}  // namespace rollfs
