#include "node/control/control_protocol.h"

#include <unistd.h>

#include <algorithm>

#include "membership/eviction_policy.h"
#include "node/control/format_status.h"
#include "node/control/work_report.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr int kMaxMessageDepth = 32;

bool exceeds_depth(const Json& value, int max_depth) {
  return value.is_structured() &&
         (max_depth == 0 || std::ranges::any_of(value, [&](const Json& child) {
            return exceeds_depth(child, max_depth - 1);
          }));
}

std::string_view get_state_name(NodeState state) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"stopped", "joining", "serving", "leaving"});
  return kNames.at(static_cast<size_t>(state));
}

Json encode_member(const Member& member) {
  return {{"node_id", member.id.slot},
          {"incarnation", member.id.incarnation},
          {"name", member.node_name},
          {"is_suspect", member.is_suspect},
          {"demotion_cause", member.is_suspect ? Json(format_demotion_cause(member)) : Json()},
          {"address", Address{member.host, member.port}.to_string()},
          {"failure_domain", member.get_failure_domain()},
          {"software_version", member.software_version},
          {"supported_protocol_versions", encode_versions(member.supported_versions)}};
}

void add_view(Json& output, const View& view, NodeId self) {
  output["node_id"] = self.slot;
  output["incarnation"] = self.incarnation;
  output["protocol_version"] = format_version(view.active_version);
  output["view_epoch"] = view.epoch;
  output["withheld_range_count"] = view.quarantine.withheld_ranges.size();
  output["redirection_count"] = view.quarantine.redirections.size();
  output["is_spare_space_exhausted"] = view.quarantine.is_exhausted;
  output["mastered_shard_count"] =
      std::ranges::count(view.shards, self.slot, &ShardAssignment::master);
  for (const Member& member : view.members) {
    output["members"].push_back(encode_member(member));
    if (member.id == self) {
      output["address"] = output["members"].back()["address"];
    }
  }
  for (const EvictionRecord& record : view.evictions) {
    const bool has_rejoined =
        std::ranges::count(view.members, record.node_name, &Member::node_name) > 0;
    output["evictions"].push_back({{"name", record.node_name},
                                   {"cause", format_eviction_cause(record.cause)},
                                   {"view_epoch", record.epoch},
                                   {"has_rejoined", has_rejoined}});
  }
  for (const PendingRecovery& recovery : view.recoveries) {
    output["recoveries"].push_back({{"node_id", recovery.id.slot},
                                    {"incarnation", recovery.id.incarnation},
                                    {"replayer_node_id", recovery.replayer.slot}});
  }
}

}  // namespace

Result<Json> parse_control_message(std::string_view text) {
  Json message = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (message.is_discarded() || exceeds_depth(message, kMaxMessageDepth)) {
    return make_error(EINVAL, "the message is not JSON of at most {} levels", kMaxMessageDepth);
  }
  return message;
}

std::string serialize_control_message(const Json& message) {
  return message.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string replace_invalid_utf8(std::string_view text) {
  return Json::parse(serialize_control_message(text));
}

Json encode_versions(const std::vector<ProtocolVersion>& versions) {
  Json list = Json::array();
  std::ranges::transform(versions, std::back_inserter(list), format_version);
  return list;
}

Json encode_status(const NodeStatus& status) {
  Json output = {{"name", status.name},
                 {"pid", ::getpid()},
                 {"software_version", ROLLFS_VERSION},
                 {"state", get_state_name(status.state)},
                 {"rejoin_count", status.rejoin_count},
                 {"last_error", status.last_error},
                 {"node_id", nullptr},
                 {"incarnation", nullptr},
                 {"address", nullptr},
                 {"protocol_version", nullptr},
                 {"view_epoch", nullptr},
                 {"is_coordinator", status.is_coordinator},
                 {"remaining_lease_ms", status.remaining_lease / 1ms},
                 {"mastered_shard_count", 0},
                 {"members", Json::array()},
                 {"recoveries", Json::array()},
                 {"evictions", Json::array()},
                 {"withheld_range_count", 0},
                 {"redirection_count", 0},
                 {"is_spare_space_exhausted", false},
                 {"orphan_count", status.filesystem.orphan_count},
                 {"lock_resource_count", status.locks.mastered_resource_count},
                 {"cached_lock_count", status.locks.cached_lock_count},
                 {"lock_messages_sent", status.locks.messages_sent},
                 {"cached_data_size", status.filesystem.cached_data_size},
                 {"spare_data_size", status.filesystem.spare_data_size},
                 {"cached_metadata_size", status.filesystem.cached_metadata_size},
                 {"cached_inode_count", status.filesystem.cached_inode_count},
                 {"commit_count", status.filesystem.commit_count}};
  output.update(encode_format_status(status));
  output["counters"] = encode_work_counters();
  if (status.id && status.view) {
    add_view(output, *status.view, *status.id);
  }
  return output;
}

Json encode_peer_filter(const TrafficFilter& filter) {
  Json peers = Json::array();
  for (const Address& peer : filter.peers) {
    peers.push_back(peer.to_string());
  }
  return {{"command", kFilterPeersCommand},
          {"incoming", filter.blocks_incoming},
          {"outgoing", filter.blocks_outgoing},
          {"peers", peers}};
}

Result<TrafficFilter> decode_peer_filter(const Json& request) {
  TrafficFilter filter;
  filter.blocks_incoming = TRY(get_control_argument<bool>(request, "incoming"));
  filter.blocks_outgoing = TRY(get_control_argument<bool>(request, "outgoing"));
  const auto peers = TRY(get_control_argument<std::vector<std::string>>(request, "peers"));
  for (const std::string& peer : peers) {
    Address address = TRY(parse_address(peer));
    filter.peers.push_back(std::move(address));
  }
  return filter;
}

}  // namespace rollfs
