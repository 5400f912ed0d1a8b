// The seal of an inode, as the filesystem reports it.
#pragma once

#include "format/inode.h"
#include "fs/filesystem.h"
#include "fs/snapshot/snapshot_id.h"
#include "fs/volume.h"

namespace rollfs {

// Held in EX from a close during a freeze until its seal. The files of snapshots, whose numbers it
// uses, have no kExecution lock.
inline LockName make_seal_lock_name(InodeId id) {
  return make_lock_name(LockType::kExecution, make_snapshot_number(0, id.number));
}

inline SealState get_seal_state(const InodeFields& fields) {
  if (fields.is_sealed) {
    return SealState::kSealed;
  }
  return fields.seals_on_close ? SealState::kOnClose : SealState::kNone;
}

}  // namespace rollfs
