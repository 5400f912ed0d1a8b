#include "node/stall_monitor.h"

#include "base/log.h"
#include "base/probe.h"
#include "runtime/cpu_time.h"

namespace rollfs {
namespace {

constexpr StateSection kObligationSection{"node.obligations"};
constexpr Duration kSampleInterval = 97ms;  // Shares no period with another timer.
constexpr Duration kMaxComputingTime = 3s;  // Of one sample, which can include a pause.

}  // namespace

StallMonitor::StallMonitor(Environment environment, const LockManager& locks,
                           ActivityGetter get_activity)
    : environment_(environment), locks_(locks), get_activity_(std::move(get_activity)) {
  task_.spawn_inline(sample_waits());
}

// Time in which this process does not run is not counted.
Task<> StallMonitor::sample_waits() {
  for (bool was_stalled = false;;) {
    const TimePoint start_time = environment_.loop.get_time();
    const Duration start_cpu_time = read_cpu_time(environment_);
    co_await sleep_for(environment_.loop, kSampleInterval);
    const WaitSnapshot waits = locks_.take_wait_snapshot();
    using enum StallTracker::Activity;
    const StallTracker::Activity activity = waits.obligations.empty() ? kIdle : get_activity_();
    if (read_cpu_time(environment_) - start_cpu_time >= kSampleInterval / 2) {
      tracker_.record_sample(
          waits, activity == kBusy ? kComputing : activity,
          std::min(environment_.loop.get_time() - start_time, kMaxComputingTime));
    } else {
      tracker_.record_sample(waits, activity, kSampleInterval);
    }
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

void StallMonitor::save_state(StateWriter& writer) const {
  if (tracker_.report_stall()) {
    writer.save_component(kObligationSection, tracker_);
  }
}

void StallMonitor::restore_state(StateReader& reader) {
  reader.restore_component(kObligationSection, tracker_);
}

}  // namespace rollfs
