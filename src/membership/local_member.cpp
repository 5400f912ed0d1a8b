#include "membership/local_member.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "membership/shard_assignment.h"
#include "membership/witnesses.h"
#include "rpc/protocol_version.h"
#include "runtime/cpu_time.h"

namespace rollfs {
namespace {

constexpr StateSection kObservationSection{"membership.observations"};

// One slow master makes every member test its links.
std::vector<NodeId> list_tested_peers(const View& view, NodeId own_id) {
  if (view.members.size() > kMaxSmallClusterSize) {
    return list_witnesses(view, own_id);
  }
  const std::vector<size_t> shard_counts = count_shards_by_slot(view);
  std::vector<NodeId> ids = view.get_member_ids();
  std::erase_if(ids, [&](NodeId id) {
    return id == own_id || (view.members.size() > kMaxMasterCount && shard_counts[id.slot] == 0);
  });
  return ids;
}

}  // namespace

LocalMember::LocalMember(MembershipContext& context, Admission admission)
    : context_(context),
      id_(admission.id),
      timeouts_(admission.timeouts),
      committed_epoch_(admission.id.incarnation),
      heartbeats_(context, timeouts_,
                  {.describe_member = [this] { return describe_member(); },
                   .on_completion = std::bind_front(&LocalMember::handle_heartbeat_result, this)}) {
}

Heartbeat LocalMember::describe_member() {
  Heartbeat heartbeat = describe_observations();
  heartbeat.unreachable_peers = probe_links();
  if (view_ && view_->epoch == committed_epoch_) {
    heartbeat.active_version = view_->active_version;
  }
  add_reports(heartbeat);
  return heartbeat;
}

void LocalMember::add_reports(Heartbeat& heartbeat) {
  const TimePoint now = context_.loop.get_time();
  const LagReport lag = lag_meter_.take_report(
      {read_cpu_time(context_.environment), context_.volume_disk.get_transferred_size()}, now);
  if (view_) {
    heartbeat.lag = lag;
    heartbeat.lag->is_congested = congestion_meter_.is_congested(now);
    heartbeat.lag->has_working_link = congestion_meter_.has_working_link(now);
    if (context_.callbacks.report_stall && heartbeat.unreachable_peers.empty()) {
      heartbeat.stall = context_.callbacks.report_stall();
    }
  }
  stall_ = heartbeat.stall;
  lag_detector_.record_heartbeat({.id = id_, .sequence = ++report_count_, .lag = heartbeat.lag},
                                 now);
}

Task<> LocalMember::run_heartbeats() {
  TaskScope sampler(context_.loop);
  sampler.spawn_inline(sample_lag());
  co_await heartbeats_.run();
}

Task<> LocalMember::sample_lag() {
  for (TimePoint now = context_.loop.get_time();;) {
    const TimePoint due_time = now + lag_meter_.choose_sample_interval();
    co_await sleep_until(due_time);
    now = context_.loop.get_time();
    lag_meter_.record_delays(
        now - due_time, view_ ? context_.messenger.get_round_trip_time(view_->coordinator) : 0s);
    const std::vector<LinkFailure> failures = context_.messenger.get_link_failures();
    if (view_) {
      congestion_meter_.record_sample(*view_, failures,
                                      context_.messenger.get_responsive_peer_count() > 0, now);
    }
    for (const LinkFailure& failure : failures) {
      if (!failure.is_process_dead) {
        lag_meter_.record_link_failure(failure.peer == view_->coordinator, failure.duration, now);
      }
    }
    lag_meter_.finish_link_sample(now);
  }
}

// Shows whether it is this member or the coordinator whose link fails.
void LocalMember::probe_witness() {
  const std::vector<Member>& members = view_->members;
  const size_t own_index = view_->find_member(id_) - members.data();
  for (size_t distance = 1; distance < members.size(); ++distance) {
    const Member& member = members[(own_index + distance) % members.size()];
    if (member.id != view_->coordinator && !member.is_suspect) {
      context_.messenger.probe_peer(member.id);
      return;
    }
  }
}

Heartbeat LocalMember::describe_observations() const {
  return {.id = id_,
          .view_epoch = committed_epoch_,
          .is_leaving = is_leaving_,
          .outage = failure_history_.report_outage(timeouts_, context_.loop.get_time()),
          .silent_members = silent_members_};
}

void LocalMember::handle_heartbeat_result(const Result<>& written) {
  if (written) {
    lag_meter_.record_heartbeat_completion(context_.loop.get_time());
  }
  // The coordinator preempts a leaving member before it commits the view without it.
  if (!written && written.error().code == kErrorFenced && !is_leaving_) {
    end_membership(add_context(written.error(), "the disk rejected a heartbeat"));
  }
  changed_.notify_all();
}

// Tests the links that this member needs, and returns the longest failures.
std::vector<UnreachablePeer> LocalMember::probe_links() {
  if (!view_) {
    return {};
  }
  std::vector<UnreachablePeer> peers;
  for (const LinkFailure& failure : context_.messenger.get_link_failures()) {
    peers.push_back({failure.peer.slot, failure.duration});
  }
  std::ranges::sort(peers, std::greater(), &UnreachablePeer::duration);
  peers.resize(std::min(peers.size(), Heartbeat::kMaxUnreachablePeerCount));

  if (view_->coordinator != id_) {
    context_.messenger.probe_peer(view_->coordinator);
    probe_peers_lost_by_coordinator();
    if (is_coordinator_link_failing()) {
      probe_witness();
    }
  }
  // The fault is that of the peer if the coordinator cannot reach it either. Else find out where.
  const TimePoint now = context_.loop.get_time();
  const auto needs_link_tests = [&](const UnreachablePeer& peer) {
    const Member* member = view_->find_member_in_slot(peer.slot);
    const bool is_suspect = member == nullptr || member->is_suspect;
    return peer.duration >= (is_suspect ? timeouts_.silence : get_link_test_delay(timeouts_)) ||
           failure_history_.is_urgent(now - peer.duration, timeouts_, now);
  };
  // The tests would add to a congestion, and prove nothing in it.
  if (std::ranges::any_of(peers, needs_link_tests) && !congestion_meter_.is_congested(now)) {
    for (const NodeId peer : list_tested_peers(*view_, id_)) {
      context_.messenger.probe_peer(peer);
    }
  }
  return peers;
}

// Reveals the side of a partition that this member is on, even if all its links in use work.
void LocalMember::probe_peers_lost_by_coordinator() {
  constexpr size_t kProbeCount = 3;
  const Heartbeat* heartbeat = context_.monitor.find_heartbeat(view_->coordinator);
  if (heartbeat == nullptr) {
    return;
  }
  const std::span peers(heartbeat->unreachable_peers);
  for (const UnreachablePeer& peer : peers.first(std::min(peers.size(), kProbeCount))) {
    const Member* member = view_->find_member_in_slot(peer.slot);
    if (member != nullptr && !member->is_suspect && peer.duration >= timeouts_.silence / 2) {
      context_.messenger.probe_peer(member->id);
    }
  }
}

void LocalMember::publish_epoch(uint64_t epoch) {
  committed_epoch_ = std::max(committed_epoch_, epoch);
  heartbeats_.request_heartbeat();
}

void LocalMember::start_leaving() { is_leaving_ = true; }

Task<> LocalMember::run_view_catch_up() {
  const auto is_behind = [this] { return !view_ || view_->epoch < committed_epoch_; };
  while (!outcome_) {
    if (!is_behind()) {
      co_await epoch_announced_.wait();
      continue;
    }
    const uint64_t epoch = committed_epoch_;
    // The coordinator's heartbeat can overtake the updates of hundreds of members.
    if (view_ && view_->members.size() > kMaxSmallClusterSize) {
      const TimePoint deadline = context_.loop.get_time() + timeouts_.heartbeat_interval;
      while (view_->epoch < epoch && co_await changed_.wait_until(deadline)) {
      }
      if (view_->epoch >= epoch) {
        continue;
      }
    }
    if (view_) {
      count_probe("membership.view_catch_up");
    }
    const Result<ViewPointer> view = co_await context_.store.read_committed_view(committed_epoch_);
    if (view && (*view)->epoch >= epoch) {
      install_view(*view);
    } else {
      log_warning("cannot read view {}: {}", epoch,
                  view ? "its record is damaged or being replaced" : view.error().to_string());
      co_await sleep_for(context_.loop, timeouts_.heartbeat_interval / 4);
    }
  }
}

void LocalMember::announce_epoch(uint64_t epoch) {
  if (epoch > committed_epoch_) {
    committed_epoch_ = epoch;
    epoch_announced_.notify_all();
  }
}

Result<> LocalMember::apply_view_update(const ViewUpdate& update) {
  announce_epoch(update.epoch);
  if (update.epoch == view_->epoch + 1) {
    View view = TRY(apply_view_delta(*view_, update.delta, context_.superblock.slot_count));
    install_view(std::make_shared<const View>(std::move(view)));
  }
  return {};
}

void LocalMember::install_view(ViewPointer view) {
  if (outcome_ || (view_ && view->epoch <= view_->epoch)) {
    return;
  }
  if (view->find_member(id_) == nullptr) {
    accept_removal(*view);
    return;
  }
  set_view(std::move(view));
  changed_.notify_all();
  context_.callbacks.on_view(view_);
}

void LocalMember::set_view(ViewPointer view) {
  view_ = std::move(view);
  committed_epoch_ = std::max(committed_epoch_, view_->epoch);
  context_.monitor.drop_departed_nodes(*view_);
  context_.volume_disk.set_redirections(view_->quarantine.redirections);
  context_.update_late_write_tolerance();
  std::vector<PeerAddress> peers;
  peers.reserve(view_->members.size());
  for (const Member& member : view_->members) {
    peers.push_back({member.id, {member.host, member.port}});
  }
  context_.messenger.set_identity(id_, view_->active_version);
  context_.messenger.set_members(peers);
}

void LocalMember::accept_removal(const View& view) {
  if (is_leaving_ && view.find_recovery(id_) == nullptr) {
    end_membership({});
  } else {
    end_membership(make_error(kErrorFenced, "node {} (incarnation {}) is not a member of view {}",
                              id_.slot, id_.incarnation, view.epoch));
  }
}

void LocalMember::end_membership(Result<> outcome) {
  if (!outcome_) {
    outcome_ = std::move(outcome);
    changed_.notify_all();
  }
}

Task<Result<>> LocalMember::observe_members(std::vector<NodeId> ids) {
  CO_TRY(co_await context_.monitor.read_heartbeats(ids));
  const uint64_t success_count = heartbeats_.get_success_count();
  if (std::exchange(observed_success_count_, success_count) != success_count) {
    context_.monitor.advance_silence_clock(timeouts_);
  }
  silent_members_.clear();
  const std::vector<LinkFailure> link_failures = context_.messenger.get_link_failures();
  for (const NodeId id : ids) {
    context_.monitor.set_refusal(id, get_health(id, link_failures).refuses_connections);
    if (has_missed_heartbeat({.disk_silence = context_.monitor.get_silence(id)}, timeouts_)) {
      silent_members_.push_back(context_.monitor.report_silence(id));
    }
  }
  std::ranges::sort(silent_members_, std::greater(), &SilentMember::duration);
  silent_members_.resize(std::min(silent_members_.size(), Heartbeat::kMaxSilentMemberCount));
  if (!view_->recoveries.empty()) {
    failure_history_.record_recovery(timeouts_, context_.loop.get_time());
  }
  co_return {};
}

void LocalMember::inherit_observations(const Heartbeat& heartbeat) {
  context_.monitor.inherit_silences(heartbeat, *view_);
  if (heartbeat.outage) {
    failure_history_.inherit_outage(*heartbeat.outage, timeouts_, context_.loop.get_time());
  }
}

MemberHealth LocalMember::get_health(NodeId id,
                                     const std::vector<LinkFailure>& link_failures) const {
  MemberHealth health{.disk_silence = context_.monitor.get_silence(id),
                      .has_heartbeat = context_.monitor.find_heartbeat(id) != nullptr};
  const auto failure = std::ranges::lower_bound(link_failures, id, {}, &LinkFailure::peer);
  if (failure != link_failures.end() && failure->peer == id) {
    health.network_silence = failure->duration;
    health.refuses_connections = failure->is_process_dead;
    health.heartbeat_age = context_.monitor.get_heartbeat_age(id);
  }
  return health;
}

void LocalMember::send_message(NodeId receiver, const MembershipMessage& message) {
  context_.messenger.send(receiver, Channel::kMembership,
                          encode_membership_message(message, view_->active_version));
}

void LocalMember::save_state(StateWriter& writer) const {
  writer.write(committed_epoch_);
  heartbeats_.save_state(writer);
  writer.write_section(kObservationSection, [&] {
    writer.write(encode_heartbeat(describe_observations(), context_.superblock));
  });
}

void LocalMember::restore_state(ViewPointer view, StateReader& reader) {
  reader.read_into(committed_epoch_);
  heartbeats_.restore_state(reader);
  set_view(std::move(view));
  reader.read_section(kObservationSection, [&] {
    const Result<Heartbeat> heartbeat =
        decode_heartbeat(reader.read<Bytes>(), context_.superblock, id_.slot);
    if (reader.require(heartbeat.has_value(), "the observations of the member are malformed")) {
      inherit_observations(*heartbeat);
      silent_members_ = heartbeat->silent_members;
    }
  });
}

}  // namespace rollfs
