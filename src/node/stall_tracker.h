// Measures for how long this node is itself the reason that other nodes wait.
#pragma once

#include <map>

#include "base/saved_state.h"
#include "dlm/wait_ledger.h"
#include "format/heartbeat.h"

namespace rollfs {

// Needs to know neither the holder of a lock nor its state: at an instant at which the node awaits
// no peer, no disk command and no CPU time, an open obligation depends on the kernel or on nothing.
// Reads no clock.
class StallTracker {
 public:
  enum class Activity : uint8_t {
    kIdle,
    kBusy,       // A disk command or a task is pending.
    kComputing,  // The event loop has been running for most of the time.
    kDisturbed,  // By a failure or a recovery, or the node does not serve.
  };

  // `elapsed` is the time for which the sample stands.
  void record_sample(const WaitSnapshot& waits, Activity activity, Duration elapsed);
  // Returns nothing unless an obligation is StallReport::kMinAge old.
  [[nodiscard]] std::optional<StallReport> report_stall() const;
  // Returns the obligation that StallReport::local_stall refers to, if that is kMinAge or more.
  [[nodiscard]] std::optional<LockName> find_stalled_name() const;

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct Obligation {
    uint64_t serial = 0;  // 0 after a handover.
    Duration age{};
    Duration unexcused_time{};  // Without a disturbance or a long wait for another node.
    Duration idle_time{};       // A part of that.
    // Another part, in which it awaited the CPU or the kernel. A handover resets it.
    Duration diskless_time{};
    Duration absence{};  // Since its request was withdrawn.

    [[nodiscard]] Duration get_local_stall(LockName name) const;
  };

  struct RemoteWait {
    LockName name;
    Duration age{};
  };

  std::map<LockName, Obligation> obligations_;
  std::map<uint64_t, RemoteWait> remote_waits_;  // By serial, and so the oldest first.
};

}  // namespace rollfs
