#include "format/acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <bit>

namespace rollfs {
namespace {

constexpr uint32_t kEntryPermissions = ACL_READ | ACL_WRITE | ACL_EXECUTE;
constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;

}  // namespace

Result<Acl> Acl::decode(std::string_view value) {
  ByteReader reader(as_bytes(value));
  bool is_valid = reader.read<Le32>() == POSIX_ACL_XATTR_VERSION;
  Acl acl;
  uint32_t tags = 0;  // Each tag is one bit.
  while (is_valid && !reader.is_complete()) {
    const auto entry = reader.read<Entry>();
    const uint32_t tag = entry.tag;
    const bool is_in_order = tag > tags || ((tag & kNamedTags) != 0 && tag == std::bit_floor(tags));
    is_valid = std::has_single_bit(tag) && tag <= ACL_OTHER && is_in_order &&
               entry.permissions <= kEntryPermissions;
    tags |= tag;
    acl.entries_.push_back(entry);
  }
  const uint32_t required_tags = kRequiredTags | ((tags & kNamedTags) != 0 ? ACL_MASK : 0U);
  if (!is_valid || (tags & required_tags) != required_tags) {
    return make_error(EINVAL);
  }
  if (acl.entries_.size() > kMaxEntryCount) {
    return make_error(E2BIG);
  }
  return acl;
}

Acl Acl::make_minimal(uint32_t mode) {
  Acl acl;
  for (const uint16_t tag : {ACL_USER_OBJ, ACL_GROUP_OBJ, ACL_OTHER}) {
    acl.entries_.push_back({tag, 0, static_cast<uint32_t>(ACL_UNDEFINED_ID)});
  }
  acl.set_permissions(mode);
  return acl;
}

std::string Acl::encode() const {
  Bytes bytes;
  append_packed(bytes, Le32{POSIX_ACL_XATTR_VERSION});
  append_bytes(bytes, std::as_bytes(std::span(entries_)));
  return std::string(as_text(bytes));
}

uint32_t Acl::get_permissions() const {
  const uint32_t owner = entries_.front().permissions;
  const uint32_t group = entries_[entries_.size() - 2].permissions;
  const uint32_t others = entries_.back().permissions;
  return (owner << 6U) | (group << 3U) | others;
}

bool Acl::permits_non_owner(uint32_t user_id, std::span<const uint32_t> groups, uint32_t file_group,
                            uint32_t permissions) const {
  const uint32_t mask = entries_[entries_.size() - 2].permissions;
  bool is_group_member = false;
  for (const Entry& entry : entries_) {
    const bool permits = (entry.permissions & mask & permissions) == permissions;
    const uint32_t id = entry.tag == ACL_GROUP_OBJ ? file_group : uint32_t{entry.id};
    if (entry.tag == ACL_USER && id == user_id) {
      return permits;
    }
    if ((entry.tag & (ACL_GROUP_OBJ | ACL_GROUP)) != 0 && std::ranges::count(groups, id) > 0) {
      if (permits) {
        return true;
      }
      is_group_member = true;
    }
  }
  return !is_group_member && (entries_.back().permissions & permissions) == permissions;
}

void Acl::set_permissions(uint32_t mode) {
  entries_.front().permissions = (mode >> 6U) & kEntryPermissions;
  entries_[entries_.size() - 2].permissions = (mode >> 3U) & kEntryPermissions;
  entries_.back().permissions = mode & kEntryPermissions;
}

// Once one group entry matches, further ones only add permissions.
bool Acl::permits_any_groups(uint32_t user_id, uint32_t group_id, uint32_t file_group,
                             uint32_t permissions) const {
  const auto permits_member = [&](uint32_t further_group) {
    return permits_non_owner(user_id, std::array{group_id, further_group}, file_group, permissions);
  };
  return permits_member(group_id) && permits_member(file_group) &&
         std::ranges::all_of(entries_,
                             [&](const Entry& entry) { return permits_member(entry.id); });
}

}  // namespace rollfs
