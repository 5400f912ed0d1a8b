// Detects sequential reads of a file and loads the following blocks into the cache.
#pragma once

#include <functional>

#include "fs/inode/inode_cache.h"

namespace rollfs {

class ReadAhead {
 public:
  // Loads the blocks [begin, end) of an inode into the cache.
  using BlockLoader = std::function<Task<Result<BufferList>>(Inode&, uint64_t begin, uint64_t end)>;

  ReadAhead(Volume& volume, uint64_t cache_capacity, BlockLoader load_blocks);

  // Records a read of the bytes [begin, end), starts further loads if it continues the previous
  // read, and returns when none of its blocks is being loaded. Requires a PR guard of the inode.
  Task<> prepare_read(const std::shared_ptr<Inode>& inode, uint64_t begin, uint64_t end);

 private:
  [[nodiscard]] bool is_loading(RecordNumber number, uint64_t begin, uint64_t end) const;
  Task<> wait_for_loads(RecordNumber number, uint64_t begin, uint64_t end);
  void start_loads(const std::shared_ptr<Inode>& inode, uint64_t end_block);
  void start_extent_load(const std::shared_ptr<Inode>& inode, uint64_t begin, uint64_t window);
  Task<> load(LockedInode inode, uint64_t begin, uint64_t end);

  Volume& volume_;
  uint64_t max_window_;
  BlockLoader load_blocks_;
  // The end of each block range that is being loaded, by inode number and first block.
  std::map<std::pair<RecordNumber, uint64_t>, uint64_t> loads_;
  WaitQueue load_finished_;
  TaskScope tasks_;
};

}  // namespace rollfs
