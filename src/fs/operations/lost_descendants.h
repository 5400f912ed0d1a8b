// Keeps the rename of a directory from publishing a file below it that has lost stores.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Flags each directory above the last name of `file`, if it has such a loss. The flag stays.
Task<Result<>> flag_ancestors(const NamespaceServices& services, InodeId file);
bool may_have_lost_descendant(const InodeFields& fields);
// Fails with EIO if a file below the flagged `directory` still has its loss. Holds no lock
// meanwhile.
Task<Result<>> check_lost_descendants(const NamespaceServices& services, InodeId directory);

}  // namespace rollfs
