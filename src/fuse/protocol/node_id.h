// The identifiers of the inodes that the kernel knows.
#pragma once

#include <linux/fuse.h>

#include <array>
#include <atomic>

#include "format/file_types.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {

// The index of an inode in the InodeTable.
using KernelInodeId = uint64_t;
inline constexpr KernelInodeId kKernelInodeIdLimit = KernelInodeId{1} << 26;

// The `nodeid` of a FUSE message, which the kernel also puts into file handles. It equals the
// KernelInodeId unless the mount is exported.
using FuseNodeId = uint64_t;

inline constexpr FuseNodeId kPersistentNodeIdFlag = FuseNodeId{1} << 63U;
inline constexpr unsigned kNodeIdNumberBitCount = 37;

// Includes 26 bits of the generation, because after a rejoin the kernel can know both a freed file
// and the next one with its number. The number of a snapshot's inode is never reused.
constexpr FuseNodeId make_persistent_node_id(InodeId id) {
  if (is_snapshot_inode(id)) {
    return id.number;
  }
  return id == kRootInode ? FUSE_ROOT_ID
                          : kPersistentNodeIdFlag |
                                (FuseNodeId{id.generation} << kNodeIdNumberBitCount) | id.number;
}

constexpr RecordNumber get_record_number(FuseNodeId persistent_id) {
  if ((persistent_id & kPersistentNodeIdFlag) == 0) {
    return persistent_id;
  }
  return persistent_id % (FuseNodeId{1} << kNodeIdNumberBitCount);
}

// The FuseNodeId of each KernelInodeId of an exported mount. One writer, and readers in any thread
// or process. Only touched pages take memory.
class NodeIdArray {
 public:
  void store(KernelInodeId inode, FuseNodeId node_id) {
    std::atomic_ref(elements_.at(inode)).store(node_id, std::memory_order_release);
  }
  [[nodiscard]] FuseNodeId load(KernelInodeId inode) const {
    return std::atomic_ref(elements_.at(inode)).load(std::memory_order_acquire);
  }

 private:
  mutable std::array<FuseNodeId, kKernelInodeIdLimit> elements_;
};

}  // namespace rollfs
