// The steps of a background pass that changes many inodes, directory by directory.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Runs `task`, and ignores ESTALE. Logs and ignores damage, as "cannot <action> <number>".
Task<Result<>> skip_if_freed_or_damaged(std::string_view action, uint64_t number,
                                        Task<Result<>> task);

struct EntryBatch {
  std::vector<InodeId> files;
  std::vector<InodeId> subdirectories;
  uint64_t next_key = kHashKeyCount;
};

// Reads whole buckets from the hash key `first_key` on, until it has `min_count` entries.
Task<Result<EntryBatch>> read_entry_batch(const NamespaceServices& services, InodeId directory,
                                          uint64_t first_key, size_t min_count);

// One flush for all of `ids` writes adjacent records together.
Task<Result<>> flush_and_release_inodes(const NamespaceServices& services,
                                        std::vector<InodeId> ids);
// Unless the kernel references the directory.
void release_directory_locks(const NamespaceServices& services, InodeId directory);

}  // namespace rollfs
