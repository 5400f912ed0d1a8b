// The unused indexes of the InodeTable.
#pragma once

#include <optional>
#include <vector>

#include "fuse/protocol/node_id.h"

namespace rollfs {

// Unless the mount is exported, a file handle is an index and a generation. All versions of a file
// have the same generation, so no two of them may ever get the same index. An index therefore
// serves either live inodes or those of snapshots, and the latter only one class of them.
class InodeIndexPool {
 public:
  // Returns an index that suits `id`, if there is one.
  std::optional<KernelInodeId> take_index(InodeId id);
  // For an index that no inode has had.
  void add_new_index(KernelInodeId index);
  void return_index(KernelInodeId index, bool was_snapshot_inode);

 private:
  // Two versions of a file share a class only if their epochs differ by a multiple of this.
  static constexpr size_t kClassCount = 1024;
  using IndexesByClass = std::array<std::vector<KernelInodeId>, kClassCount>;

  std::vector<KernelInodeId> live_indexes_;
  IndexesByClass snapshot_indexes_;
  IndexesByClass new_indexes_;
  size_t new_index_count_ = 0;
  size_t next_class_ = 0;  // Where a live inode starts its search of `new_indexes_`.
};

}  // namespace rollfs
