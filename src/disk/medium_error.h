// The relation between an unreadable sector and a structure that fails its verification.
#pragma once

#include "disk/block_device.h"

namespace rollfs {

// For the reader of one structure, to which both are damage: replaces kErrorMedium in `content`
// with kErrorCorrupt. Any other error of the disk is no evidence of damage, and is unchanged.
inline Result<Buffer> classify_medium_error(Result<Buffer> content) {
  if (!content && content.error().code == kErrorMedium) {
    content.error().code = kErrorCorrupt;
  }
  return content;
}

}  // namespace rollfs
