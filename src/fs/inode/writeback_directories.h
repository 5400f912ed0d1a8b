// The directories that select `writeback` for the files below them.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// "1" or "0". The nearest directory above a file that has this attribute decides.
inline constexpr std::string_view kWritebackXattr = "user.rollfs.writeback";

// Fails with EINVAL or ENOTDIR if `change` gives `inode` a kWritebackXattr without a meaning.
Result<> check_writeback_xattr(const XattrChange& change, const Inode& inode);

class WritebackDirectories {
 public:
  WritebackDirectories(const Volume& volume, InodeCache& inodes)
      : is_enabled_(volume.allows_writeback), inodes_(inodes), tasks_(volume.get_loop()) {}

  // True if `file` is known to be in `directory` only, and that selects `writeback`. Requests a
  // check of the name if that alone is missing.
  bool contains_file(Inode& file, InodeId directory);

 private:
  // Uses only cached inodes. If one is missing, returns false and starts to load it.
  bool is_writeback(InodeId directory);
  Task<> load_directory(InodeId directory);

  bool is_enabled_;
  InodeCache& inodes_;
  TaskScope tasks_;
};

}  // namespace rollfs
