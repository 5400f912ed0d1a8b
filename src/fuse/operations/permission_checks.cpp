// The kernel checks permissions against the attributes that it has stored, and it discards those of
// a reply that a local change of the file overlaps. See journal/permission-checks.md.
#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/probe.h"
#include "fuse/operations/operations.h"
#include "fuse/operations/overlay_aliases.h"
#include "fuse/operations/owner_checks.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

bool needs_write_access(const fuse_setattr_in& input) {
  return is_touch(input) || (input.valid & (FATTR_SIZE | FATTR_FH)) == FATTR_SIZE;
}

}  // namespace

bool Operations::needs_permission_check(const Request& request) const {
  if (table_.get_inode(request.header.nodeid).metadata.has_overlay_aliases) {
    return true;
  }
  if (request.header.opcode != FUSE_SETATTR) {
    return !get_tracker(request.header.nodeid).has_original_permissions() || may_ignore_acls();
  }
  return needs_write_access(request.get_argument<fuse_setattr_in>());
}

// Each permission check of the directory needs this reply. The ACL can be set between the reads.
Task<Result<Reply>> Operations::read_attributes_without_acl(Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const Timestamp change_time = CO_TRY(co_await filesystem_.get_attributes(id)).change_time;
  if (CO_TRY(co_await filesystem_.read_access_rules(id)).acl) {
    co_return make_error(EIO, "it has an ACL, which only a new mount can enforce");
  }
  const Attributes attributes = CO_TRY(co_await filesystem_.get_attributes(id));
  co_return Reply{.body = fuse_attr_out{.attr = encode_attributes(attributes)},
                  .max_attribute_duration = attributes.change_time == change_time
                                                ? get_attribute_duration(attributes)
                                                : 0s};
}

// Another node can change the permissions while the request waits for the lock of the inode.
Result<> Operations::check_attribute_access(const Request& request, const AttributeTracker& earlier,
                                            const AccessRules& rules) const {
  const auto input = request.get_argument<fuse_setattr_in>();
  if (const KernelInode& file = table_.get_inode(request.header.nodeid);
      file.metadata.has_overlay_aliases) {
    TRY(check_alias_change(request.header, rules, input,
                           open_files_.get_open_counts(file.id).writable > 0));
  }
  if (!needs_write_access(input)) {
    return {};
  }
  if (request.is_truncation()) {
    const Permissions& checked = earlier.get_permissions();
    if (checked == rules.permissions && earlier.has_original_permissions() &&
        (!filesystem_.has_acls() || request.header.uid == checked.user_id)) {
      return {};
    }
    const bool may_have_lost_access =
        !checked.has_same_ownership(rules.permissions) ||
        (checked.mode & ~rules.permissions.mode & (S_IWUSR | S_IWGRP | S_IWOTH)) != 0;
    if (CallerPermissions caller(request.header); may_have_lost_access && checked.mode != 0 &&
                                                  !caller.is_trusted_root() &&
                                                  !caller.may_access(rules, W_OK).has_value()) {
      return make_error(ESTALE);
    }
  }
  return check_access(request, earlier.has_stored_permissions(), rules);
}

Task<Result<>> Operations::check_open(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const InodeId id = CO_TRY(resolve_inode(inode));
  const bool had_stored_permissions = get_tracker(inode).has_stored_permissions();
  bool& has_aliases = table_.get_inode(inode).metadata.has_overlay_aliases;
  if (!has_aliases && (co_await may_have_overlay_aliases(filesystem_, id)).value_or(false)) {
    has_aliases = true;
  }
  // The last reply can be outdated: that of a truncation waits for other nodes without a lock.
  const AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(id));
  // An open descriptor keeps its access, and the file can have become part of a lower layer.
  if (const uint32_t mask = get_open_access_mask(request.get_argument<fuse_open_in>().flags);
      has_aliases && !request.worker_job && !check_alias_access(request.header, rules, mask) &&
      !co_await call_on_worker(workers_,
                               std::bind_front(is_internal_overlay_open, request.header.pid))) {
    co_return make_error(EACCES);
  }
  co_return check_access(request, had_stored_permissions, rules);
}

