// The permission checks that the daemon repeats, because the kernel's can use outdated attributes.
#pragma once

#include <optional>

#include "format/acl.h"
#include "fuse/cache/attribute_tracker.h"
#include "fuse/process/thread_status.h"

namespace rollfs {

// A request names only the user and the primary group. The rest is read from /proc, and only if
// the answer depends on it. Each check returns nothing if it does, but the thread is not visible.
class CallerPermissions {
 public:
  explicit CallerPermissions(const fuse_in_header& header) : header_(header) {}

  // `access_mask` combines R_OK, W_OK and X_OK. `acl` is the access ACL of `file`, or null.
  std::optional<bool> may_access(const Permissions& file, const Acl* acl, uint32_t access_mask);
  std::optional<bool> has_capability(uint32_t capability);
  std::optional<bool> is_in_group(uint32_t group_id);

 private:
  [[nodiscard]] bool is_permitted_by_mode(const Permissions& file, const Acl* acl,
                                          uint32_t access_mask) const;
  // Returns false if the thread is not visible, or if the kernel acts with other credentials than
  // its own, as overlayfs and nfsd do.
  bool load_credentials();

  fuse_in_header header_;
  std::optional<ThreadCredentials> credentials_;
};

// Returns the `access_mask` that an open with `flags` needs.
uint32_t get_open_access_mask(uint32_t flags);

}  // namespace rollfs
