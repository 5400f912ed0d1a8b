// Makes the data and the size of files immutable. See docs/sealed-files.md.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

class SealOperations {
 public:
  explicit SealOperations(const NamespaceServices& services) : services_(services) {}

  // See Filesystem.
  Task<Result<SealState>> read_seal(InodeId id);
  Task<Result<>> change_seal(InodeId id, SealChange change);

  // Follows the last writable close of `id` on this node.
  void start_sealing(InodeId id);
  // Returns when those seals are durable or refused.
  Task<> wait_for_seals() { return tasks_.join(); }

 private:
  Task<Result<LockedInode>> lock_without_stores(InodeId id);
  Task<Result<>> seal_file(LockedInode inode, ChangeReceipt* receipt);
  Task<Result<>> seal_closed_file(InodeId id);

  const NamespaceServices& services_;
  TaskScope tasks_{services_.volume.get_loop()};
};

}  // namespace rollfs
