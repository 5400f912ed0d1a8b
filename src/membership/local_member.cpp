#include "membership/local_member.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "membership/shard_assignment.h"

namespace rollfs {

LocalMember::LocalMember(MembershipContext& context, Admission admission)
    : context_(context),
      id_(admission.id),
      timeouts_(admission.timeouts),
      committed_epoch_(admission.id.incarnation) {}

Task<> LocalMember::run_heartbeats() {
  while (!outcome_) {
    const TimePoint issue_time = context_.loop.get_time();
    const Result<> written = co_await write_heartbeat();
    if (!written && written.error().code == kErrorFenced) {
      // The coordinator preempts a leaving member before it commits the view without it.
      if (!is_leaving_) {
        end_membership(add_context(written.error(), "the disk rejected a heartbeat"));
      }
      break;
    }
    if (!written) {
      count_probe("membership.heartbeat_failed");
      log_warning("cannot write the heartbeat: {}", written.error().to_string());
    } else if (!outcome_) {
      lease_expiry_ = issue_time + timeouts_.lease;
    }
    completed_sequence_ = issued_sequence_;
    changed_.notify_all();
    co_await heartbeat_trigger_.wait_until(issue_time +
                                           timeouts_.heartbeat_interval / (written ? 1 : 4));
  }
  completed_sequence_ = UINT64_MAX;
  changed_.notify_all();
}

Task<Result<>> LocalMember::write_heartbeat() {
  const Heartbeat heartbeat{.id = id_,
                            .sequence = ++issued_sequence_,
                            .view_epoch = committed_epoch_,
                            .is_leaving = is_leaving_,
                            .unreachable_peers = probe_links()};
  // Durable, because an observer must never see the sector revert to an earlier heartbeat.
  return context_.disk.write(context_.superblock.get_heartbeat_offset(id_.slot),
                             {Buffer::copy_from(encode_heartbeat(heartbeat, context_.superblock))},
                             Durability::kDurable);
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
  }
  // A dead peer would have been evicted by now, so the network is at fault. Find out where.
  if (!peers.empty() && peers.front().duration >= timeouts_.silence) {
    const std::vector<size_t> shard_counts = count_shards_by_slot(*view_);
    for (const Member& member : view_->members) {
      if (member.id != id_ &&
          (view_->members.size() <= kMaxMasterCount || shard_counts[member.id.slot] > 0)) {
        context_.messenger.probe_peer(member.id);
      }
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

Task<> LocalMember::flush_heartbeat() {
  const uint64_t sequence = issued_sequence_ + 1;
  heartbeat_trigger_.signal();
  while (completed_sequence_ < sequence) {
    co_await changed_.wait();
  }
}

void LocalMember::publish_epoch(uint64_t epoch) {
  committed_epoch_ = std::max(committed_epoch_, epoch);
  heartbeat_trigger_.signal();
}

void LocalMember::start_leaving() { is_leaving_ = true; }

Task<> LocalMember::run_view_catch_up() {
  const auto is_behind = [this] { return !view_ || view_->epoch < committed_epoch_; };
  while (!outcome_) {
    if (!is_behind()) {
      co_await epoch_announced_.wait();
      continue;
    }
    if (view_) {
      count_probe("membership.view_catch_up");
    }
    const uint64_t epoch = committed_epoch_;
    const Result<ViewPointer> view = co_await context_.store.read_committed_view(epoch);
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
    lease_expiry_ = {};
    changed_.notify_all();
  }
}

Task<Result<>> LocalMember::observe_members(std::vector<NodeId> ids) {
  CO_TRY(co_await context_.monitor.read_heartbeats(std::move(ids)));
  if (std::exchange(last_observed_lease_expiry_, lease_expiry_) != lease_expiry_) {
    context_.monitor.advance_silence_clock(timeouts_);
  }
  co_return {};
}

MemberHealth LocalMember::get_health(NodeId id,
                                     const std::vector<LinkFailure>& link_failures) const {
  MemberHealth health{.disk_silence = context_.monitor.get_silence(id),
                      .has_heartbeat = context_.monitor.find_heartbeat(id) != nullptr};
  const auto failure = std::ranges::lower_bound(link_failures, id, {}, &LinkFailure::peer);
  if (failure != link_failures.end() && failure->peer == id) {
    health.network_silence = failure->duration;
    health.refuses_connections = failure->is_process_dead;
  }
  return health;
}

void LocalMember::send_message(NodeId receiver, const MembershipMessage& message) {
  context_.messenger.send(receiver, Channel::kMembership,
                          encode_membership_message(message, view_->active_version));
}

// The lease stays valid because all processes of a host share the clock.
void LocalMember::save_state(SnapshotWriter& writer) const {
  writer.write(committed_epoch_, issued_sequence_, lease_expiry_);
}

void LocalMember::restore_state(ViewPointer view, SnapshotReader& reader) {
  reader.read_into(committed_epoch_, issued_sequence_, lease_expiry_);
  set_view(std::move(view));
}

}  // namespace rollfs
