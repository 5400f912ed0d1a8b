#include "node/control/node_commands.h"

#include "node/control/cluster_commands.h"
#include "node/control/control_protocol.h"
#include "node/control/quota_commands.h"
#include "node/control/scrub_commands.h"
#include "node/control/snapshot_commands.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

Task<Result<Json>> handle_status(Node& node, ControlRequest request) {
  Json output = co_await describe_damaged_files(node);
  NodeStatus status = node.get_status();
  if (request.message.contains(kOmitViewArgument)) {
    status.view.reset();
  }
  output.update(encode_status(status));
  co_return output;
}

Task<Result<Json>> handle_filter_peers(Node& node, ControlRequest request) {
  const TrafficFilter filter = CO_TRY(decode_peer_filter(request.message));
  node.set_peer_filter(filter);
  co_return Json();
}

}  // namespace

ControlCommandTable make_node_commands(Node& node) {
  ControlCommandTable commands;
  commands.emplace(kStatusCommand, std::bind_front(handle_status, std::ref(node)));
  commands.emplace(kFilterPeersCommand, std::bind_front(handle_filter_peers, std::ref(node)));
  add_cluster_commands(commands, node);
  add_scrub_commands(commands, node);
  add_snapshot_commands(commands, node);
  add_quota_commands(commands, node);
  return commands;
}

}  // namespace rollfs
