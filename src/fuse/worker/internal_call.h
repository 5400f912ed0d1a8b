// Tells the requests that the daemon's own threads cause from those of programs.
#pragma once

#include <cstdint>

namespace rollfs {

// Marks its thread while that makes calls through the mount, for which other requests wait.
class InternalCall {
 public:
  InternalCall();
  InternalCall(const InternalCall&) = delete;
  InternalCall& operator=(const InternalCall&) = delete;
  ~InternalCall();
};

bool is_internal_caller(uint32_t thread_id);
void mark_internal_thread(uint32_t thread_id, bool is_internal);

}  // namespace rollfs
