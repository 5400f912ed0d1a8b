// Rebuilds a damaged directory while the volume is mounted.
#pragma once

#include "fs/damage/damage_monitor.h"

namespace rollfs {

// Gives the directory, if it is damaged, a new index over its readable buckets. The replaced
// records leak. Then names every inode of the volume that lacks a name: see recover_names(). The
// directory stays in the list of `monitor` until that has succeeded. Reads all records and
// directories, several times if files change meanwhile, and may be repeated after an
// interruption. Fails with ECANCELED once `is_cancelled` is true. The caller holds one permit of
// the BackgroundGate, which the counts yield during a freeze.
Task<Result<>> rebuild_directory(const NamespaceServices& services, DamageMonitor& monitor,
                                 InodeId id, const bool& is_cancelled);

// Replaces the damaged record of a directory with an inode that only root can access. The directory
// stays damaged until rebuild_directory(). Fails with kErrorCorrupt if the record is valid.
Task<Result<>> recreate_directory_inode(const NamespaceServices& services, InodeId id,
                                        InodeId parent);

}  // namespace rollfs
