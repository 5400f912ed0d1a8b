// The check of the extended attributes of one inode.
#pragma once

#include "format/inode.h"
#include "fsck/check_context.h"

namespace rollfs {

// Fails unless the ACL attribute `name` with `value` fits an inode of `mode`.
Result<> check_acl(std::string_view name, std::string_view value, uint32_t mode);

Task<Result<Xattrs>> read_xattr_block(const CheckContext& context, BlockPointer block);

// Claims `fields.xattr_block`, which is not 0. Fails with kErrorCorrupt if the block is damaged.
Task<Result<>> check_xattr_block(CheckContext& context, RecordNumber number, InodeFields fields);

}  // namespace rollfs
