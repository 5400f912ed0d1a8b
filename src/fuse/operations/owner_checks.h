// The checks of changes that only the owner of a file may make. The kernel makes them against the
// owner and the group that it has stored, without a GETATTR, so the filesystem repeats them.
#pragma once

#include <sys/stat.h>

#include "fuse/host/caller_permissions.h"
#include "fuse/state/attribute_tracker.h"

namespace rollfs {

// True for utimes() with the current time.
bool is_touch(const fuse_setattr_in& input);
// True for a change of the mode, or to a given time.
bool needs_owner(const fuse_setattr_in& input);

// `file` has the current permissions. The results are those of an OwnerCheck.
class OwnerChecker {
 public:
  OwnerChecker(const fuse_in_header& header, const AttributeTracker& tracker)
      : header_(header),
        caller_(header),
        reported_permissions_(tracker.get_permissions()),
        locked_ownership_(tracker.get_locked_ownership()),
        has_known_ownership_(tracker.has_known_ownership()),
        is_checked_under_lock_(header.opcode != FUSE_LINK),
        may_miss_sticky_bit_(!tracker.has_locked_sticky_bit()) {}

  // As setattr_prepare() in the kernel.
  Result<uint32_t> check_attribute_change(const fuse_setattr_in& input, const Permissions& file);
  // As set_posix_acl() and xattr_permission(), which reads the sticky bit before it refreshes the
  // mode.
  Result<uint32_t> check_xattr_change(std::string_view name, const Permissions& file);
  bool may_act_as_owner(const Permissions& file);
  // For a call that the kernel permits without a privilege.
  void distrust_kernel_check() { has_known_ownership_ = is_checked_under_lock_ = false; }
  // Returns `error_code`, or ESTALE if only a new check by the kernel can show that it applies.
  [[nodiscard]] int get_refusal_code(int error_code) const {
    return needs_kernel_check_ ? ESTALE : error_code;
  }

 private:
  bool may_seal(const Permissions& file);
  bool resolve_privilege(std::optional<bool> is_privileged, const Permissions& file);
  // True if the kernel has certainly checked the owner and the group of `file`.
  [[nodiscard]] bool is_kernel_check_valid(const Permissions& file) const;
  bool may_change_ownership(const fuse_setattr_in& input, const Permissions& file);
  bool has_capability(uint32_t capability, const Permissions& file);
  bool is_in_group(uint32_t group_id, const Permissions& file);
  Result<uint32_t> get_forbidden_bits(const Permissions& file);

  fuse_in_header header_;
  CallerPermissions caller_;
  Permissions reported_permissions_;  // Of the last reply.
  std::optional<Permissions> locked_ownership_;
  bool has_known_ownership_;
  bool is_checked_under_lock_;
  bool may_miss_sticky_bit_;
  bool needs_kernel_check_ = false;
};

}  // namespace rollfs
