#include "fuse/host/request_caller.h"

#include <linux/capability.h>

namespace rollfs {

bool RequestCaller::may_keep_privileges() {
  return !is_known_unprivileged_ && permissions_.has_global_capability(CAP_FSETID);
}

// Through an overlay, the credentials of its caller count.
bool RequestCaller::may_keep_set_group_id(const Permissions& file) {
  CallerPermissions thread(apply_thread_credentials(header_).value_or(header_));
  return thread.is_in_group(file.group_id) == true ||
         thread.has_capability(CAP_FSETID, file) == true;
}

}  // namespace rollfs
