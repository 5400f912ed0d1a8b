// Builds the value of an ACL attribute.
#pragma once

#include <linux/posix_acl.h>

#include <string>

#include "base/bytes.h"

namespace rollfs {

struct AclEntry {
  Le16 tag;
  Le16 permissions;
  Le32 id = UINT32_MAX;
};

inline std::string make_acl_value(const std::vector<AclEntry>& entries) {
  Bytes bytes;
  append_packed(bytes, Le32{2});
  append_bytes(bytes, std::as_bytes(std::span(entries)));
  return std::string(as_text(bytes));
}

// Returns an ACL that matches `mode`, gives the owning group no access, and names one user.
inline std::string make_user_acl(uint16_t mode, uint32_t user_id, uint16_t user_permissions) {
  return make_acl_value({{ACL_USER_OBJ, mode / 64 % 8},
                         {ACL_USER, user_permissions, user_id},
                         {ACL_GROUP_OBJ, 0},
                         {ACL_MASK, mode / 8 % 8},
                         {ACL_OTHER, mode % 8}});
}

}  // namespace rollfs
