// Gives a name to each intact inode that has lost one, while the volume is mounted.
#pragma once

#include "fs/damage/name_counter.h"

namespace rollfs {

// Checks the candidates of `counter` under their locks. One that has certainly lost its name in one
// of the `repaired_directories` gets the name #INODE there, and any other in a lost+found that only
// root can access. An uncertain name raises the link count, which can only leak. Leaves the inodes
// of the damaged directories of `counter` to their repair. May be repeated after an interruption.
Task<Result<>> recover_names(const NamespaceServices& services, const NameCounter& counter,
                             std::set<InodeId> repaired_directories);

}  // namespace rollfs
