// Keeps the rename of a directory from publishing a file below it that has lost stores.
//
// A directory has one of two permanent flags. The loss flag is set above the last parent of a file
// with a recorded loss, or with the write intent of a failed node. The link flag is set above each
// link that InodeFields::last_parent does not lead to. It has no effect until the root has the loss
// flag, which shows that a file with such a link has lost stores.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Flags the directories that a rename or a link needs.
class DirectoryFlagger {
 public:
  explicit DirectoryFlagger(const NamespaceServices& services) : services_(services) {}

  // Call it before the locked `inode` gets a name in `parent`.
  void add_name(const Inode& inode, InodeId parent, bool keeps_old_name);
  // If this is true, the caller releases its locks, calls flag_directories(), and starts again.
  [[nodiscard]] bool has_pending_directories() const {
    return !pending_flags_.empty() || awaits_adoption_;
  }
  Task<Result<>> flag_directories();

 private:
  using DirectoryAndFlag = std::pair<RecordNumber, DataLoss>;

  void add_directory(RecordNumber number, DataLoss flag);

  const NamespaceServices& services_;
  std::set<DirectoryAndFlag> known_flags_;
  std::vector<DirectoryAndFlag> pending_flags_;
  bool awaits_adoption_ = false;   // The adopter of a failed node's slot can have yet to set flags.
  bool ignores_adoption_ = false;  // Only a repair opens the AdoptionBarrier.
};

// Flags each directory above the last name of `file`, if it has lost stores.
Task<Result<>> flag_ancestors(const NamespaceServices& services, InodeId file);
Task<Result<>> flag_ancestors(Volume& volume, InodeCache& inodes, std::span<const InodeId> files);
// Call it if `directory` has a link of a file whose last parent is another directory.
Task<Result<>> flag_link_directory(const NamespaceServices& services, RecordNumber directory);
bool may_have_lost_descendant(const InodeFields& fields);
// Fails with EIO if a file below the flagged `directory` still has its loss. Holds no lock
// meanwhile.
Task<Result<>> check_lost_descendants(const NamespaceServices& services, InodeId directory);

}  // namespace rollfs
