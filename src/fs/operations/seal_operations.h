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
  // Returns when those seals are durable, refused or held.
  Task<> wait_for_seals();
  // See ClusterFilesystem::set_seals_held().
  void set_held(bool is_held);
  void set_held_files(std::shared_ptr<std::set<InodeId>> files) { held_files_ = std::move(files); }
  void resume_held_seals();

 private:
  Task<Result<LockedInode>> lock_without_stores(InodeId id);
  Task<Result<>> seal_file(LockedInode inode, ChangeReceipt* receipt);
  Task<Result<>> seal_closed_file(InodeId id);
  Task<Result<>> seal_after_hold(InodeId id);
  void spawn_seal(InodeId id, bool is_held);

  const NamespaceServices& services_;
  bool is_held_ = false;
  std::shared_ptr<std::set<InodeId>> held_files_;  // Set before `is_held_` becomes true.
  size_t waiting_seal_count_ = 0;  // Those of `held_tasks_` that cannot change anything yet.
  WaitQueue hold_ended_;
  TaskScope tasks_{services_.volume.get_loop()};
  TaskScope held_tasks_{services_.volume.get_loop()};
};

}  // namespace rollfs
