#include "fuse/operations/owner_checks.h"

#include <linux/capability.h>
#include <sys/stat.h>

#include "base/seal_xattr.h"
#include "fuse/host/request_caller.h"

namespace rollfs {

bool is_touch(const fuse_setattr_in& input) {
  return (input.valid & (FATTR_ATIME_NOW | FATTR_MTIME_NOW)) != 0 &&
         (input.valid & FATTR_SIZE) == 0;
}

bool needs_owner(const fuse_setattr_in& input) {
  const auto sets_time = [&](uint32_t time_flag, uint32_t now_flag) {
    return (input.valid & (time_flag | now_flag)) == time_flag;
  };
  return (input.valid & FATTR_MODE) != 0 ||
         ((input.valid & FATTR_SIZE) == 0 &&
          (sets_time(FATTR_ATIME, FATTR_ATIME_NOW) || sets_time(FATTR_MTIME, FATTR_MTIME_NOW)));
}

Result<uint32_t> OwnerChecker::check_attribute_change(const fuse_setattr_in& input,
                                                      const Permissions& file) {
  // The kernel does not check that a chown() may clear the set-ID bits, which needs the owner.
  const bool changes_mode =
      (input.valid & ~(FATTR_UID | FATTR_GID)) == FATTR_KILL_SUIDGID &&
      ((file.mode & S_ISUID) != 0 ||
       ((file.mode & S_ISGID) != 0 &&
        ((file.mode & S_IXGRP) != 0 || (caller_.is_in_group(file.group_id) != true &&
                                        caller_.has_capability(CAP_FSETID, file) != true))));
  if (changes_mode && !caller_.may_act_as_owner(file).value_or(caller_.is_thread_visible())) {
    return make_error(EPERM);
  }
  // Through an overlay, its caller can be the owner.
  const bool clears_set_id_bits =
      changes_mode && input.valid == FATTR_KILL_SUIDGID &&
      CallerPermissions(apply_thread_credentials(header_).value_or(header_))
              .may_act_as_owner(file) != true;
  has_known_ownership_ &= !clears_set_id_bits;
  is_checked_under_lock_ &= !clears_set_id_bits;
  if (((clears_set_id_bits || needs_owner(input)) && !may_act_as_owner(file)) ||
      ((input.valid & (FATTR_UID | FATTR_GID)) != 0 && !may_change_ownership(input, file))) {
    return make_error(get_refusal_code(EPERM));
  }
  const bool sets_set_group_id = (input.valid & FATTR_MODE) != 0 && (input.mode & S_ISGID) != 0;
  return sets_set_group_id && (input.valid & FATTR_GID) == 0 ? get_forbidden_bits(file) : 0;
}

Result<uint32_t> OwnerChecker::check_xattr_change(std::string_view name, const Permissions& file) {
  const bool is_sticky_directory = S_ISDIR(file.mode) && (file.mode & S_ISVTX) != 0;
  if (name == kSealXattr) {
    return may_seal(file) ? Result<uint32_t>(0) : make_error(get_refusal_code(EPERM));
  }
  if (!is_acl_name(name) && may_miss_sticky_bit_) {
    distrust_kernel_check();
  }
  if ((is_acl_name(name) || (name.starts_with("user.") && is_sticky_directory)) &&
      !may_act_as_owner(file)) {
    return make_error(get_refusal_code(EPERM));
  }
  if (name != kAccessAclXattr || (file.mode & S_ISGID) == 0) {
    return 0U;
  }
  // FUSE drops the SETATTR with which overlayfs clears the bit for its caller.
  // It sets the inherited ACL of a new file with the user of its caller and the group of the file.
  const std::optional<fuse_in_header> thread = apply_thread_credentials(header_);
  const bool is_inherited = thread && thread->uid == header_.uid && header_.gid == file.group_id &&
                            (S_ISDIR(file.mode) || (file.mode & S_IXGRP) == 0);
  if (thread && !is_inherited && !RequestCaller(header_).may_keep_set_group_id(file)) {
    return uint32_t{S_ISGID};
  }
  return get_forbidden_bits(file);
}

// The kernel checks nothing for a seal. Without its thread, user ID 0 can be any user of an
// overlay.
bool OwnerChecker::may_seal(const Permissions& file) {
  distrust_kernel_check();
  const std::optional<fuse_in_header> thread = apply_thread_credentials(header_);
  if (!thread) {
    return header_.uid != 0 && may_act_as_owner(file);
  }
  return thread->uid == file.user_id ||
         (CallerPermissions(*thread).may_act_as_owner(file) == true && may_act_as_owner(file));
}

// A caller with unknown credentials is privileged if the kernel has checked its capabilities
// against the owner of `file`. Without such a check under the lock of the inode, only user ID 0 can
// be.
bool OwnerChecker::resolve_privilege(std::optional<bool> is_privileged, const Permissions& file) {
  const bool may_have_checked_owner =
      is_checked_under_lock_ &&
      (reported_permissions_.mode == 0 || reported_permissions_.has_same_ownership(file));
  if (is_privileged || (header_.uid != 0 && !may_have_checked_owner)) {
    return is_privileged == true;
  }
  needs_kernel_check_ = !locked_ownership_ || !locked_ownership_->has_same_ownership(file);
  return !needs_kernel_check_;
}

bool OwnerChecker::may_act_as_owner(const Permissions& file) {
  return is_kernel_check_valid(file) || resolve_privilege(caller_.may_act_as_owner(file), file);
}

bool OwnerChecker::has_capability(uint32_t capability, const Permissions& file) {
  return resolve_privilege(caller_.has_capability(capability, file), file);
}

// If the credentials are unknown, the check of the kernel counts if it was given the file's group.
bool OwnerChecker::is_in_group(uint32_t group_id, const Permissions& file) {
  return caller_.is_in_group(group_id).value_or(reported_permissions_.mode != 0 &&
                                                reported_permissions_.group_id == file.group_id);
}

bool OwnerChecker::is_kernel_check_valid(const Permissions& file) const {
  return has_known_ownership_ && reported_permissions_.has_same_ownership(file);
}

bool OwnerChecker::may_change_ownership(const fuse_setattr_in& input, const Permissions& file) {
  const bool keeps_user = (input.valid & FATTR_UID) == 0 || input.uid == file.user_id;
  const bool keeps_group = (input.valid & FATTR_GID) == 0 || input.gid == file.group_id;
  return is_kernel_check_valid(file) ||
         (header_.uid == file.user_id && keeps_user &&
          (keeps_group || is_in_group(input.gid, file))) ||
         has_capability(CAP_CHOWN, file);
}

Result<uint32_t> OwnerChecker::get_forbidden_bits(const Permissions& file) {
  const bool may_set_group_id = is_kernel_check_valid(file) || is_in_group(file.group_id, file) ||
                                has_capability(CAP_FSETID, file);
  if (needs_kernel_check_) {
    return make_error(ESTALE);
  }
  return may_set_group_id ? 0U : S_ISGID;
}

}  // namespace rollfs
