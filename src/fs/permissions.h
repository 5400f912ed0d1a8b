// What decides who may use or change a file.
#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "format/acl.h"

namespace rollfs {

struct Permissions {
  uint32_t mode = 0;  // 0 if unknown.
  uint32_t user_id = 0;
  uint32_t group_id = 0;

  bool operator==(const Permissions&) const = default;
  [[nodiscard]] bool has_same_ownership(const Permissions& other) const {
    return user_id == other.user_id && group_id == other.group_id;
  }
};

// Both members are from one instant, because the ACL changes the meaning of the group bits.
struct AccessRules {
  Permissions permissions;
  std::optional<Acl> acl;
  uint32_t project_id = 0;  // Set only by read_directory_rules().
};

// Authorizes a change of `file`, under the lock of that change. Returns the mode bits that the
// change must not set.
using OwnerCheck = std::function<Result<uint32_t>(const Permissions& file)>;

// An empty `check` permits everything. `file` has the fields of Permissions.
Result<uint32_t> run_owner_check(const OwnerCheck& check, const auto& file) {
  return check ? check({file.mode, file.user_id, file.group_id}) : Result<uint32_t>(0);
}

// Authorizes a change of a name in `directory`, under the locks of that change. `file` is the one
// that loses the name, or null. Returns the mode bits that a new file must not have.
using NameCheck =
    std::function<Result<uint32_t>(const AccessRules& directory, const Permissions* file)>;

}  // namespace rollfs
