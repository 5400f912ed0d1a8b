#include "membership/registration_expiry.h"

#include <algorithm>
#include <set>

#include "format/view_codec.h"
#include "rpc/protocol_version.h"

namespace rollfs {

void record_departure(View& next, const std::string& node_name) {
  if (has_feature(next.active_version, kRegistrationExpiryFeature)) {
    erase_departure(next, node_name);
    next.departures.insert(
        std::ranges::lower_bound(next.departures, node_name, {}, &Departure::node_name),
        {node_name, next.epoch});
  }
}

void expire_registrations(View& next) {
  if (!has_feature(next.active_version, kRegistrationExpiryFeature) ||
      next.registered_nodes.size() <= next.members.size()) {
    return;
  }
  std::set<std::string_view> member_names;
  for (const Member& member : next.members) {
    member_names.insert(member.node_name);
  }
  struct AbsentNode {
    uint64_t departure_epoch = 0;
    const RegisteredNode* node = nullptr;
    size_t size = 0;
  };
  std::vector<AbsentNode> absent_nodes;
  size_t total_size = 0;
  auto departure = next.departures.begin();
  for (const RegisteredNode& node : next.registered_nodes) {
    while (departure != next.departures.end() && departure->node_name < node.name) {
      ++departure;
    }
    if (!member_names.contains(node.name)) {
      const bool is_dated = departure != next.departures.end() && departure->node_name == node.name;
      absent_nodes.push_back(
          {is_dated ? departure->epoch : 0, &node,
           get_encoded_size(node) + (is_dated ? get_encoded_size(*departure) : 0)});
      total_size += absent_nodes.back().size;
    }
  }
  std::vector<std::string> expired_names;
  while (total_size > kMaxAbsentRegistrationSize) {
    const auto oldest = std::ranges::min_element(absent_nodes, {}, &AbsentNode::departure_epoch);
    total_size -= oldest->size;
    expired_names.push_back(oldest->node->name);
    absent_nodes.erase(oldest);
  }
  for (const std::string& name : expired_names) {
    erase_registration(next, name);
  }
}

void erase_departure(View& next, const std::string& node_name) {
  const auto range =
      std::ranges::equal_range(next.departures, node_name, {}, &Departure::node_name);
  next.departures.erase(range.begin(), range.end());
}

void erase_eviction(View& next, const std::string& node_name) {
  std::erase_if(next.evictions, [&](const auto& record) { return record.node_name == node_name; });
}

void erase_registration(View& next, const std::string& node_name) {
  erase_departure(next, node_name);
  erase_eviction(next, node_name);
  const auto range =
      std::ranges::equal_range(next.registered_nodes, node_name, {}, &RegisteredNode::name);
  next.registered_nodes.erase(range.begin(), range.end());
}

}  // namespace rollfs