Result<> Operations::check_access(const Request& request, bool had_stored_permissions,
                                  const AccessRules& rules) const {
  const KernelInodeId inode = request.header.nodeid;
  const bool is_open = request.header.opcode != FUSE_SETATTR;
  const bool admits_owner = !is_open && is_touch(request.get_argument<fuse_setattr_in>());
  OwnerChecker owner(request.header, get_tracker(inode));
  owner.distrust_kernel_check();  // Write access also passes that.
  if (admits_owner && owner.may_act_as_owner(rules.permissions)) {
    return {};
  }
  const uint32_t access_mask =
      is_open ? get_open_access_mask(request.get_argument<fuse_open_in>().flags) : W_OK;
  CallerPermissions caller(request.header);
  const std::optional<bool> is_permitted = caller.may_access(rules, access_mask);
  // Only the kernel can check unknown credentials. It fetches the permissions first, unless it
  // takes the caller of a touch for the owner. After ESTALE it repeats the lookup and its check.
  const AttributeTracker& tracker = get_tracker(inode);
  const Permissions& reported = tracker.get_permissions();
  const bool has_same_owner = reported.has_same_ownership(rules.permissions);
  const uint32_t relevant_bits = access_mask * (S_IXUSR | S_IXGRP | S_IXOTH);
  const bool is_kernel_check_valid =
      admits_owner
          ? has_same_owner && ((reported.mode ^ rules.permissions.mode) & relevant_bits) == 0
          : had_stored_permissions || (tracker.has_known_ownership() &&
                                       (tracker.get_changed_mode_bits() & relevant_bits) == 0);
  if (is_permitted ? *is_permitted
                   : is_kernel_check_valid || (!admits_owner && caller.is_trusted_root())) {
    return {};
  }
  count_probe("fuse.outdated_permission_refused");
  return make_error(is_permitted.has_value() || (admits_owner && !has_same_owner)
                        ? owner.get_refusal_code(EACCES)
                        : ESTALE);
}

// As may_linkat() in the kernel.
Result<> Operations::check_link_source(const Request& request, KernelInodeId inode,
                                       const AccessRules& rules) const {
  const Permissions& file = rules.permissions;
  const bool is_safe_source =
      S_ISREG(file.mode) && (file.mode & S_ISUID) == 0 && (~file.mode & (S_ISGID | S_IXGRP)) != 0;
  OwnerChecker owner(request.header, get_tracker(inode));
  if (owner.may_act_as_owner(file) ||
      (is_safe_source && CallerPermissions(request.header)
                             .may_access(rules, R_OK | W_OK)
                             .value_or(get_tracker(inode).get_permissions() == file)) ||
      std::ifstream("/proc/sys/fs/protected_hardlinks").get() == '0') {
    return {};
  }
  return make_error(owner.get_refusal_code(EPERM));
}

// Another node created the name after the kernel's LOOKUP. The kernel checks no permission after a
// CREATE, but on ESTALE it repeats the path walk once, and then checks.
Task<Result<>> Operations::check_existing_file(const Request& request, const Attributes& file) {
  const uint32_t flags = request.get_argument<fuse_create_in>().flags;
  const Permissions& parent = get_tracker(request.header.nodeid).get_permissions();
  // The kernel applies fs.protected_regular after the reply, which is too late for a truncation.
  const bool may_be_protected =
      (flags & O_TRUNC) != 0 && file.user_id != request.header.uid &&
      (parent.mode == 0 || ((parent.mode & S_ISVTX) != 0 && file.user_id != parent.user_id));
  std::optional<bool> is_permitted;
  if (S_ISREG(file.mode) && !may_be_protected) {
    const AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(file.id));
    is_permitted = CallerPermissions(request.header).may_access(rules, get_open_access_mask(flags));
  }
  if (!is_permitted) {
    count_probe("fuse.create_retried_by_kernel");
    co_return make_error(ESTALE);
  }
  co_return *is_permitted ? Result<>() : make_error(EACCES);
}

}  // namespace rollfs
