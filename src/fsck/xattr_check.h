// The check of the extended attributes of one inode.
#pragma once

#include "format/inode.h"
#include "fsck/check_context.h"

namespace rollfs {

// Claims `fields.xattr_block`, which is not 0. Fails with kErrorCorrupt if the block is damaged.
Task<Result<>> check_xattr_block(CheckContext& context, RecordNumber number, InodeFields fields);

}  // namespace rollfs
