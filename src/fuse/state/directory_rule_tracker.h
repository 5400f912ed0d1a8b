// Whether the kernel has checked a change of a name against the current rules of its directory.
#pragma once

#include "fs/permissions.h"

namespace rollfs {

enum class KernelCheck : uint8_t {
  kValid,
  kUnknown,   // It may have used a previous daemon's reply, or missed S_ISVTX or S_ISGID.
  kOutdated,  // It may have used rules that permit more.
};

// The kernel checks and changes under its lock of the directory. So the rules of each check were
// current at some time after the previous change of a name, or the previous SETATTR.
class DirectoryRuleTracker {
 public:
  DirectoryRuleTracker() = default;
  // For the reply from which the kernel creates the inode.
  explicit DirectoryRuleTracker(const Permissions& permissions)
      : permissions_(permissions), state_(KernelCheck::kValid) {}

  // Call these for each later reply. `is_forced` marks that to a SETATTR.
  void record_permissions(const Permissions& permissions, bool is_forced = false);
  void record_acl(const std::optional<Acl>& acl);
  // Call with the current `rules` during each change of a name. Returns the state of its check.
  KernelCheck record_name_change(const AccessRules& rules);
  [[nodiscard]] bool is_check_valid() const { return state_ == KernelCheck::kValid; }

 private:
  Permissions permissions_;
  KernelCheck state_ = KernelCheck::kUnknown;
  size_t acl_hash_ = 0;  // 0 before the first record_acl().
};

}  // namespace rollfs
