// The lock value block of a kInode lock, which saves the next holder a disk read.
#pragma once

#include <optional>

#include "dlm/lock_types.h"
#include "format/inode.h"

namespace rollfs {

struct InodeValue {
  // Unless `is_complete`, only the generation and the fields that stat reports need be set.
  InodeRecord record;
  uint64_t version = 0;  // Of the committed record.
  bool is_complete = false;

  bool operator==(const InodeValue&) const = default;
};

// Returns zeros for a directory, for an inode that is being freed, and for a malformed `content`.
// The value of a record of format 2 has all its fields, and is complete if the root fits too.
LockValue encode_inode_value(const Metadata& content, const Superblock& superblock);
// The layout of protocol 1.2. Also returns zeros if `version` or a field that stat reports exceeds
// its range. The value is complete if nothing else is lost: the record has format 1, no extended
// attribute, no unfinished operation, and at most one extent, at offset 0.
LockValue encode_short_inode_value(const InodeRecord& record, uint64_t version);
// Returns nothing for a value that is unset or malformed.
std::optional<InodeValue> decode_inode_value(const LockValue& value, const Superblock& superblock);

}  // namespace rollfs
