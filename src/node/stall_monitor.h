// Samples the waits of one incarnation, for the stall report in its heartbeat.
#pragma once

#include <functional>

#include "dlm/lock_manager.h"
#include "node/stall_tracker.h"
#include "runtime/task_scope.h"

namespace rollfs {

class StallMonitor {
 public:
  using ActivityGetter = std::function<StallTracker::Activity()>;

  StallMonitor(Environment environment, const LockManager& locks, ActivityGetter get_activity);

  [[nodiscard]] std::optional<StallReport> report_stall() const { return tracker_.report_stall(); }

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  Task<> sample_waits();

  Environment environment_;
  const LockManager& locks_;
  ActivityGetter get_activity_;
  StallTracker tracker_;
  TaskScope task_{environment_.loop};
};

}  // namespace rollfs
