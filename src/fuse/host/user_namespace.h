// The identifiers to which the capabilities of a thread apply. See user_namespaces(7).
#pragma once

#include <cstdint>

namespace rollfs {

// These return false if the thread is not visible.
bool is_user_mapped(uint32_t thread_id, uint32_t user_id);
bool is_group_mapped(uint32_t thread_id, uint32_t group_id);
bool is_in_initial_user_namespace(uint32_t thread_id);

}  // namespace rollfs
