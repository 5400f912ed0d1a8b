#include "node/stall_monitor.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr SnapshotSection kObligationSection{"node.obligations"};
constexpr Duration kSampleInterval = 97ms;  // Shares no period with another timer.

}  // namespace

StallMonitor::StallMonitor(EventLoop& loop, const LockManager& locks, ActivityGetter get_activity)
    : loop_(loop), locks_(locks), get_activity_(std::move(get_activity)) {
  task_.spawn_inline(sample_waits());
}

// Time in which this process does not run is not counted.
Task<> StallMonitor::sample_waits() {
  for (bool was_stalled = false;;) {
    co_await sleep_for(loop_, kSampleInterval);
    const WaitSnapshot waits = locks_.take_wait_snapshot();
    tracker_.record_sample(
        waits, waits.obligations.empty() ? StallTracker::Activity::kIdle : get_activity_(),
        kSampleInterval);
    const std::optional<LockName> name = tracker_.find_stalled_name();
    if (!std::exchange(was_stalled, name.has_value()) && name) {
      count_probe("node.local_stall");
      log_warning(
          "other nodes have waited {} s for lock {}:{}, although this node waits for neither a "
          "node "
          "nor the disk; it is evicted if that lasts",
          StallReport::kMinAge / 1s, name->type, name->number);
    }
  }
}

void StallMonitor::save_state(SnapshotWriter& writer) const {
  if (tracker_.report_stall()) {
    writer.save_component(kObligationSection, tracker_);
  }
}

void StallMonitor::restore_state(SnapshotReader& reader) {
  reader.restore_component(kObligationSection, tracker_);
}

}  // namespace rollfs
