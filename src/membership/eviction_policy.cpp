#include "membership/eviction_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "rpc/messenger.h"

namespace rollfs {
namespace {

void remove_node(FailureGraph& graph, NodeId id) {
  const auto node = graph.extract(id);
  for (const NodeId peer : node.mapped()) {
    std::set<NodeId>& peer_links = graph.at(peer);
    peer_links.erase(id);
    if (peer_links.empty()) {
      graph.erase(peer);
    }
  }
}

std::string describe_observation(EvictionCause cause, const Timeouts& timeouts) {
  switch (cause) {
    case EvictionCause::kProcessDead:
      return "its address refuses connections and its heartbeat has stopped";
    case EvictionCause::kSilent:
      return fmt::format("no heartbeat on the disk and no answer on the network for {} ms",
                         timeouts.silence / 1ms);
    case EvictionCause::kDiskLost:
      return fmt::format(
          "its heartbeats have failed to reach the disk for {} ms, or after other failures",
          timeouts.partial_failure / 1ms);
    case EvictionCause::kLinkFailed:
      return fmt::format(
          "it reaches the disk, but a network link to another member has failed for {} ms, or "
          "after other failures",
          get_link_timeout(timeouts) / 1ms);
    case EvictionCause::kKeyRemoved:
      return "its reservation key is no longer registered on the disk";
    case EvictionCause::kReplaced:
      return "it ended its membership after an error and asks to join again";
    case EvictionCause::kRequested:
      return "an administrator ran `rollfs node evict`";
    case EvictionCause::kSlowDisk:
      return "its disk path is too slow to keep a lease or to coordinate, unlike the others";
    case EvictionCause::kMostlyStopped:
      return "its daemon is stopped, swapped out or without a CPU most of the time";
    case EvictionCause::kFlappingLink:
      return "its network link fails most of the time, or its round trips take over 400 ms";
    case EvictionCause::kStuck:
      return "it keeps other members waiting, and waits for neither a member nor the disk";
    case EvictionCause::kDeadlock:
      return "it holds the last lock in a cycle of members that wait for each other";
  }
  return "unknown";
}

}  // namespace

bool is_caused_by_lag(EvictionCause cause) {
  return cause >= EvictionCause::kSlowDisk && cause <= EvictionCause::kFlappingLink;
}

std::string_view format_demotion_cause(const Member& member) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"unreachable", "slow_disk", "slow_process", "slow_link"});
  return kNames.at(static_cast<size_t>(member.lag_cause));
}

std::string_view format_eviction_cause(EvictionCause cause) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"process_dead", "silent", "disk_lost", "link_failed", "key_removed", "replaced", "requested",
       "slow_disk", "mostly_stopped", "flapping_link", "stuck", "deadlock"});
  return kNames.at(static_cast<size_t>(cause));
}

std::string explain_eviction_cause(EvictionCause cause, const Timeouts& timeouts) {
  return fmt::format("{}: {}", format_eviction_cause(cause), describe_observation(cause, timeouts));
}

bool has_missed_heartbeat(const MemberHealth& health, const Timeouts& timeouts) {
  return health.disk_silence >= 2 * timeouts.heartbeat_interval ||
         (health.refuses_connections && health.heartbeat_age >= timeouts.lease);
}

std::optional<EvictionCause> find_eviction_cause(const MemberHealth& health,
                                                 const Timeouts& timeouts) {
  // A firewall can refuse connections too, so the disk has to confirm that the process is dead.
  if (health.refuses_connections && has_missed_heartbeat(health, timeouts)) {
    return EvictionCause::kProcessDead;
  }
  if (health.has_heartbeat &&
      std::min(health.disk_silence, health.network_silence) >= timeouts.silence) {
    return EvictionCause::kSilent;
  }
  if (health.disk_silence >= timeouts.partial_failure) {
    return EvictionCause::kDiskLost;
  }
  return std::nullopt;
}

void add_failed_link(FailureGraph& graph, NodeId first, NodeId second) {
  if (first != second) {
    graph[first].insert(second);
    graph[second].insert(first);
  }
}

std::vector<NodeId> select_link_victims(const std::vector<FailedLink>& links,
                                        const FailureGraph& recent_failures, NodeId coordinator,
                                        size_t member_count, const Timeouts& timeouts) {
  const auto has_timed_out = [&](const FailedLink& link) {
    return link.is_overdue || link.duration >= get_link_timeout(timeouts);
  };
  if (std::ranges::none_of(links, has_timed_out)) {
    return {};
  }
  // The links of one partition are noticed at different times, so younger failures count too.
  FailureGraph graph;
  FailureGraph timed_out;
  for (const FailedLink& link : links) {
    if (has_timed_out(link)) {
      add_failed_link(timed_out, link.first, link.second);
    }
    if (link.duration + link.earlier_duration >= get_noise_threshold(timeouts)) {
      add_failed_link(graph, link.first, link.second);
    }
  }
  const std::set<NodeId> unreachable =
      graph.contains(coordinator) ? graph.at(coordinator) : std::set<NodeId>();

  std::vector<NodeId> victims;
  // Members test only some links, so the graph understates the sizes of the sides of a partition.
  // The coordinator tests all. Its side prevails over a partitioned member if it is at least half.
  const bool has_majority = 2 * unreachable.size() <= member_count;
  std::vector<NodeId> losing_side;
  for (const auto& [id, peers] : graph) {
    if (unreachable.contains(id) == has_majority) {
      losing_side.push_back(id);
    }
  }
  const auto is_unreachable = [&](NodeId id) { return unreachable.contains(id); };
  for (const NodeId id : losing_side) {
    const auto node = graph.find(id);
    if (node != graph.end() && (has_majority ? node->second.size() > 1
                                             : std::ranges::any_of(node->second, is_unreachable))) {
      victims.push_back(id);
      remove_node(graph, id);
    }
  }
  // In a large cluster, all witnesses of a few partitioned members are on their own side.
  if (has_majority && member_count > kMaxSmallClusterSize &&
      2 * victims.size() > unreachable.size()) {
    for (const NodeId id : unreachable) {
      if (graph.contains(id)) {
        victims.push_back(id);
        remove_node(graph, id);
      }
    }
  }
  // A greedy vertex cover, which is optimal for an isolated member and for a two-sided partition.
  const auto get_priority = [&](const FailureGraph::value_type& node) {
    const auto recent = recent_failures.find(node.first);
    const size_t recent_count = recent == recent_failures.end() ? 0 : recent->second.size();
    return std::tuple(node.second.size(), recent_count, node.first != coordinator,
                      unreachable.contains(node.first), node.first.incarnation, node.first.slot);
  };
  // A younger failure alone evicts nobody: it can be the pause of a member, with its own timeout.
  const auto is_candidate = [&](const FailureGraph::value_type& node) {
    return std::ranges::any_of(timed_out[node.first],
                               [&](NodeId peer) { return node.second.contains(peer); });
  };
  const auto get_rank = [&](const auto& node) {
    return std::pair(is_candidate(node), get_priority(node));
  };
  while (std::ranges::any_of(graph, is_candidate)) {
    victims.push_back(std::ranges::max_element(graph, {}, get_rank)->first);
    remove_node(graph, victims.back());
  }
  std::ranges::sort(victims);
  return victims;
}

}  // namespace rollfs
