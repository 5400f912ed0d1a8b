// The number of a kName lock, and the lock value with which its owner describes a pending name.
#pragma once

#include <optional>

#include "base/hash.h"
#include "dlm/lock_types.h"
#include "format/pending_names.h"

namespace rollfs {

// The number of the kName lock. Two names can have the same one.
using NameKey = uint64_t;

inline NameKey make_name_key(InodeId parent, uint64_t name_hash) {
  return name_hash ^ mix_bits(parent.number);
}

// A value can outlive its name. Removing a name changes the inode, so the name exists for as long
// as the inode has `inode_version`.
struct NameValue {
  InodeId inode;
  uint64_t inode_version = 0;

  bool operator==(const NameValue&) const = default;
};

LockValue encode_name_value(const PendingName& name, uint64_t inode_version);
// Returns nothing for a value that is unset, has an unknown layout, or is that of another name.
std::optional<NameValue> decode_name_value(const LockValue& value, InodeId parent,
                                           std::string_view name);

}  // namespace rollfs
