// POSIX access control lists, in the encoding that Linux uses for their extended attributes.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace rollfs {

inline constexpr std::string_view kAccessAclXattr = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclXattr = "system.posix_acl_default";

inline bool is_acl_name(std::string_view name) {
  return name == kAccessAclXattr || name == kDefaultAclXattr;
}

class Acl {
 public:
  // Two ACLs of this size fit one block, so a directory can always inherit.
  static constexpr size_t kMaxEntryCount = 250;

  // Fails with EINVAL if `value` is malformed, and with E2BIG if it has too many entries.
  static Result<Acl> decode(std::string_view value);
  // Returns the ACL that is equivalent to `mode`.
  static Acl make_minimal(uint32_t mode);
  [[nodiscard]] std::string encode() const;

  // True if get_permissions() expresses the whole ACL.
  [[nodiscard]] bool is_minimal() const { return entries_.size() == 3; }
  // The nine permission bits of the mode: the entries of the owner, of the mask (or without one,
  // the group) and of the others.
  [[nodiscard]] uint32_t get_permissions() const;
  void set_permissions(uint32_t mode);
  // True if a user who does not own the file has all of `permissions`, which are three mode bits.
  [[nodiscard]] bool permits_non_owner(uint32_t user_id, std::span<const uint32_t> groups,
                                       uint32_t file_group, uint32_t permissions) const;
  // As above, for a user who has `group_id` and any further groups.
  [[nodiscard]] bool permits_any_groups(uint32_t user_id, uint32_t group_id, uint32_t file_group,
                                        uint32_t permissions) const;

 private:
  struct Entry {
    Le16 tag;
    Le16 permissions;
    Le32 id;
  };
  static_assert(sizeof(Entry) == 8);

  Acl() = default;

  std::vector<Entry> entries_;  // Sorted by tag, so the mask or the group is the last but one.
};

}  // namespace rollfs
