// The cached extended attributes of one inode, and their copy-on-write block.
#pragma once

#include "fs/space/block_pool.h"

namespace rollfs {

// A change frees the block at once, and the attributes get a new one at the next commit.
class XattrStore {
 public:
  // The block of `pointer` is 0 if there is no attribute.
  // A block is born and freed in `owner_epoch`, that of the inode.
  XattrStore(Volume& volume, BlockPool& blocks, RecordNumber inode, const Epoch& owner_epoch,
             BlockPointer pointer, Epoch birth_epoch)
      : volume_(volume),
        blocks_(blocks),
        inode_(inode),
        owner_epoch_(owner_epoch),
        pointer_(pointer),
        birth_epoch_(birth_epoch) {}

  [[nodiscard]] bool is_empty() const { return pointer_.block == 0 && xattrs_.empty(); }
  [[nodiscard]] bool is_loaded() const { return pointer_.block == 0 || !xattrs_.empty(); }

  Task<Result<>> load();
  // These two require load(). find() returns null if `name` does not exist.
  [[nodiscard]] const Xattrs& get_all() const { return xattrs_; }
  [[nodiscard]] const std::string* find(std::string_view name) const;

  // Requires the owner to become dirty or to be freed, and a reservation from
  // SpaceManager::reserve() unless `xattrs` is empty. `xattrs` must fit a block.
  void replace(Xattrs xattrs);
  // Stages the block if it has changed, and returns its pointer for the record of the owner.
  BlockPointer serialize(bool has_checksum);
  [[nodiscard]] Epoch get_birth_epoch() const { return birth_epoch_; }

 private:
  Volume& volume_;
  BlockPool& blocks_;
  RecordNumber inode_;
  const Epoch& owner_epoch_;
  BlockPointer pointer_;  // Block 0 after a change.
  Epoch birth_epoch_;
  Xattrs xattrs_;            // Empty while the block is not loaded.
  Reservation reservation_;  // One block after a change.
};

}  // namespace rollfs
