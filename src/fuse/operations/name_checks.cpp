#include "fuse/operations/name_checks.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/probe.h"

namespace rollfs {

NameCheck NameChecker::make_check(NameView name) {
  CheckedName& checked = names_.at(name_count_++) = {name};
  if (header_.uid == 0) {
    checked.reported_user_id = get_tracker(name).get_permissions().user_id;
  }
  return [this, &checked](const AccessRules& directory, const Permissions* file) {
    return check_name(checked, directory, file);
  };
}

// As may_create() and may_delete() in the kernel.
Result<uint32_t> NameChecker::check_name(CheckedName& checked, const AccessRules& directory,
                                         const Permissions* file) {
  DirectoryRuleTracker& stored =
      table_.get_inode(checked.name.parent).metadata.attributes.get_directory_rules();
  DirectoryRuleTracker tracker = stored;
  checked.kernel_check = std::max(checked.kernel_check, tracker.record_name_change(directory));
  if (header_.opcode != FUSE_TMPFILE) {  // The kernel does not lock the directory for that.
    stored = tracker;
    const bool is_outdated = checked.kernel_check == KernelCheck::kOutdated;
    // /proc does not show the capabilities with which overlayfs acts for the caller. So the kernel
    // decides, unless the rules are known to have changed.
    const std::optional<bool> is_permitted = checked.kernel_check == KernelCheck::kValid
                                                 ? true
                                                 : caller_.may_access(directory, W_OK | X_OK);
    if (is_permitted ? !*is_permitted : is_outdated && !caller_.is_trusted_root()) {
      count_probe("fuse.outdated_permission_refused");
      return make_error(is_permitted.has_value() && is_outdated ? EACCES : ESTALE);
    }
  }
  const Permissions& parent = directory.permissions;
  if (file != nullptr && (parent.mode & S_ISVTX) != 0 && parent.user_id != header_.uid &&
      file->user_id != header_.uid) {
    TRY(check_sticky_removal(checked, *file));
  }
  return get_forbidden_bits(parent, checked.kernel_check);
}

Result<> NameChecker::check_sticky_removal(const CheckedName& checked, const Permissions& file) {
  const std::optional<bool> is_capable = caller_.has_capability(CAP_FOWNER, file);
  if (is_capable ? *is_capable : caller_.is_trusted_root()) {
    return {};
  }
  // Overlayfs replaces a whiteout with the user ID of its caller and the capabilities of its
  // mounter.
  if (is_capable.has_value() && file.mode != S_IFCHR) {
    return make_error(EPERM);
  }
  if (checked.kernel_check != KernelCheck::kValid) {
    return make_error(ESTALE);
  }
  // The kernel has permitted the call for the owner that it has stored.
  if (header_.uid == 0) {
    return checked.reported_user_id != 0 ? Result<>() : make_error(ESTALE);
  }
  const AttributeTracker& tracker = get_tracker(checked.name);
  return tracker.has_original_permissions() && tracker.get_permissions().user_id == file.user_id
             ? Result<>()
             : make_error(EPERM);
}

// As mode_strip_sgid().
Result<uint32_t> NameChecker::get_forbidden_bits(const Permissions& directory,
                                                 KernelCheck kernel_check) {
  if (kernel_check == KernelCheck::kValid && header_.opcode != FUSE_TMPFILE) {
    return 0U;
  }
  if (S_ISDIR(new_mode_) || (~new_mode_ & (S_ISGID | S_IXGRP)) != 0 ||
      (directory.mode & S_ISGID) == 0 || caller_.is_in_group(directory.group_id) == true) {
    return 0U;
  }
  const std::optional<bool> is_capable = caller_.has_capability(CAP_FSETID, directory);
  const bool is_trusted = caller_.is_trusted_root();
  if (!is_capable && !is_trusted && header_.opcode != FUSE_TMPFILE) {
    return make_error(ESTALE);
  }
  return is_capable.value_or(is_trusted || kernel_check == KernelCheck::kValid) ? 0U : S_ISGID;
}

}  // namespace rollfs
