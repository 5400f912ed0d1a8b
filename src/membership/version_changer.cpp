#include "membership/version_changer.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// An acknowledgement of a batch takes up to 200 ms.
constexpr Duration kDrainQueryInterval = 50ms;

}  // namespace

VersionChanger::VersionChanger(MembershipContext& context, LocalMember& member)
    : context_(context), member_(member), tasks_(context.loop) {
  tasks_.spawn(run_voter());
  tasks_.spawn(run_drainer());
}

bool VersionChanger::is_in_progress() const {
  return ballot_ || requested_.epoch >= get_view().epoch || is_draining();
}

bool VersionChanger::is_draining() const {
  return context_.messenger.get_previous_version().has_value();
}

Task<Result<>> VersionChanger::collect_votes(ProtocolVersion target) {
  CHECK(!ballot_);
  const std::vector<NodeId> voters = get_view().get_member_ids();
  Ballot& ballot = ballot_.emplace(get_view().epoch, std::set(voters.begin(), voters.end()));
  const ScopeExit close_ballot([this] { ballot_.reset(); });
  for (const NodeId voter : voters) {
    member_.send_message(voter, VersionPrepare{ballot.epoch, target});
  }
  const Duration timeout = member_.get_timeouts().partial_failure;
  const TimePoint deadline = context_.loop.get_time() + timeout;
  while (ballot.result && !ballot.pending_voters.empty()) {
    if (get_view().epoch != ballot.epoch) {
      co_return make_error(EAGAIN, "view {} interrupted the version change", get_view().epoch);
    }
    if (context_.loop.get_time() >= deadline) {
      co_return make_error(ETIMEDOUT, "node '{}' did not prepare for protocol {} within {} s",
                           get_view().find_member(*ballot.pending_voters.begin())->node_name,
                           format_version(target), timeout / 1s);
    }
    co_await member_.wait_for_change(deadline);
  }
  co_return ballot.result;
}

void VersionChanger::handle_message(NodeId sender, const VersionVote& vote) {
  if (!ballot_ || vote.epoch != ballot_->epoch || ballot_->pending_voters.erase(sender) == 0) {
    return;
  }
  if (vote.error_code != 0 && ballot_->result) {
    ballot_->result = make_error(static_cast<int>(vote.error_code), "node '{}' refuses: {}",
                                 get_view().find_member(sender)->node_name, vote.reason);
  }
  member_.notify_change();
}

void VersionChanger::handle_message(NodeId sender, const VersionPrepare& prepare) {
  if (prepare.epoch > requested_.epoch) {
    requested_ = prepare;
    requester_ = sender;
    member_.announce_epoch(prepare.epoch);
    vote_requested_.notify_all();
  }
}

Task<> VersionChanger::run_voter() {
  for (uint64_t voted_epoch = 0;;) {
    while (requested_.epoch == voted_epoch) {
      co_await vote_requested_.wait();
    }
    voted_epoch = requested_.epoch;
    const NodeId coordinator = requester_;
    const Result<> result = co_await prepare_change(requested_);
    if (get_view().epoch != voted_epoch) {
      continue;
    }
    VersionVote vote{.epoch = voted_epoch};
    if (result) {
      count_probe("membership.version_prepared");
      switch_epoch_ = voted_epoch + 1;
      switch_coordinator_ = coordinator;
    } else {
      count_probe("membership.version_refused");
      vote.error_code = result.error().code;
      vote.reason = result.error().to_string();
    }
    member_.send_message(coordinator, vote);
  }
}

Task<Result<>> VersionChanger::prepare_change(VersionPrepare prepare) {
  // Without the wait for the drain, a message of the previous version could be one of the next.
  while (get_view().epoch < prepare.epoch || is_draining()) {
    co_await member_.wait_for_change();
  }
  if (get_view().epoch != prepare.epoch) {
    co_return make_error(ECANCELED);
  }
  // The view may still list the versions of the binary that handed over to this one.
  if (!contains_version(context_.options.supported_versions, prepare.target)) {
    co_return make_error(EPERM, "it supports protocol {}, not {}",
                         format_versions(context_.options.supported_versions),
                         format_version(prepare.target));
  }
  if (!context_.callbacks.prepare_version_change) {
    co_return {};
  }
  // A newer view lets the node use every feature again, so the preparation might never end.
  std::optional<Result<>> result;
  TaskScope preparation(context_.loop);
  preparation.spawn_inline(run_preparation(prepare.target, result));
  while (!result && get_view().epoch == prepare.epoch) {
    co_await member_.wait_for_change();
  }
  co_return result ? std::move(*result) : make_error(ECANCELED);
}

Task<> VersionChanger::run_preparation(ProtocolVersion target, std::optional<Result<>>& result) {
  result = co_await context_.callbacks.prepare_version_change(target);
  member_.notify_change();
}

// The writer of the switch collects the reports for all. If it loses its role, it may have notified
// only some members, and the others each collect them again.
Task<> VersionChanger::run_drainer() {
  while (true) {
    while (!is_draining() || (switch_coordinator_ != member_.get_id() &&
                              switch_coordinator_ == get_view().coordinator)) {
      co_await member_.wait_for_change();
    }
    if (switch_coordinator_ != member_.get_id()) {
      count_probe("membership.drain_taken_over");
    }
    co_await collect_drain_reports();
  }
}

Task<> VersionChanger::collect_drain_reports() {
  const uint64_t epoch = switch_epoch_;
  // A member that joined later has never used the previous version.
  std::vector<NodeId> participants = get_view().get_member_ids();
  std::erase_if(participants, [&](NodeId id) { return id.incarnation >= epoch; });
  undrained_members_ = {participants.begin(), participants.end()};
  // Its own notice ends the drain of this member too, after the messages that precede it.
  for (bool has_notified = false; is_draining() && switch_epoch_ == epoch;) {
    std::erase_if(undrained_members_,
                  [&](NodeId id) { return get_view().find_member(id) == nullptr; });
    for (const NodeId id : undrained_members_) {
      member_.send_message(id, DrainQuery{epoch});
    }
    if (undrained_members_.empty() && !std::exchange(has_notified, true)) {
      for (const NodeId id : participants) {
        member_.send_message(id, DrainNotice{epoch});
      }
    }
    co_await sleep_for(context_.loop, kDrainQueryInterval);
  }
}

// The query has the new version, so this member has switched. The sender repeats it.
void VersionChanger::handle_message(NodeId sender, const DrainQuery& query) {
  if (!context_.messenger.has_unacknowledged_previous_version()) {
    member_.send_message(sender, DrainReport{query.switch_epoch});
  }
}

void VersionChanger::handle_message(NodeId sender, const DrainReport& report) {
  if (report.switch_epoch == switch_epoch_) {
    undrained_members_.erase(sender);
  }
}

void VersionChanger::handle_message(NodeId /*sender*/, const DrainNotice& notice) {
  if (notice.switch_epoch == switch_epoch_ && is_draining()) {
    context_.messenger.retire_previous_version();
    log_info("the change to protocol {} is complete", format_version(get_view().active_version));
    member_.notify_change();
  }
}

}  // namespace rollfs
