// The permission checks that the daemon repeats, because the kernel's can use outdated attributes.
#pragma once

#include <linux/fuse.h>

#include <optional>

#include "fs/permissions.h"
#include "fuse/host/thread_status.h"

namespace rollfs {

// A request names only the user and the primary group. The rest is read from /proc, and only if
// the answer depends on it. Each check returns nothing if it does, but the thread is not visible.
class CallerPermissions {
 public:
  explicit CallerPermissions(const fuse_in_header& header) : header_(header) {}

  // `access_mask` combines R_OK, W_OK and X_OK.
  std::optional<bool> may_access(const AccessRules& rules, uint32_t access_mask);
  // As capable_wrt_inode_uidgid() in the kernel.
  std::optional<bool> has_capability(uint32_t capability, const Permissions& file);
  // As inode_owner_or_capable().
  std::optional<bool> may_act_as_owner(const Permissions& file);
  std::optional<bool> is_in_group(uint32_t group_id);
  // As capable(). False if it is unknown.
  bool has_global_capability(uint32_t capability);
  // Unknown credentials of a visible thread are those of overlayfs, which has checked its own
  // caller, or of nfsd. Those of any other thread can be user ID 0 without a capability.
  [[nodiscard]] bool is_thread_visible() const { return !read_thread_status(header_.pid).empty(); }
  // True if a check that returns nothing may count as passed.
  [[nodiscard]] bool is_trusted_root() const { return header_.uid == 0 && is_thread_visible(); }

 private:
  [[nodiscard]] bool is_permitted_by_mode(const AccessRules& rules, uint32_t access_mask) const;
  // In the user namespace of the thread.
  std::optional<bool> has_effective_capability(uint32_t capability);
  // Returns false if the thread is not visible, or if the kernel acts with other credentials than
  // its own, as overlayfs and nfsd do.
  bool load_credentials();

  fuse_in_header header_;
  std::optional<ThreadCredentials> credentials_;
};

// Overlayfs sends its requests with the credentials of its mounter, also those for which the kernel
// has checked nothing. Returns `header` with the user and the group of its thread, or nothing if
// that is not visible or is a thread of the kernel.
std::optional<fuse_in_header> apply_thread_credentials(fuse_in_header header);

// Returns the `access_mask` that an open with `flags` needs.
uint32_t get_open_access_mask(uint32_t flags);

}  // namespace rollfs
