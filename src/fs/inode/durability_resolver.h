// Finds the DurabilityMode of a file, from the directories above it and the options of the mount.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// Fails with EINVAL or ENOTDIR if `change` gives `inode` a kDurabilityXattr without a meaning.
Result<> check_durability_xattr(const XattrChange& change, const Inode& inode);

class DurabilityResolver {
 public:
  DurabilityResolver(const Volume& volume, InodeCache& inodes) : volume_(volume), inodes_(inodes) {}

  // Uses only cached directories. If one is missing, returns kWrite and starts to load it.
  DurabilityMode find_durability(const InodeFields& file);

 private:
  Task<Result<>> load_directories(RecordNumber directory);

  const Volume& volume_;
  InodeCache& inodes_;
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
