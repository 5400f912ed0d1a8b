// A client that appends to a log at the same time as those of the other nodes.
#pragma once

#include "node/recording_client.h"

namespace rollfs {

// Appends during each burst and every few seconds, and sometimes reads up to the end. It is the
// only user of `log` on its node.
Task<> append_to_log(Workload& workload, SimulatedNode& node, IncarnationIndex first_incarnation,
                     FileToken log, const bool& should_stop);

}  // namespace rollfs
