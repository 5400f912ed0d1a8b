// A client that only rereads one rarely written file.
#pragma once

#include "node/recording_client.h"

namespace rollfs {

// Reads kPolledFile several times a second, and with `is_writer` sometimes overwrites it. A reader
// serves from its cache and blocks on nothing, so only the lease keeps it from returning old data
// after its eviction. Runs until `should_stop` is set.
Task<> poll_shared_file(Workload& workload, SimulatedNode& node, IncarnationIndex first_incarnation,
                        bool is_writer, const bool& should_stop);

}  // namespace rollfs
