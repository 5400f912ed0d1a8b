// The seal of an inode, as the filesystem reports it.
#pragma once

#include "format/inode.h"
#include "fs/filesystem.h"

namespace rollfs {

inline SealState get_seal_state(const InodeFields& fields) {
  if (fields.is_sealed) {
    return SealState::kSealed;
  }
  return fields.seals_on_close ? SealState::kOnClose : SealState::kNone;
}

}  // namespace rollfs
