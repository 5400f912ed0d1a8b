#include "fuse/operations/request_caller.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <unistd.h>

#include <fstream>

namespace rollfs {
namespace {

// It maps all 2^32 - 1 user IDs, and only its root can give another namespace as many.
bool is_in_initial_user_namespace(uint32_t thread_id) {
  uint32_t first_id = 0;
  uint32_t id_count = 0;
  std::ifstream map(fmt::format("/proc/{}/uid_map", thread_id));
  if (map >> first_id >> first_id >> id_count) {
    return id_count == UINT32_MAX;
  }
  return ::access("/proc/self/uid_map", F_OK) != 0;  // A kernel without CONFIG_USER_NS.
}

}  // namespace

// As capable() in the kernel, which ignores the capabilities of other user namespaces.
bool RequestCaller::may_keep_privileges() {
  if (is_known_unprivileged_) {
    return false;
  }
  const std::optional<bool> is_capable = permissions_.has_capability(CAP_FSETID);
  return is_capable ? *is_capable && is_in_initial_user_namespace(header_.pid) : header_.uid == 0;
}

bool RequestCaller::is_in_group(uint32_t group_id) {
  return permissions_.is_in_group(group_id).value_or(false);
}

}  // namespace rollfs
