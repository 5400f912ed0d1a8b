// Rebuilds a damaged directory while the volume is mounted.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Gives the directory a new index over its readable buckets. A file that has lost its name gets
// the name #INODE in the same directory. The replaced records leak. Scans all records of the
// volume, and may be repeated after an interruption. Fails with ECANCELED once `is_cancelled` is
// true.
Task<Result<>> rebuild_directory(const NamespaceServices& services, InodeId id,
                                 const bool& is_cancelled);

// Replaces the damaged record of a directory with an inode that only root can access. The directory
// stays damaged until rebuild_directory(). Fails with kErrorCorrupt if the record is valid.
Task<Result<>> recreate_directory_inode(const NamespaceServices& services, InodeId id,
                                        InodeId parent);

}  // namespace rollfs
