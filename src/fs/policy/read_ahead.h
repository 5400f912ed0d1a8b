// Detects sequential reads of a file and loads the following blocks into the cache.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "fs/inode/inode_cache.h"

namespace rollfs {

class ReadAhead {
 public:
  // Loads the blocks [begin, end) of an inode into the cache.
  using BlockLoader = std::function<Task<Result<BufferList>>(Inode&, uint64_t begin, uint64_t end)>;

  ReadAhead(Volume& volume, uint64_t cache_capacity, BlockLoader load_blocks);

  // Records a read of the bytes [begin, end), starts further loads if it continues an earlier
  // read, and returns when none of its blocks is being loaded. Requires a PR guard of the inode.
  Task<> prepare_read(const std::shared_ptr<Inode>& inode, uint64_t begin, uint64_t end);

 private:
  // By inode number and SequentialRead::next_offset.
  using Streams = boost::unordered_flat_map<std::pair<RecordNumber, uint64_t>, SequentialRead>;

  void save_stream(RecordNumber number, const SequentialRead& stream);
  std::optional<SequentialRead> take_stream(RecordNumber number, uint64_t offset);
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
  // An inode has only the stream of its last read. These are the ones that another read has
  // interrupted, the newer generation first.
  std::array<Streams, 2> saved_streams_;
  WaitQueue load_finished_;
  TaskScope tasks_;
};

}  // namespace rollfs
