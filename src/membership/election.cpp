#include "membership/election.h"

#include "membership/fencing.h"
#include "membership/lost_view.h"
#include "membership/retry.h"
#include "membership/stale_keys.h"

namespace rollfs {
namespace {

// The deputies are the last two members that are neither suspects nor the coordinator.
bool is_deputy(const View& view, NodeId id) {
  constexpr size_t kDeputyCount = 2;
  size_t count = 0;
  for (auto member = view.members.rbegin(); member != view.members.rend() && count < kDeputyCount;
       ++member) {
    if (!member->is_suspect && member->id != view.coordinator) {
      if (member->id == id) {
        return true;
      }
      ++count;
    }
  }
  return false;
}

class CoordinatorWatcher {
 public:
  CoordinatorWatcher(MembershipContext& context, LocalMember& member)
      : context_(context), member_(member) {}

  Task<> wait_for_reservation() {
    while (true) {
      const TimePoint start_time = context_.loop.get_time();
      const Result<bool> is_holder = co_await check_coordinator();
      if (is_holder && *is_holder) {
        co_return;
      }
      const TimePoint deadline = start_time + member_.get_timeouts().heartbeat_interval;
      while (!has_coordinator_changed() && context_.loop.get_time() < deadline) {
        co_await member_.wait_for_change(deadline);
      }
    }
  }

 private:
  [[nodiscard]] bool has_coordinator_changed() const {
    const View& view = *member_.get_view();
    return view.coordinator != view_coordinator_ || view.writer_key != view_writer_key_;
  }

  // A new holder has one lease duration to commit a view.
  [[nodiscard]] bool is_holder_new() const {
    return context_.loop.get_time() < holder_change_time_ + member_.get_timeouts().lease;
  }

  // Returns true if this member has taken the reservation.
  Task<Result<bool>> check_coordinator() {
    if (has_coordinator_changed()) {
      watched_ = view_coordinator_ = member_.get_view()->coordinator;
      holder_ = view_writer_key_ = member_.get_view()->writer_key;
      holder_change_time_ = TimePoint::min();
    }
    if (watched_ == member_.get_id()) {
      if (is_holder_new() && holder_ != context_.key) {
        co_return false;
      }
      const bool is_holder =
          CO_TRY(co_await acquire_reservation(context_.disk, context_.key, holder_));
      if (!is_holder) {
        CO_TRY(co_await refresh_holder());
      }
      co_return is_holder;
    }
    CO_TRY(co_await member_.observe_members({watched_}));
    if (const Heartbeat* heartbeat = context_.monitor.find_heartbeat(watched_)) {
      member_.announce_epoch(heartbeat->view_epoch);
      const std::pair version(heartbeat->id, heartbeat->sequence);
      if (std::exchange(inherited_version_, version) != version) {
        member_.inherit_observations(*heartbeat);
      }
    }
    const Timeouts& timeouts = member_.get_timeouts();
    const MemberHealth health =
        member_.get_health(watched_, context_.messenger.get_link_failures());
    const std::optional<EvictionCause> lag_cause = co_await classify_lag(health);
    if (!lag_cause && !has_missed_heartbeat(health, timeouts) && health.has_heartbeat) {
      co_return false;
    }
    CO_TRY(co_await refresh_holder());
    const std::optional<EvictionCause> cause = lag_cause ? lag_cause : classify_silence(health);
    if (!cause || is_holder_new()) {
      co_return false;
    }
    // A member that has been evicted without noticing must not depose the coordinator.
    const ViewPointer newest_view =
        member_.select_newer_view(CO_TRY(co_await context_.store.read_newest_view()));
    if (newest_view->find_member(member_.get_id()) == nullptr) {
      member_.accept_removal(*newest_view);
      co_return false;
    }
    count_probe("membership.coordinator_preempted");
    log_warning("taking over from coordinator {}: {}", watched_.slot,
                explain_eviction_cause(*cause, member_.get_timeouts()));
    member_.get_depositions() = {{watched_, *cause}};
    co_return co_await acquire_reservation(context_.disk, context_.key, holder_);
  }

