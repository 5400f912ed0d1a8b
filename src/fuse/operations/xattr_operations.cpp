#include <sys/syscall.h>
#include <sys/xattr.h>

#include "format/acl.h"
#include "format/xattrs.h"
#include "fuse/operations/operations.h"
#include "fuse/operations/owner_checks.h"
#include "fuse/process/system_call_matching.h"

namespace rollfs {
namespace {

constexpr int64_t kGetxattratNumber = 464;  // SYS_getxattrat, which older headers lack.

// A `capacity` of 0 asks for the size of `text`.
Result<Reply> make_xattr_reply(std::string_view text, uint32_t capacity) {
  if (capacity == 0) {
    return Reply{.body = fuse_getxattr_out{.size = static_cast<uint32_t>(text.size())}};
  }
  if (text.size() > capacity) {
    return make_error(ERANGE);
  }
  return Reply{.data = {Buffer::copy_from(as_bytes(text))}};
}

}  // namespace

Task<Result<Reply>> Operations::get_xattr(Request& request) {
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_getxattr_in>();
  const std::string_view name = arguments.read_string();
  if (!is_valid_xattr_name(name) || (is_acl_name(name) && !has_acls_)) {
    co_return make_error(EOPNOTSUPP);
  }
  if (name == kAccessAclXattr) {
    const std::string acl = CO_TRY(co_await read_access_acl(request));
    co_return make_xattr_reply(acl, input.size);
  }
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const Xattrs xattrs = CO_TRY(co_await filesystem_.read_xattrs(id));
  // The kernel caches an ACL, or its absence, until it next refreshes the attributes or they are
  // invalidated. An invalidation that overtakes this reply keeps it from being cached.
  table_.get_inode(request.header.nodeid).has_cached_attributes |= is_acl_name(name);
  const auto found = xattrs.find(name);
  if (found == xattrs.end()) {
    co_return make_error(ENODATA);
  }
  co_return make_xattr_reply(found->second, input.size);
}

// acl_permission_check() reads the mode and the owner before it asks for the ACL. After ENODATA it
// applies that mode, whose group bits can be the mask of an ACL that has since been removed.
Task<Result<std::string>> Operations::read_access_acl(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const InodeId id = CO_TRY(resolve_inode(inode));
  const AttributeTracker tracker = get_tracker(inode);
  const Permissions& reported = tracker.get_permissions();
  AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(id));
  table_.get_inode(inode).has_cached_attributes = true;  // See get_xattr().
  if (!tracker.has_stored_permissions() || reported != rules.permissions) {
    const std::optional<bool> is_query =
        co_await is_in_system_call(workers_, request.header.pid,
                                   {SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, kGetxattratNumber});
    metadata_cache_.invalidate_attributes(inode);
    // No ACL can correct the owner or the group. The kernel repeats the path walk.
    if (is_query == false && reported.mode != 0 &&
        !reported.has_same_ownership(rules.permissions) &&
        (rules.acl || reported.mode != rules.permissions.mode)) {
      co_return make_error(ESTALE);
    }
    if (is_query != true && !rules.acl) {
      rules.acl = Acl::make_minimal(rules.permissions.mode);
    }
  }
  if (!rules.acl) {
    co_return make_error(ENODATA);
  }
  co_return rules.acl->encode();
}

Task<Result<Reply>> Operations::list_xattrs(Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const Xattrs xattrs = CO_TRY(co_await filesystem_.read_xattrs(id));
  std::string names;
  for (const auto& [name, value] : xattrs) {
    // The request does not say whether the caller has CAP_SYS_ADMIN.
    if (request.header.uid == 0 || !name.starts_with(kTrustedXattrPrefix)) {
      names.append(name).push_back('\0');
    }
  }
  co_return make_xattr_reply(names, request.get_argument<fuse_getxattr_in>().size);
}

Task<Result<Reply>> Operations::set_xattr(Request& request) {
  // Only a connection with ACLs has negotiated FUSE_SETXATTR_EXT.
  const size_t input_size = has_acls_ ? sizeof(fuse_setxattr_in) : FUSE_COMPAT_SETXATTR_IN_SIZE;
  const auto input = ArgumentReader(request.arguments.first(input_size)).read<fuse_setxattr_in>();
  ArgumentReader arguments(request.arguments.subspan(input_size));
  XattrChange change{
      .name = std::string(arguments.read_string()),
      .value = std::string(as_text(arguments.get_remaining())),
      .must_exist = (input.flags & XATTR_REPLACE) != 0,
      .must_not_exist = (input.flags & XATTR_CREATE) != 0,
      .clears_set_group_id = (input.setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0};
  return change_xattr(request, std::move(change));
}

Task<Result<Reply>> Operations::remove_xattr(Request& request) {
  XattrChange change{.name = std::string(ArgumentReader(request.arguments).read_string()),
                     .must_exist = true};
  return change_xattr(request, std::move(change));
}

Task<Result<Reply>> Operations::change_xattr(const Request& request, XattrChange change) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  change.check_owner = std::bind_front(
      &OwnerChecker::check_xattr_change,
      OwnerChecker(request.header, get_tracker(request.header.nodeid)), change.name);
  CO_TRY(co_await filesystem_.change_xattr(id, std::move(change)));
  co_return Reply{};
}

}  // namespace rollfs
