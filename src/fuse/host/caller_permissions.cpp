#include "fuse/host/caller_permissions.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/host/user_namespace.h"

namespace rollfs {
namespace {

constexpr uint32_t kOwnerShift = 6;
constexpr uint32_t kGroupShift = 3;
constexpr uint32_t kExecutionFlag = 0x20;  // __FMODE_EXEC

bool includes_bits(uint32_t bits, uint32_t required_bits) {
  return (bits & required_bits) == required_bits;
}

}  // namespace

std::optional<bool> CallerPermissions::may_access(const AccessRules& rules, uint32_t access_mask) {
  const Permissions& file = rules.permissions;
  const bool depends_on_groups =
      header_.uid != file.user_id &&
      (rules.acl || (header_.gid != file.group_id &&
                     (((file.mode >> kGroupShift) ^ file.mode) & access_mask) != 0));
  if (!depends_on_groups && is_permitted_by_mode(rules, access_mask)) {
    return true;
  }
  // The kernel ignores an ACL with an empty mask.
  if (depends_on_groups && rules.acl && (file.mode & S_IRWXG) != 0 &&
      rules.acl->permits_any_groups(header_.uid, header_.gid, file.group_id, access_mask)) {
    return true;
  }
  if (!load_credentials()) {
    return std::nullopt;
  }
  const bool is_executable = S_ISDIR(file.mode) || (file.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  const bool is_reading = S_ISDIR(file.mode) ? (access_mask & W_OK) == 0 : access_mask == R_OK;
  return is_permitted_by_mode(rules, access_mask) ||
         (is_reading && has_capability(CAP_DAC_READ_SEARCH, file) == true) ||
         ((is_executable || (access_mask & X_OK) == 0) &&
          has_capability(CAP_DAC_OVERRIDE, file) == true);
}

std::optional<bool> CallerPermissions::has_capability(uint32_t capability,
                                                      const Permissions& file) {
  const std::optional<bool> is_effective = has_effective_capability(capability);
  if (is_effective != true) {
    return is_effective;
  }
  return is_user_mapped(header_.pid, file.user_id) && is_group_mapped(header_.pid, file.group_id);
}

std::optional<bool> CallerPermissions::may_act_as_owner(const Permissions& file) {
  if (header_.uid == file.user_id) {
    return true;
  }
  const std::optional<bool> is_effective = has_effective_capability(CAP_FOWNER);
  return is_effective == true ? is_user_mapped(header_.pid, file.user_id) : is_effective;
}

bool CallerPermissions::has_global_capability(uint32_t capability) {
  return has_effective_capability(capability) == true && is_in_initial_user_namespace(header_.pid);
}

std::optional<bool> CallerPermissions::has_effective_capability(uint32_t capability) {
  if (!load_credentials() || !credentials_) {
    return std::nullopt;
  }
  return ((credentials_->capabilities >> capability) & 1U) != 0;
}

std::optional<bool> CallerPermissions::is_in_group(uint32_t group_id) {
  if (header_.gid == group_id) {
    return true;
  }
  if (!load_credentials() || !credentials_) {
    return std::nullopt;
  }
  return std::ranges::count(credentials_->supplementary_groups, group_id) > 0;
}

bool CallerPermissions::is_permitted_by_mode(const AccessRules& rules, uint32_t access_mask) const {
  const auto& [file, acl, project_id] = rules;
  if (header_.uid == file.user_id) {
    return includes_bits(file.mode >> kOwnerShift, access_mask);
  }
  std::vector<uint32_t> groups =
      credentials_ ? credentials_->supplementary_groups : std::vector<uint32_t>();
  groups.push_back(header_.gid);
  // As in the kernel, an ACL with an empty mask is ignored.
  if (acl && (file.mode & S_IRWXG) != 0) {
    return acl->permits_non_owner(header_.uid, groups, file.group_id, access_mask);
  }
  const bool is_member = std::ranges::count(groups, file.group_id) > 0;
  return includes_bits(is_member ? file.mode >> kGroupShift : file.mode, access_mask);
}

bool CallerPermissions::load_credentials() {
  if (!credentials_) {
    credentials_ = read_thread_credentials(header_.pid);
    // Overlayfs creates a file with the user of its caller, and the group that the file will have.
    if (apply_thread_credentials(header_).value_or(header_).gid != header_.gid) {
      credentials_.reset();
    }
  }
  return credentials_ && credentials_->user_id == header_.uid;
}

std::optional<fuse_in_header> apply_thread_credentials(fuse_in_header header) {
  const std::string status = read_thread_status(header.pid);
  const auto read_filesystem_id = [&](std::string_view key, uint32_t& id) {
    return !(find_status_field(status, key) >> id >> id >> id >> id).fail();
  };
  const bool has_address_space = !find_status_field(status, "VmSize").view().empty();
  return has_address_space && read_filesystem_id("Uid", header.uid) &&
                 read_filesystem_id("Gid", header.gid)
             ? std::optional(header)
             : std::nullopt;
}

uint32_t get_open_access_mask(uint32_t flags) {
  if ((flags & kExecutionFlag) != 0) {
    return X_OK;
  }
  const uint32_t access_mode = flags & O_ACCMODE;
  const bool is_writing = access_mode != O_RDONLY || (flags & O_TRUNC) != 0;
  return (access_mode != O_WRONLY ? R_OK : 0) | (is_writing ? W_OK : 0);
}

}  // namespace rollfs
