// Short states of a cluster, in which a fault at a random time would rarely strike.
#pragma once

#include <optional>

#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

// Each comment names the node that the trigger selects.
enum class FaultTrigger : uint8_t {
  kFencing,   // The coordinator, which has evicted a member and waits for its lease to expire.
  kReplay,    // The replayer of a log.
  kAdoption,  // A member that has just seen a replay end: it rebuilds shards and adopts the slot.
  kJoin,      // A node that is admitted and does not serve yet.
  kLeave,     // A node that is unmounting.
  kFullLog,   // Node 0, whose log is full.
};

std::string_view get_trigger_name(FaultTrigger trigger);

// Runs the simulator up to the first step in which the state holds, and returns the index of the
// selected node. Returns nothing after `timeout`.
std::optional<size_t> wait_for_trigger(SimulatedCluster& cluster, FaultTrigger trigger,
                                       Duration timeout);

}  // namespace rollfs
