// The control commands that act on the node.
#pragma once

#include "node/control/control_server.h"
#include "node/node.h"

namespace rollfs {

// `node` must outlive the table.
ControlCommandTable make_node_commands(Node& node);

}  // namespace rollfs
