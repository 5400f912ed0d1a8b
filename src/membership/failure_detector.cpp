#include "membership/failure_detector.h"

#include "base/probe.h"

namespace rollfs {
namespace {

void append_reported_links(std::vector<FailedLink>& links, const View& view,
                           const Heartbeat& heartbeat) {
  for (const UnreachablePeer& peer : heartbeat.unreachable_peers) {
    if (const Member* member = find_reported_member(view, heartbeat, peer.slot)) {
      links.push_back({heartbeat.id, member->id, peer.duration});
    }
  }
}

// Evicts the members whose loss of the disk is overdue, and marks the links that are.
void apply_history(ClusterHealth& cluster, std::vector<FailedLink>& links,
                   const std::map<NodeId, Duration>& disk_silences, FailureHistory& history,
                   const Timeouts& timeouts, TimePoint now) {
  std::vector<FailedLink> failures = links;
  for (const auto& [id, silence] : disk_silences) {
    failures.push_back({id, id, silence});
  }
  history.record_failures(failures, timeouts, now);
  for (const auto& [id, silence] : disk_silences) {
    if (history.is_overdue({id, id, silence}, timeouts, now)) {
      count_probe("membership.disk_loss_overdue");
      cluster.evictions.emplace(id, EvictionCause::kDiskLost);
    }
  }
  for (FailedLink& link : links) {
    // A peer that does not run fails its links too, and the reporter is not to blame for that.
    if (!disk_silences.contains(link.second)) {
      link.earlier_duration = history.get_earlier_duration(link, now);
      link.is_overdue = history.is_overdue(link, timeouts, now);
    }
  }
}

void evict_for_failed_links(ClusterHealth& cluster, std::vector<FailedLink> links,
                            const FailureGraph& recent_failures, const View& view, NodeId own_id) {
  const auto is_departing = [&](NodeId id) {
    return cluster.leaving.contains(id) || cluster.evictions.contains(id);
  };
  std::erase_if(links, [&](const FailedLink& link) {
    return is_departing(link.first) || is_departing(link.second);
  });
  const size_t member_count =
      view.members.size() - cluster.leaving.size() - cluster.evictions.size();
  for (const NodeId id :
       select_link_victims(links, recent_failures, own_id, member_count, view.timeouts)) {
    cluster.evictions.emplace(id, EvictionCause::kLinkFailed);
  }
  std::erase_if(cluster.reachable, is_departing);
  std::erase_if(cluster.unreachable, is_departing);
}

void apply_reports(ClusterHealth& cluster, MembershipContext& context, LocalMember& member) {
  const View& view = *member.get_view();
  const TimePoint now = context.loop.get_time();
  LagDetector& detector = member.get_lag_detector();
  for (const NodeId id : view.get_member_ids()) {
    const Heartbeat* heartbeat =
        id == member.get_id() ? nullptr : context.monitor.find_heartbeat(id);
    if (heartbeat != nullptr) {
      detector.record_heartbeat(*heartbeat, now);
      if (heartbeat->stall) {
        cluster.stalls.emplace(id, *heartbeat->stall);
      }
    }
  }
  if (const std::optional<StallReport>& stall = member.get_stall()) {
    cluster.stalls.emplace(member.get_id(), *stall);
  }
  detector.classify_members(view, now);
  for (const NodeId id : view.get_member_ids()) {
    cluster.has_failure |= detector.has_severe_lag(id);
    if (const auto cause = detector.find_eviction_cause(id);
        cause && id != member.get_id() && !cluster.leaving.contains(id)) {
      cluster.evictions.emplace(id, *cause);
    }
  }
}

}  // namespace

Task<Result<ClusterHealth>> assess_cluster(MembershipContext& context, LocalMember& member,
                                           FirstSequences& first_sequences) {
  const NodeId own_id = member.get_id();
  std::vector<NodeId> ids = member.get_view()->get_member_ids();
  std::erase(ids, own_id);
  for (const NodeId id : ids) {
    context.messenger.probe_peer(id);
  }
  CO_TRY(co_await member.observe_members(ids));

  const View& view = *member.get_view();
  const std::vector<LinkFailure> link_failures = context.messenger.get_link_failures();
  ClusterHealth cluster;
  std::vector<FailedLink> links;
  std::map<NodeId, Duration> disk_silences;  // Of the members that have missed a heartbeat.
  std::set<NodeId> unproven_ids;  // Their heartbeats have not changed under this coordinator.
  std::erase_if(first_sequences,
                [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  for (const NodeId id : ids) {
    if (view.find_member(id) == nullptr) {
      continue;
    }
    const Heartbeat* heartbeat = context.monitor.find_heartbeat(id);
    const MemberHealth health = member.get_health(id, link_failures);
    if (heartbeat != nullptr && heartbeat->is_leaving) {
      cluster.leaving.insert(id);
    } else if (const auto cause = find_eviction_cause(health, view.timeouts)) {
      cluster.evictions.emplace(id, *cause);
    } else if (has_missed_heartbeat(health, view.timeouts)) {
      disk_silences.emplace(id, health.disk_silence);
    } else if (heartbeat != nullptr) {
      const bool is_reachable = health.network_silence == Duration{} && !health.refuses_connections;
      (is_reachable ? cluster.reachable : cluster.unreachable).push_back(id);
      if (first_sequences.try_emplace(id, heartbeat->sequence).first->second ==
          heartbeat->sequence) {
        unproven_ids.insert(id);
      }
      append_reported_links(links, view, *heartbeat);
      if (!is_reachable) {
        links.push_back({own_id, id, health.network_silence});
      }
    }
  }
  const TimePoint now = context.loop.get_time();
  cluster.has_failure = !links.empty() || !disk_silences.empty();
  apply_reports(cluster, context, member);
  std::erase_if(links, [&](const FailedLink& link) {
    return link.duration < get_congested_link_timeout(view.timeouts) &&
           member.get_lag_detector().is_link_congested(link.first, link.second);
  });
  FailureHistory& history = member.get_failure_history();
  apply_history(cluster, links, disk_silences, history, view.timeouts, now);
  // The link to a node that does not run can time out before a new coordinator sees its silence.
  std::erase_if(links, [&](const FailedLink& link) {
    return disk_silences.contains(link.second) || unproven_ids.contains(link.second);
  });
  evict_for_failed_links(cluster, std::move(links), history.get_recent_failures(view.timeouts, now),
                         view, own_id);
  co_return cluster;
}

}  // namespace rollfs
