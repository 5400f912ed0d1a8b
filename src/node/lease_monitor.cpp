#include "node/lease_monitor.h"

#include "base/log.h"
#include "membership/witnesses.h"

namespace rollfs {
namespace {

constexpr Duration kLeasePollInterval = 100ms;
constexpr Duration kProbeInterval = 4s;  // Messenger::probe_peer() lasts for 5 s.
// One silent witness can have evicted this node and all that acknowledge it. So a mere majority
// stands for an outage of the disk only for this long after the lease expiry.
constexpr Duration kMajorityTimeout = 30s;
// So can a silent member outside the sample, or the successor of a member that has ended.
constexpr Duration kLinkFailureTimeout = 90s;
// From kMajorityTimeout on, each round probes this many further members.
constexpr size_t kExtraProbeCount = 8;

struct WitnessCounts {
  size_t acknowledging = 1;  // Includes this node.
  size_t silent = 0;
  bool has_lost_member = false;  // Any member is silent or has ended.

  [[nodiscard]] bool has_majority() const { return acknowledging > silent; }
};

WitnessCounts count_witnesses(Incarnation& incarnation) {
  const Membership& membership = incarnation.get_membership();
  const std::vector<LinkFailure> failures = incarnation.get_messenger().get_link_failures();
  const Duration silence = membership.get_view()->timeouts.silence;
  WitnessCounts counts;
  counts.has_lost_member = std::ranges::any_of(failures, [silence](const LinkFailure& failure) {
    return failure.is_process_dead || failure.duration >= silence;
  });
  for (const NodeId witness : list_witnesses(*membership.get_view(), membership.get_node_id())) {
    const auto failure = std::ranges::find(failures, witness, &LinkFailure::peer);
    // A witness that had dropped this node before its process ended still counts.
    if (failure != failures.end() && failure->is_process_dead &&
        failure->duration_before_refusal < silence) {
      continue;
    }
    const bool is_silent = failure != failures.end() && failure->duration >= silence;
    ++(is_silent ? counts.silent : counts.acknowledging);
  }
  return counts;
}

Task<> probe_witnesses(EventLoop& loop, Incarnation& incarnation) {
  const Membership& membership = incarnation.get_membership();
  for (size_t index = membership.get_node_id().slot;;) {
    co_await sleep_for(loop, kProbeInterval);
    const View& view = *membership.get_view();
    std::vector<NodeId> peers = list_witnesses(view, membership.get_node_id());
    if (loop.get_time() >= incarnation.get_lease_expiry() + kMajorityTimeout) {
      std::generate_n(std::back_inserter(peers), kExtraProbeCount,
                      [&] { return view.members[++index % view.members.size()].id; });
    }
    std::erase(peers, membership.get_node_id());
    for (const NodeId peer : peers) {
      incarnation.get_messenger().probe_peer(peer);
    }
  }
}

Task<Result<>> wait_for_lease(EventLoop& loop, Incarnation& incarnation) {
  TaskScope scope(loop);
  scope.spawn(probe_witnesses(loop, incarnation));
  co_return co_await incarnation.get_membership().wait_for_lease_renewal();
}

}  // namespace

Task<Result<>> monitor_lease(EventLoop& loop, Incarnation& incarnation, WaitQueue& lease_extended) {
  TimePoint announced_expiry;
  while (true) {
    CO_TRY(co_await wait_for_lease(loop, incarnation));
    const TimePoint expiry = incarnation.get_membership().get_lease_expiry();
    if (expiry > announced_expiry) {
      announced_expiry = expiry;
      lease_extended.notify_all();
    }
    co_await sleep_until(std::min(expiry, loop.get_time() + kLeasePollInterval));
    if (const Duration time_since_expiry = loop.get_time() - incarnation.get_lease_expiry();
        time_since_expiry >= 0s && incarnation.get_lease_expiry() == expiry) {
      log_warning(
          "the lease expired {} ms ago, so calls stall: the disk has not completed a heartbeat, "
          "or this process did not run",
          time_since_expiry / 1ms);
    }
  }
}

bool is_disk_outage_likely(Incarnation& incarnation, TimePoint now) {
  const WitnessCounts counts = count_witnesses(incarnation);
  if (counts.silent > 0) {
    return counts.has_majority() && now < incarnation.get_lease_expiry() + kMajorityTimeout;
  }
  return !counts.has_lost_member || now < incarnation.get_lease_expiry() + kLinkFailureTimeout;
}

Task<> fail_when_isolated(EventLoop& loop, Incarnation& incarnation) {
  TaskScope scope(loop);
  scope.spawn(probe_witnesses(loop, incarnation));
  do {
    co_await sleep_for(loop, kLeasePollInterval);
  } while (loop.get_time() < incarnation.get_lease_expiry() ||
           count_witnesses(incarnation).has_majority());
  incarnation.record_failure(
      {ETIMEDOUT, "the node has lost its lease and its peers during a live upgrade"});
}

}  // namespace rollfs
