// Keeps the rename of a directory from publishing a file below it that has lost stores.
//
// A directory gets a permanent flag before a file below it can have a loss that
// InodeFields::last_parent does not lead to in time: one with a write intent, or with a newer link.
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
  [[nodiscard]] bool has_pending_directories() const { return !pending_numbers_.empty(); }
  Task<Result<>> flag_directories();

 private:
  void add_directory(RecordNumber number);

  const NamespaceServices& services_;
  std::set<RecordNumber> known_numbers_;
  std::vector<RecordNumber> pending_numbers_;
};

// Flags each directory above the last name of `file`. The caller holds no lock but that of a pin.
Task<Result<>> flag_ancestors(const NamespaceServices& services, InodeId file);
bool may_have_lost_descendant(const InodeFields& fields);
// Fails with EIO if a file below the flagged `directory` still has its loss. Holds no lock
// meanwhile.
Task<Result<>> check_lost_descendants(const NamespaceServices& services, InodeId directory);

}  // namespace rollfs
