// The kernel checks permissions against the attributes that it has stored, and it discards those of
// a reply that a local change of the file overlaps. See journal/permission-checks.md.
#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/probe.h"
#include "fuse/operations/caller_permissions.h"
#include "fuse/operations/operations.h"

namespace rollfs {
namespace {

// True if `input` needs the owner of the file, or a capability.
bool is_owner_change(const fuse_setattr_in& input) {
  const auto sets_time = [&](uint32_t time_flag, uint32_t now_flag) {
    return (input.valid & (time_flag | now_flag)) == time_flag;
  };
  return (input.valid & (FATTR_MODE | FATTR_UID | FATTR_GID)) != 0 ||
         ((input.valid & FATTR_SIZE) == 0 &&
          (sets_time(FATTR_ATIME, FATTR_ATIME_NOW) || sets_time(FATTR_MTIME, FATTR_MTIME_NOW)));
}

// True for utimes() with the current time.
bool is_touch(const fuse_setattr_in& input) {
  return (input.valid & (FATTR_ATIME_NOW | FATTR_MTIME_NOW)) != 0 &&
         (input.valid & FATTR_SIZE) == 0;
}

}  // namespace

bool Operations::needs_permission_check(const Request& request) const {
  const KernelInodeId inode = request.header.nodeid;
  if (!table_.get_inode(inode).metadata.attributes.has_original_permissions()) {
    return true;
  }
  if (request.header.opcode != FUSE_SETATTR) {
    return false;
  }
  const auto input = request.get_argument<fuse_setattr_in>();
  return (is_owner_change(input) || is_touch(input)) && may_have_outdated_owner(request, inode);
}

// inode_owner_or_capable() uses the stored owner without a GETATTR.
bool Operations::may_have_outdated_owner(const Request& request, KernelInodeId inode) const {
  const KernelInode& state = table_.get_inode(inode);
  return request.header.uid != 0 &&
         (!state.has_cached_attributes || !state.metadata.attributes.has_original_permissions());
}

Task<Result<>> Operations::check_owner_or_access(const Request& request, Attributes file,
                                                 uint32_t capability, uint32_t access_mask,
                                                 int error_code) {
  if (file.user_id == request.header.uid ||
      CallerPermissions(request.header).has_capability(capability) != false) {
    co_return {};
  }
  if (access_mask != 0) {
    const std::optional<bool> is_permitted = CO_TRY(co_await may_access(
        request, file.id, {file.mode, file.user_id, file.group_id}, access_mask));
    if (is_permitted != false) {
      co_return {};
    }
  }
  count_probe("fuse.outdated_permission_refused");
  co_return make_error(error_code);
}

// As may_linkat() in the kernel.
Task<Result<>> Operations::check_link_source(const Request& request, KernelInodeId inode) {
  if (!may_have_outdated_owner(request, inode)) {
    co_return {};
  }
  const InodeId id = CO_TRY(resolve_inode(inode));
  const Attributes file = CO_TRY(co_await filesystem_.get_attributes(id));
  const bool is_safe_source =
      S_ISREG(file.mode) && (file.mode & S_ISUID) == 0 && (~file.mode & (S_ISGID | S_IXGRP)) != 0;
  const Result<> result =
      co_await check_owner_or_access(request, file, CAP_FOWNER, is_safe_source ? R_OK | W_OK : 0);
  co_return !result && std::ifstream("/proc/sys/fs/protected_hardlinks").get() != '1' ? Result<>()
                                                                                      : result;
}

// As set_posix_acl() and xattr_permission() in the kernel, which refreshes the mode itself.
Task<Result<>> Operations::check_xattr_change(const Request& request, std::string_view name) {
  if (!may_have_outdated_owner(request, request.header.nodeid)) {
    co_return {};
  }
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const Attributes file = CO_TRY(co_await filesystem_.get_attributes(id));
  if (is_acl_name(name) ||
      (name.starts_with("user.") && S_ISDIR(file.mode) && (file.mode & S_ISVTX) != 0)) {
    CO_TRY(co_await check_owner_or_access(request, file, CAP_FOWNER));
  }
  co_return {};
}

Task<Result<>> Operations::check_permissions(const Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  uint32_t access_mask = W_OK;
  if (request.header.opcode != FUSE_SETATTR) {
    access_mask = get_open_access_mask(request.get_argument<fuse_open_in>().flags);
  } else if (const auto input = request.get_argument<fuse_setattr_in>();
             is_owner_change(input) || is_touch(input)) {
    const Attributes file = CO_TRY(co_await filesystem_.get_attributes(id));
    const int capability = (input.valid & (FATTR_UID | FATTR_GID)) != 0 ? CAP_CHOWN : CAP_FOWNER;
    co_return co_await (is_owner_change(input)
                            ? check_owner_or_access(request, file, capability)
                            : check_owner_or_access(request, file, capability, W_OK, EACCES));
  } else if ((input.valid & (FATTR_SIZE | FATTR_FH)) != FATTR_SIZE) {
    co_return {};
  }
  // The last reply can be outdated: that of a truncation waits for other nodes without a lock.
  const Attributes file = CO_TRY(co_await filesystem_.get_attributes(id));
  const std::optional<bool> is_permitted = CO_TRY(
      co_await may_access(request, id, {file.mode, file.user_id, file.group_id}, access_mask));
  if (is_permitted == false) {
    count_probe("fuse.outdated_permission_refused");
    co_return make_error(EACCES);
  }
  co_return {};
}

// Another node created the name after the kernel's LOOKUP. The kernel checks no permission after a
// CREATE, but on ESTALE it repeats the path walk once, and then checks.
Task<Result<>> Operations::check_existing_file(const Request& request, const Attributes& file) {
  std::optional<bool> is_permitted;
  if (S_ISREG(file.mode)) {
    const uint32_t flags = request.get_argument<fuse_create_in>().flags;
    is_permitted = CO_TRY(co_await may_access(
        request, file.id, {file.mode, file.user_id, file.group_id}, get_open_access_mask(flags)));
  }
  if (!is_permitted) {
    count_probe("fuse.create_retried_by_kernel");
    co_return make_error(ESTALE);
  }
  co_return *is_permitted ? Result<>() : make_error(EACCES);
}

Task<Result<std::optional<bool>>> Operations::may_access(const Request& request, InodeId id,
                                                         Permissions file, uint32_t access_mask) {
  std::optional<Acl> acl;
  if (has_acls_ && request.header.uid != file.user_id) {
    const Xattrs xattrs = CO_TRY(co_await filesystem_.read_xattrs(id));
    if (const auto found = xattrs.find(kAccessAclXattr); found != xattrs.end()) {
      acl = CO_TRY(Acl::decode(found->second));
    }
  }
  co_return CallerPermissions(request.header).may_access(file, acl ? &*acl : nullptr, access_mask);
}

RequiredOwner Operations::get_required_owner(const Request& request, KernelInodeId parent) const {
  const Permissions& directory = table_.get_inode(parent).metadata.attributes.get_permissions();
  const uint32_t user_id = request.header.uid;
  if ((directory.mode & S_ISVTX) == 0 || directory.user_id == user_id) {
    return std::nullopt;
  }
  return user_id;
}

bool Operations::may_ignore_sticky_bit(const Request& request, NameView name) const {
  if (const std::optional<bool> has_capability =
          CallerPermissions(request.header).has_capability(CAP_FOWNER)) {
    return *has_capability;
  }
  // The kernel has permitted the call, which proves the capability if it saw another owner.
  const KernelInodeId inode = table_.find_name(name);
  const Permissions& file = table_.get_inode(inode).metadata.attributes.get_permissions();
  return request.header.uid == 0 || (inode != 0 && file.user_id != request.header.uid);
}

}  // namespace rollfs
