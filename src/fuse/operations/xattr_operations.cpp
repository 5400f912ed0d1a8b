#include <linux/capability.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include "base/seal_xattr.h"
#include "format/acl.h"
#include "format/xattrs.h"
#include "fuse/operations/operations.h"
#include "fuse/operations/overlay_aliases.h"
#include "fuse/operations/owner_checks.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr int64_t kGetxattratNumber = 464;  // SYS_getxattrat, which older headers lack.

// True if the thread's call returns the access ACL, and false if the kernel needs that for a
// permission check. Returns nothing if it is unknown. The event loop must not call it.
std::optional<bool> is_querying_acl(uint32_t thread_id) {
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  if (!call) {
    return std::nullopt;
  }
  if (call->number != SYS_getxattr && call->number != SYS_lgetxattr &&
      call->number != SYS_fgetxattr && call->number != kGetxattratNumber) {
    return false;
  }
  std::string name(kAccessAclXattr.size(), '\0');
  const iovec local{name.data(), name.size()};
  const iovec remote{
      std::bit_cast<void*>(call->arguments[call->number == kGetxattratNumber ? 3 : 1]),
      name.size()};
  ::process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
  if (name != kAccessAclXattr || call->number == SYS_fgetxattr) {
    return name == kAccessAclXattr;
  }
  if (read_thread_file(thread_id, "stack").empty()) {
    return std::nullopt;
  }
  return read_call_phase(thread_id) != CallPhase::kPathWalk;
}

Result<SealState> parse_seal_state(const std::optional<std::string>& value) {
  if (!value) {
    return SealState::kNone;
  }
  if (value != kSealedValue && value != kSealOnCloseValue) {
    return make_error(EINVAL);
  }
  return value == kSealedValue ? SealState::kSealed : SealState::kOnClose;
}

// For a request of user ID 0, which does not show CAP_SYS_ADMIN. A copy-up has the capabilities of
// the mounter of its overlay. The event loop must not call it.
bool may_read_trusted_xattrs(const fuse_in_header& header) {
  const std::optional<fuse_in_header> thread = apply_thread_credentials(header);
  return !thread || thread->uid != 0 ||
         CallerPermissions(*thread).has_global_capability(CAP_SYS_ADMIN) ||
         is_copying_up(header.pid);
}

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
  if (name == kSealXattr) {
    const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
    const SealState state = CO_TRY(co_await filesystem_.read_seal(id));
    if (state == SealState::kNone) {
      co_return make_error(ENODATA);
    }
    co_return make_xattr_reply(state == SealState::kSealed ? kSealedValue : kSealOnCloseValue,
                               input.size);
  }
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

// acl_permission_check() reads the mode before it asks for the ACL. After ENODATA it applies that
// mode, whose group bits can be the mask of an ACL that has since been removed.
Task<Result<std::string>> Operations::read_access_acl(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const AttributeTracker tracker = get_tracker(inode);
  AccessRules rules = CO_TRY(co_await read_stored_rules(request));
  if (!rules.acl &&
      (!tracker.has_stored_permissions() || tracker.get_permissions() != rules.permissions)) {
    const std::optional<bool> is_query = co_await call_on_worker(
        workers_, [thread_id = request.header.pid] { return is_querying_acl(thread_id); });
    rules = CO_TRY(co_await read_stored_rules(request));
    metadata_cache_.invalidate_attributes(inode);  // Keeps the kernel from caching the result.
    if (is_query != true && !rules.acl) {
      rules.acl = Acl::make_minimal(rules.permissions.mode);
    }
  }
  if (!rules.acl) {
    co_return make_error(ENODATA);
  }
  co_return rules.acl->encode();
}

// The kernel applies the entries of the owner and the group to those that it has stored.
Task<Result<AccessRules>> Operations::read_stored_rules(const Request& request) {
  constexpr int kMaxAttemptCount = 100;
  const KernelInodeId inode = request.header.nodeid;
  const InodeId id = CO_TRY(resolve_inode(inode));
  AttributeTracker& tracker = table_.get_inode(inode).metadata.attributes;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(id));
    table_.get_inode(inode).has_cached_attributes = true;  // See get_xattr().
    if (request.worker_job) {                              // A job must not wait for another.
      metadata_cache_.invalidate_attributes(inode);
      co_return rules;
    }
    tracker.get_directory_rules().record_acl(rules.acl);
    if (tracker.get_permissions().mode != 0) {
      metadata_cache_.expect_permissions(inode, rules.permissions);
    }
    if (count == 0 && permissions_.needs_lock_pass(inode)) {
      co_await permissions_.try_pass_lock(inode);
    } else if (tracker.has_stored_ownership()) {
      co_return rules;
    } else if (co_await permissions_.store_permissions(inode) != StoreOutcome::kStored) {
      break;
    }
  }
  co_return make_error(ESTALE);  // The kernel repeats a call with a path.
}

Task<Result<Reply>> Operations::list_xattrs(Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const Xattrs xattrs = CO_TRY(co_await filesystem_.read_xattrs(id));
  const bool lists_trusted_names =
      request.header.uid == 0 &&
      std::ranges::any_of(
          xattrs, [](const auto& xattr) { return xattr.first.starts_with(kTrustedXattrPrefix); }) &&
      co_await call_on_worker(workers_, std::bind_front(may_read_trusted_xattrs, request.header));
  std::string names;
  for (const auto& [name, value] : xattrs) {
    if (lists_trusted_names || !name.starts_with(kTrustedXattrPrefix)) {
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
  if (table_.get_inode(request.header.nodeid).metadata.has_overlay_aliases) {
    const AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(id));
    CO_TRY(check_alias_xattr_change(request.header, rules, change.name));
  }
  change.check_owner = std::bind_front(
      &OwnerChecker::check_xattr_change,
      OwnerChecker(request.header, get_tracker(request.header.nodeid)), change.name);
  change.receipt = get_receipt(request);
  if (change.name == kSealXattr) {
    const SealState state = CO_TRY(parse_seal_state(change.value));
    CO_TRY(co_await filesystem_.change_seal(id, {state, change.check_owner, change.receipt}));
    co_return Reply{};
  }
  const bool may_change_mode = change.name == kAccessAclXattr && change.value;
  CO_TRY(co_await filesystem_.change_xattr(id, std::move(change)));
  if (may_change_mode) {
    CO_TRY(co_await store_changed_mode(request.header.nodeid, id));
  }
  co_return Reply{};
}

// The kernel only expires its attributes after the reply. Overlayfs then copies the stored mode,
// and checks every later call against that copy.
Task<Result<>> Operations::store_changed_mode(KernelInodeId inode, InodeId id) {
  const Permissions permissions = CO_TRY(co_await filesystem_.read_access_rules(id)).permissions;
  if (const AttributeTracker& tracker = get_tracker(inode);
      tracker.get_permissions() != permissions || !tracker.has_stored_permissions()) {
    metadata_cache_.expect_permissions(inode, permissions);
    co_await permissions_.store_permissions(inode);
  }
  co_return {};
}

}  // namespace rollfs
