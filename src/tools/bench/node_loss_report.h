// The text and JSON reports of the node-loss workload.
#pragma once

#include "tools/bench/node_loss.h"

namespace rollfs {

std::string format_node_loss_text(const NodeLossOptions& options, const NodeLossReport& report);
std::string format_node_loss_json(const NodeLossOptions& options, const NodeLossReport& report);

}  // namespace rollfs
