// Gives a name to each intact inode that has lost one, while the volume is mounted.
#pragma once

#include "fs/damage/name_counter.h"

namespace rollfs {

// Checks the `candidates` under their locks. One that has certainly lost its name in one
// of the `repaired_directories` gets the name #INODE there, and any other in a lost+found that only
// root can access. An uncertain name raises the link count, which can only leak. Leaves the inodes
// of the damaged directories of `counter` to their repair. May be repeated after an interruption.
//
// Returns the candidates that need another count, since they have changed during this one. With
// `is_last_count` it names each of those unless that provably has a name, and returns the
// others with several links.
Task<Result<std::set<InodeId>>> recover_names(const NamespaceServices& services,
                                              const NameCounter& counter,
                                              std::set<InodeId> candidates,
                                              std::set<InodeId> repaired_directories,
                                              bool is_last_count);

// Returns at least the number of links of the file `id` that lack a name. Counts its names
// in `parents` while all those are locked, so a name that moves counts once. Adds the last parent.
Task<Result<uint32_t>> count_unproven_links(const NamespaceServices& services, InodeId id,
                                            std::set<InodeId>& parents);

}  // namespace rollfs
