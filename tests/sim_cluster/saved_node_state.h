// The state that a node saves in a live upgrade, outside of an upgrade.
#pragma once

#include "sim_cluster/simulated_node.h"

namespace rollfs {

// Each file is the state of a master with file locks, references and undelivered messages.
std::string get_golden_node_state_path(uint32_t format);
Bytes read_golden_node_state(uint32_t format);

// Restores `state` into an incarnation that never runs, on the stopped `node`, and saves it again,
// by default in the same format.
Result<Bytes> reencode_node_state(SimulatedNode& node, uint32_t format, Bytes state);

}  // namespace rollfs