  // A coordinator that lags would take too long to evict itself. While it does, the deputies read
  // all heartbeats and apply its rules.
  Task<std::optional<EvictionCause>> classify_lag(MemberHealth health) {
    const ViewPointer view = member_.get_view();
    const Heartbeat* heartbeat = context_.monitor.find_heartbeat(watched_);
    if (heartbeat == nullptr || !heartbeat->lag || !is_deputy(*view, member_.get_id())) {
      co_return std::nullopt;
    }
    LagDetector& detector = member_.get_lag_detector();
    detector.record_heartbeat(*heartbeat, context_.loop.get_time());
    if (detector.has_severe_lag(watched_) || member_.is_coordinator_link_failing() ||
        has_missed_heartbeat(health, view->timeouts)) {
      std::vector<NodeId> ids = view->get_member_ids();
      std::erase(ids, member_.get_id());
      HeartbeatMonitor monitor(context_.loop, context_.disk, context_.superblock);
      std::ignore = co_await monitor.read_heartbeats(ids);
      for (const NodeId id : ids) {
        if (const Heartbeat* other = monitor.find_heartbeat(id)) {
          detector.record_heartbeat(*other, context_.loop.get_time());
        }
      }
    }
    detector.classify_members(*view, context_.loop.get_time());
    co_return detector.find_eviction_cause(watched_);
  }

  // Applies the rules that the coordinator applies to the heartbeats of the other members.
  std::optional<EvictionCause> classify_silence(const MemberHealth& health) {
    const Timeouts& timeouts = member_.get_timeouts();
    const TimePoint now = context_.loop.get_time();
    const FailedLink failure{watched_, watched_, health.disk_silence};
    FailureHistory& history = member_.get_failure_history();
    history.record_failures({failure}, timeouts, now);
    const std::optional<EvictionCause> cause = find_eviction_cause(health, timeouts);
    return !cause && history.is_overdue(failure, timeouts, now) ? EvictionCause::kDiskLost : cause;
  }

  // Follows a holder that has not committed a view yet, or whose views have not arrived.
  Task<Result<>> refresh_holder() {
    const std::optional<ReservationKey> holder = CO_TRY(co_await context_.disk.read_reservation());
    if (holder == holder_) {
      co_return {};
    }
    // The holder may have been admitted in a view that this member has missed.
    const ViewPointer view =
        member_.select_newer_view(CO_TRY(co_await context_.store.read_newest_view()));
    if (const Member* member = view->find_member_with_key(holder.value_or(0))) {
      watched_ = member->id;
    }
    holder_ = holder;
    holder_change_time_ = context_.loop.get_time();
    co_return {};
  }

  MembershipContext& context_;
  LocalMember& member_;
  NodeId view_coordinator_;
  ReservationKey view_writer_key_ = 0;
  NodeId watched_;
  std::pair<NodeId, uint64_t> inherited_version_;  // Of the last heartbeat that was read.
  std::optional<ReservationKey> holder_;
  TimePoint holder_change_time_;
};

// True if a view is committed that this member has not received, and whose record is damaged.
Task<Result<bool>> has_missed_lost_view(MembershipContext& context, LocalMember& member) {
  const ViewPointer stored = CO_TRY(co_await context.store.read_view_as_holder());
  const std::vector<Heartbeat> heartbeats =
      CO_TRY(co_await read_heartbeats_of_lost_view(context.disk, context.superblock, *stored));
  co_return !heartbeats.empty() && member.get_view()->epoch <= stored->epoch;
}

}  // namespace

Task<Result<>> wait_for_election(MembershipContext& context, LocalMember& member) {
  CoordinatorWatcher watcher(context, member);
  co_await watcher.wait_for_reservation();
  if (member.get_view()->writer_key != context.key) {
    // A member that has the view takes over from this one, or else a cold start replays all logs.
    if (CO_TRY(co_await retry_operation(context.loop,
                                        [&] { return has_missed_lost_view(context, member); }))) {
      co_return make_error(kErrorFenced,
                           "cannot coordinate: the record of the newest view is damaged");
    }
    CO_TRY(co_await retry_operation(context.loop,
                                    [&] { return fence_deposed_holders(context, member); }));
  }
  ViewPointer view = CO_TRY(
      co_await retry_operation(context.loop, [&] { return context.store.read_view_as_holder(); }));
  member.install_view(std::move(view));
  co_return {};
}

}  // namespace rollfs
