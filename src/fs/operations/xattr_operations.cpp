#include "fs/operations/xattr_operations.h"

#include "format/acl.h"
#include "format/xattrs.h"

namespace rollfs {
namespace {

// XattrStore holds only valid ACLs.
std::optional<Acl> find_acl(const Inode& inode, std::string_view name) {
  const std::string* value = inode.xattrs.find(name);
  return value == nullptr ? std::nullopt : std::optional(Acl::decode(*value).value());
}

// Returns the mode that results from `change`, a change of an ACL. Turns it into a removal if the
// mode expresses the whole ACL.
Result<uint32_t> apply_acl_to_mode(XattrChange& change, uint32_t mode) {
  if (!change.value) {
    return mode;
  }
  const Acl acl = TRY(Acl::decode(*change.value));
  if (change.name == kDefaultAclXattr) {
    return S_ISDIR(mode) ? Result<uint32_t>(mode) : make_error(EACCES);
  }
  if (acl.is_minimal()) {
    change.value.reset();
  }
  const uint32_t cleared_bits = ACCESSPERMS | (change.clears_set_group_id ? S_ISGID : 0U);
  return (mode & ~cleared_bits) | acl.get_permissions();
}

}  // namespace

Task<Result<Xattrs>> XattrOperations::read_xattrs(InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
  CO_TRY(co_await inode->xattrs.load());
  co_return inode->xattrs.get_all();
}

Task<Result<AccessRules>> XattrOperations::read_access_rules(InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
  if (volume_.superblock.may_have_acls()) {
    CO_TRY(co_await inode->xattrs.load());
  }
  co_return get_access_rules(volume_, *inode);
}

AccessRules get_access_rules(const Volume& volume, const Inode& inode) {
  const InodeFields& fields = inode.get_fields();
  return {{fields.mode, fields.user_id, fields.group_id},
          volume.superblock.may_have_acls() ? find_acl(inode, kAccessAclXattr) : std::nullopt};
}

Task<Result<>> XattrOperations::change_xattr(InodeId id, XattrChange change) {
  const bool is_acl = is_acl_name(change.name);
  if (!is_valid_xattr_name(change.name) || (is_acl && !volume_.superblock.has_acls)) {
    co_return make_error(EOPNOTSUPP);
  }
  LockedDirectory directory;
  LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  if (is_acl && inode->is_directory()) {  // See read_directory_rules().
    inode = {};                           // The index lock comes first.
    directory = CO_TRY(co_await directories_.lock(id, LockMode::kExclusive));
    inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  }
  const uint32_t forbidden_bits = CO_TRY(run_owner_check(change.check_owner, inode->get_fields()));
  change.clears_set_group_id |= (forbidden_bits & S_ISGID) != 0;
  CO_TRY(check_durability_xattr(change, *inode));
  CO_TRY(co_await inode->xattrs.load());
  Xattrs xattrs = inode->xattrs.get_all();
  const bool exists = xattrs.erase(change.name) > 0;
  uint32_t mode = inode->get_fields().mode;
  if (is_acl) {
    mode = CO_TRY(apply_acl_to_mode(change, mode));
  } else if (exists ? change.must_not_exist : change.must_exist) {
    co_return make_error(exists ? EEXIST : ENODATA);
  }
  const SpacePriority priority = change.value ? SpacePriority::kGrowth : SpacePriority::kRemoval;
  if (change.value) {
    xattrs.emplace(std::move(change.name), std::move(*change.value));
  }
  CO_TRY(check_xattrs_size(xattrs));
  Reservation reservation = CO_TRY(co_await space_.reserve(0, priority));

  record_logged_change(volume_, change.receipt, id);
  InodeFields& fields = inode->modify_fields();
  fields.mode = mode;
  fields.change_time = volume_.get_timestamp();
  inode->xattrs.replace(std::move(xattrs));
  reservation = {};
  if (!deferred_writes_.try_defer_attributes(inode)) {
    CO_TRY(co_await volume_.log.commit());
  }
  co_return {};
}

Task<Result<>> run_access_check(const Volume& volume, Inode& inode, const AccessCheck& check) {
  if (check && volume.superblock.may_have_acls()) {
    CO_TRY(co_await inode.xattrs.load());
  }
  co_return check ? check(get_access_rules(volume, inode)) : Result<>();
}

Task<Result<>> remove_capabilities(Inode& inode, SpaceManager& space) {
  CO_TRY(co_await inode.xattrs.load());
  if (inode.xattrs.find(kCapabilitiesXattr) != nullptr) {
    const Reservation reservation = CO_TRY(co_await space.reserve(0, SpacePriority::kRemoval));
    Xattrs xattrs = inode.xattrs.get_all();
    xattrs.erase(std::string(kCapabilitiesXattr));
    inode.modify_fields();
    inode.xattrs.replace(std::move(xattrs));
  }
  co_return {};
}

void apply_mode_to_acl(Inode& inode) {
  if (std::optional<Acl> acl = find_acl(inode, kAccessAclXattr)) {
    acl->set_permissions(inode.get_fields().mode);
    Xattrs xattrs = inode.xattrs.get_all();
    xattrs[std::string(kAccessAclXattr)] = acl->encode();
    inode.xattrs.replace(std::move(xattrs));
  }
}

Xattrs inherit_permissions(const Inode& parent, NewFile& file) {
  std::optional<Acl> acl = find_acl(parent, kDefaultAclXattr);
  if (!acl || S_ISLNK(file.mode)) {
    file.mode &= ~(file.umask & ACCESSPERMS);
    return {};
  }
  Xattrs xattrs;
  if (S_ISDIR(file.mode)) {
    xattrs.emplace(kDefaultAclXattr, acl->encode());
  }
  file.mode &= ~uint32_t{ACCESSPERMS} | acl->get_permissions();
  if (!acl->is_minimal()) {
    acl->set_permissions(file.mode);
    xattrs.emplace(kAccessAclXattr, acl->encode());
  }
  return xattrs;
}

}  // namespace rollfs
