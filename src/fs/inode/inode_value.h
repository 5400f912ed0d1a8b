// The lock value block of a kInode lock, which saves the next holder a disk read.
#pragma once

#include <optional>

#include "dlm/lock_types.h"
#include "format/inode.h"

namespace rollfs {

struct InodeValue {
  // Unless `is_complete`, only the generation and the fields that stat reports are set.
  InodeRecord record;
  uint64_t version = 0;  // Of the committed record.
  bool is_complete = false;

  bool operator==(const InodeValue&) const = default;
};

// Returns zeros for a directory, for an inode that is being freed, and if `version` or a field that
// stat reports exceeds the range of the layout. The value is complete if nothing else is lost: the
// file has no extended attribute, no unfinished operation, and at most one extent, at offset 0.
LockValue encode_inode_value(const InodeRecord& record, uint64_t version);
// Returns nothing for a value that is unset or has an unknown layout.
std::optional<InodeValue> decode_inode_value(const LockValue& value);

}  // namespace rollfs
