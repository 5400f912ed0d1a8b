// The new blocks of one transaction.
#pragma once

#include <map>

#include "wal/log_ring.h"

namespace rollfs {

class StagedBlocks {
 public:
  // Replaces earlier data of the blocks.
  void add(BlockNumber first_block, const Buffer& data, bool has_checksums);

  [[nodiscard]] bool contains(BlockNumber first_block, uint64_t count) const;
  [[nodiscard]] uint64_t get_size() const { return size_; }
  // True if a read would detect the previous content of any of the blocks.
  [[nodiscard]] bool has_checksums() const { return has_checksums_; }
  [[nodiscard]] std::vector<EmbeddedBlocks> copy_blocks() const;
  std::vector<DiskWrite> take_writes() &&;

 private:
  struct Run {
    Buffer data;

    [[nodiscard]] uint64_t get_block_count() const { return data.size() / kBlockSize; }
  };

  // Makes `block` the first one of its run, if it is in one.
  void split_run(BlockNumber block);

  std::map<BlockNumber, Run> runs_;  // By their first block. They do not overlap.
  uint64_t size_ = 0;
  bool has_checksums_ = true;
};

}  // namespace rollfs
