// Decides which changes of a file return before their commit, under `durability=close`.
#pragma once

#include "fs/inode/durability_resolver.h"

namespace rollfs {

// A deferred change is in the running transaction like any other, so every later commit of the node
// includes it. It needs a durable write intent with InodeFields::first_deferred_offset, which turns
// its loss into an error on every node. That offset is below the size in every committed state.
class DeferredWrites {
 public:
  struct DataChange {
    uint64_t offset = 0;  // Of the first byte that has changed.
    uint64_t old_size = 0;
    bool is_write = false;  // The caller of a write applies O_SYNC itself.
  };

  DeferredWrites(Volume& volume, InodeCache& inodes, std::function<bool(InodeId)> is_pinned)
      : volume_(volume), inodes_(inodes), is_pinned_(std::move(is_pinned)) {}

  // Belongs to the step that creates `inode` for a writable descriptor.
  void handle_creation(Inode& inode);
  // These two follow a change under the same guard. After false, the caller commits it.
  bool try_defer_data(const LockedInode& inode, DataChange change);
  bool try_defer_attributes(const LockedInode& inode);

  // For a close or an fsync: no later intent covers the present data. Returns true if that data
  // needs commit_file().
  bool protect_data(InodeId id);
  // Removes the intent, and commits.
  Task<Result<>> commit_file(InodeId id);
  Task<Result<>> commit_all_files();
  // The same in the background, for a descriptor that has ended without a close.
  void handle_last_close(InodeId id);
  // Removes the intent before the lock is lowered. The caller commits.
  Task<Result<>> prepare_downconversion(Inode& inode);
  // Ends the background tasks. Follows commit_all_files().
  void stop();

 private:
  [[nodiscard]] bool may_have_synchronous_descriptor(const Inode& inode) const;
  bool selects_deferral(const Inode& inode);
  // True if a mapping or another node can rely on the data without a call that protects it.
  [[nodiscard]] bool has_other_users(const LockedInode& inode) const;
  bool may_keep_intent(const LockedInode& inode);
  void record_intent(Inode& inode, uint64_t offset);
  bool try_record_deferral(Inode& inode) const;

  Volume& volume_;
  InodeCache& inodes_;
  std::function<bool(InodeId)> is_pinned_;
  std::optional<DurabilityResolver> resolver_{std::in_place, volume_, inodes_};  // Until stop().
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
