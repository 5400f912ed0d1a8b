// Finds files without a name, for file handles. Filesystem has the contracts.
#pragma once

#include "fs/directory/directory_watcher.h"
#include "fs/inode/reference_table.h"
#include "fs/operations/attribute_operations.h"

namespace rollfs {

class HandleOperations {
 public:
  HandleOperations(InodeCache& inodes, ReferenceTable& references, AttributeOperations& attributes,
                   DirectoryWatcher& watcher)
      : inodes_(inodes), references_(references), attributes_(attributes), watcher_(watcher) {}

  Task<Result<InodeId>> get_parent(InodeId directory);
  Task<Result<Entry>> lookup_inode(InodeId id);

 private:
  InodeCache& inodes_;
  ReferenceTable& references_;
  AttributeOperations& attributes_;
  DirectoryWatcher& watcher_;
};

}  // namespace rollfs
