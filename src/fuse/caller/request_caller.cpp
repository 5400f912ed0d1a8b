#include "fuse/caller/request_caller.h"

#include <linux/capability.h>

namespace rollfs {

bool RequestCaller::may_keep_privileges() {
  return !is_known_unprivileged_ && permissions_.has_global_capability(CAP_FSETID);
}

// Through an overlay, the credentials of its caller count.
bool RequestCaller::is_in_group(uint32_t group_id) {
  return CallerPermissions(apply_thread_credentials(header_).value_or(header_))
      .is_in_group(group_id)
      .value_or(false);
}

}  // namespace rollfs
