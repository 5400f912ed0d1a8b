#include "fuse/host/user_namespace.h"

#include <unistd.h>

#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

// True if one line of the file `map_name` covers `id_count` identifiers from `first_id`.
bool is_range_mapped(uint32_t thread_id, std::string_view map_name, uint64_t first_id,
                     uint64_t id_count) {
  const std::string map = read_thread_file(thread_id, map_name);
  if (map.empty()) {  // A kernel without CONFIG_USER_NS has only the initial namespace.
    return ::access("/proc/self/uid_map", F_OK) != 0 && !read_thread_status(thread_id).empty();
  }
  // The second column is in the namespace of the reader, unless that is the thread's own.
  const bool is_own_namespace = map == read_thread_file(::gettid(), map_name);
  std::istringstream lines(map);
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; lines >> inner_id >> outer_id >> count;) {
    const uint64_t begin = is_own_namespace ? inner_id : outer_id;
    if (first_id >= begin && first_id + id_count <= begin + count) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_user_mapped(uint32_t thread_id, uint32_t user_id) {
  return is_range_mapped(thread_id, "uid_map", user_id, 1);
}

bool is_group_mapped(uint32_t thread_id, uint32_t group_id) {
  return is_range_mapped(thread_id, "gid_map", group_id, 1);
}

// It maps all 2^32 - 1 user IDs, and only its root can give another namespace as many.
bool is_in_initial_user_namespace(uint32_t thread_id) {
  return is_range_mapped(thread_id, "uid_map", 0, UINT32_MAX);
}

}  // namespace rollfs
