// Counts the open file descriptions of each regular file by what they can do.
#pragma once

#include <linux/fuse.h>

#include "fs/filesystem.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// Returns the use that excludes others, if the open `flags` have one.
std::optional<ExclusiveUse> get_file_use(uint32_t flags);

class DescriptorCounts {
 public:
  explicit DescriptorCounts(InodeTable& table) : table_(table) {}

  // Counts a descriptor before its reply. Call confirm_open() or cancel_open() next.
  void begin_open(KernelInodeId inode, uint32_t flags);
  // KernelInode::open_count now includes the descriptor.
  void confirm_open(KernelInodeId inode);
  void cancel_open(KernelInodeId inode, uint32_t flags);
  // KernelInode::open_count no longer includes the descriptor.
  void record_release(KernelInodeId inode, uint32_t flags);

  [[nodiscard]] OpenCounts get_counts(KernelInodeId inode) const;
  [[nodiscard]] std::vector<InodeId> list_open_files() const;

  // No open may be pending for the following three.
  void restore_counts(KernelInodeId inode, OpenCounts counts);
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  InodeTable& table_;
  // OpenCounts::total has only the pending opens here. Lacks the files for which all are 0.
  boost::unordered_flat_map<KernelInodeId, OpenCounts> counts_;
};

}  // namespace rollfs
