// Keeps the snapshots that precede the first link of a file from retaining its blocks.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Precedes link_file(). If `id` has never had a link and is older than a snapshot, makes the
// current epoch the birth epoch of all its data.
Task<Result<>> move_to_current_epoch(const NamespaceServices& services, InodeId id);

}  // namespace rollfs
