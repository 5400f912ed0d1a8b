#include "fuse/operations/overlay_aliases.h"

#include <linux/capability.h>
#include <unistd.h>

#include "format/xattrs.h"
#include "fuse/host/caller_permissions.h"
#include "fuse/operations/owner_checks.h"

namespace rollfs {

Task<Result<bool>> may_have_overlay_aliases(Filesystem& filesystem, InodeId id) {
  const Xattrs xattrs = CO_TRY(co_await filesystem.read_xattrs(id));
  const auto origin = xattrs.find("user.overlay.origin");
  if (origin == xattrs.end() || !origin->second.empty()) {
    co_return false;
  }
  co_return CO_TRY(co_await filesystem.get_attributes(id)).link_count > 1;
}

Result<> check_alias_access(const fuse_in_header& header, const AccessRules& rules,
                            uint32_t access_mask) {
  const std::optional<fuse_in_header> thread = apply_thread_credentials(header);
  return thread && CallerPermissions(*thread).may_access(rules, access_mask) == false
             ? make_error(EACCES)
             : Result<>();
}

Result<> check_alias_change(const fuse_in_header& header, const AccessRules& rules,
                            const fuse_setattr_in& input, bool is_open_for_writing) {
  if ((input.valid & (FATTR_SIZE | FATTR_FH)) == FATTR_SIZE && !is_open_for_writing) {
    return check_alias_access(header, rules, W_OK);
  }
  const bool changes_owners = (input.valid & (FATTR_UID | FATTR_GID)) != 0;
  const std::optional<fuse_in_header> thread = apply_thread_credentials(header);
  if (!thread) {
    return {};
  }
  CallerPermissions caller(*thread);
  if (!changes_owners && !needs_owner(input)) {
    return is_touch(input) && caller.may_act_as_owner(rules.permissions) == false
               ? check_alias_access(header, rules, W_OK)
               : Result<>();
  }
  return caller.may_act_as_owner(rules.permissions) == false &&
                 (!changes_owners || caller.has_capability(CAP_CHOWN, rules.permissions) == false)
             ? make_error(EPERM)
             : Result<>();
}

Result<> check_alias_xattr_change(const fuse_in_header& header, const AccessRules& rules,
                                  std::string_view name) {
  if (is_acl_name(name)) {  // It needs the same privilege as the mode.
    return check_alias_change(header, rules, {.valid = FATTR_MODE}, /*is_open_for_writing=*/false);
  }
  // The overlay sets its own attributes in the threads of all callers.
  return name.starts_with("user.") && !name.starts_with("user.overlay.")
             ? check_alias_access(header, rules, W_OK)
             : Result<>();
}

}  // namespace rollfs
