// Finds the path of an inode from the parent that each inode records.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Searches the buckets of `directory`. Fails with ENOENT if none lists the record `number`.
Task<Result<BucketEntry>> find_entry_of_inode(const NamespaceServices& services,
                                              RecordNumber directory, RecordNumber number);
// The reverse of find_path(). Follows no symbolic link, and ignores pending names.
Task<Result<InodeId>> resolve_path(const NamespaceServices& services, std::string path);
// Returns the path, from the root of the volume, of the name that `number` has in `directory`.
Task<Result<std::string>> find_path(const NamespaceServices& services, RecordNumber directory,
                                    RecordNumber number);

}  // namespace rollfs
