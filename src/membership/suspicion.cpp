#include "membership/suspicion.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "membership/eviction_policy.h"
#include "rpc/protocol_version.h"

namespace rollfs {

bool SuspicionTracker::observe_links(const View& view, const Messenger& messenger, TimePoint now) {
  std::erase_if(histories_, [&](const auto& entry) {
    return now - entry.second.failure_time >= kHistoryDuration;
  });
  std::erase_if(suspicions_, [&](const auto& entry) {
    return entry.first.incarnation <= view.epoch && view.find_member(entry.first) == nullptr;
  });
  const std::vector<LinkFailure> failures = messenger.get_link_failures();
  // Silence proves nothing if this node is the one that is cut off, so half must be responding.
  const size_t responding_count = 1 + messenger.get_responsive_peer_count() +
                                  std::ranges::count(failures, true, &LinkFailure::is_process_dead);
  const bool is_connected = 2 * responding_count >= view.members.size();
  // LinkFailure::duration is rounded down by up to 100 ms.
  const Duration timeout = std::max<Duration>(view.timeouts.heartbeat_interval, 500ms) - 100ms;

  bool has_changes = false;
  for (const Member& member : view.members) {
    const auto failure = std::ranges::lower_bound(failures, member.id, {}, &LinkFailure::peer);
    const bool has_failure = failure != failures.end() && failure->peer == member.id;
    const bool is_failing = has_failure && (member.is_unreachable() || failure->is_process_dead ||
                                            (is_connected && failure->duration >= timeout));
    const auto suspicion = suspicions_.find(member.id);
    // A suspect of the previous coordinator starts a new demotion backoff.
    const bool is_inherited = member.is_suspect && suspicion == suspicions_.end();
    if (is_failing || is_inherited ||
        lag_detector_.get_demotion_cause(member.id) != LagCause::kNone) {
      record_failure(member, is_failing || (is_inherited && member.is_unreachable()), now);
    } else if (suspicion != suspicions_.end()) {
      suspicion->second.is_failing = false;
    }
    has_changes |= member.is_suspect != is_suspect(view, member, now);
  }
  return has_changes;
}

void SuspicionTracker::mark_suspects(View& next, TimePoint now) {
  for (Member& member : next.members) {
    if (const auto history = histories_.find(member.node_name);
        history != histories_.end() && member.id.incarnation == next.epoch) {
      suspicions_[member.id] = {.backoff_end = now + history->second.demotion_backoff};
    }
    const bool was_suspect = std::exchange(member.is_suspect, is_suspect(next, member, now));
    const LagCause earlier_cause = std::exchange(member.lag_cause, get_lag_cause(member, now));
    if (member.lag_cause != LagCause::kNone && member.lag_cause != earlier_cause) {
      count_probe("membership.demoted");
      log_warning("view {} demotes node {} ({}): {}: {}", next.epoch, member.id.slot,
                  member.node_name, format_demotion_cause(member),
                  lag_detector_.describe_lag(member.id));
    } else if (was_suspect != member.is_suspect) {
      count_probe(member.is_suspect ? "membership.suspected" : "membership.suspicion_cleared");
      log_info("view {} {} node {} ({})", next.epoch, member.is_suspect ? "suspects" : "clears",
               member.id.slot, member.node_name);
    }
  }
}

LagCause SuspicionTracker::get_lag_cause(const Member& member, TimePoint now) const {
  if (!member.is_suspect) {
    return LagCause::kNone;
  }
  const Suspicion& suspicion = suspicions_.at(member.id);
  return now < suspicion.link_backoff_end ? LagCause::kNone : suspicion.lag_cause;
}

void SuspicionTracker::record_failure(const Member& member, bool is_unreachable, TimePoint now) {
  History& history = histories_[member.node_name];
  Suspicion& suspicion = suspicions_[member.id];
  if (!suspicion.is_failing) {
    history.demotion_backoff =
        std::clamp(2 * history.demotion_backoff, kMinDemotionBackoff, kMaxDemotionBackoff);
  }
  history.failure_time = now;
  suspicion.is_failing = true;
  suspicion.backoff_end = now + history.demotion_backoff;
  if (is_unreachable) {
    suspicion.link_backoff_end = suspicion.backoff_end;
  }
  const LagCause cause = lag_detector_.get_demotion_cause(member.id);
  suspicion.lag_cause = cause != LagCause::kNone ? cause : member.lag_cause;
}

bool SuspicionTracker::is_suspect(const View& view, const Member& member, TimePoint now) const {
  const auto suspicion = suspicions_.find(member.id);
  // Shards that move now would wait for the recovery if this member failed again.
  const bool must_wait = member.is_suspect && !view.recoveries.empty();
  return member.id != view.coordinator && suspicion != suspicions_.end() &&
         (now < suspicion->second.backoff_end || must_wait);
}

}  // namespace rollfs
