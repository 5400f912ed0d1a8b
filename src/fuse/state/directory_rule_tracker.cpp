#include "fuse/state/directory_rule_tracker.h"

#include <sys/stat.h>

#include <utility>

namespace rollfs {
namespace {

bool may_restrict_changes(const Permissions& before, const Permissions& after) {
  const auto loses_access = [&](uint32_t bits) {
    return (before.mode & bits) == bits && (after.mode & bits) != bits;
  };
  // The kernel ignores an ACL with an empty mask.
  const bool enables_acl =
      (before.mode & (S_IRWXG | S_IWOTH)) == S_IWOTH && (after.mode & S_IRWXG) != 0;
  return !before.has_same_ownership(after) || enables_acl || loses_access(S_IWUSR | S_IXUSR) ||
         loses_access(S_IWGRP | S_IXGRP) || loses_access(S_IWOTH | S_IXOTH);
}

}  // namespace

void DirectoryRuleTracker::record_permissions(const Permissions& permissions, bool is_forced) {
  if (is_forced) {
    state_ = KernelCheck::kValid;
  } else if (permissions_.mode != 0) {
    if (may_restrict_changes(permissions_, permissions)) {
      state_ = KernelCheck::kOutdated;
    } else if ((~permissions_.mode & permissions.mode & (S_ISVTX | S_ISGID)) != 0) {
      state_ = std::max(state_, KernelCheck::kUnknown);
    }
  }
  permissions_ = permissions;
}

void DirectoryRuleTracker::record_acl(const std::optional<Acl>& acl) {
  const size_t hash = acl ? std::hash<std::string>()(acl->encode()) | 1U : 1;
  if (acl_hash_ != 0 && acl_hash_ != hash) {
    state_ = KernelCheck::kOutdated;
  }
  acl_hash_ = hash;
}

KernelCheck DirectoryRuleTracker::record_name_change(const AccessRules& rules) {
  record_permissions(rules.permissions);
  record_acl(rules.acl);
  return std::exchange(state_, KernelCheck::kValid);
}

}  // namespace rollfs
