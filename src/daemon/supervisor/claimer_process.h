// The child of the supervisor that claims the references of the mount while its daemon cannot.
#pragma once

#include "fuse/state/shared_state.h"
#include "node/reference_protection.h"

namespace rollfs {

// A process instead of a thread, because a restarted daemon is a fork of the supervisor, and must
// inherit no socket or descriptor of the disk.
class ClaimerProcess {
 public:
  ClaimerProcess(const SharedState& state, int state_descriptor)
      : state_(state), state_descriptor_(state_descriptor) {}

  // Call it at least every second once the mount is ready. The child exits by itself, and the
  // caller reaps it.
  void start_if_needed();

 private:
  Result<> run_child(pid_t supervisor_id);

  const SharedState& state_;
  int state_descriptor_;
  const ReferenceProtection* protection_ = nullptr;
  pid_t process_id_ = -1;
  TimePoint next_start_time_;
};

}  // namespace rollfs
