// The protocol that changes the active version while the cluster runs.
#pragma once

#include <set>

#include "membership/local_member.h"
#include "runtime/task_scope.h"

namespace rollfs {

// One member's part in the three steps of a change:
//  1. Prepare. Every member of view E votes. Its vote binds it until it has a newer view.
//  2. Switch. The coordinator commits view E + 1, with the new version only if all have agreed.
//  3. Drain. Messages of the previous version are accepted until no member has one in transit.
// Only the switch is durable, so a failure at any step leaves one active version.
class VersionChanger {
 public:
  // `member` has a view.
  VersionChanger(MembershipContext& context, LocalMember& member);

  // True from the request for a vote until the change is abandoned or has drained. While it is
  // false, this object has no state that a live handover must pass on.
  [[nodiscard]] bool is_in_progress() const;

  // Step 1, for the coordinator, one call at a time. Succeeds if every member of the current view
  // agrees. Whatever the result, the caller must then commit a view, which releases the members.
  Task<Result<>> collect_votes(ProtocolVersion target);

  void handle_message(NodeId sender, const VersionPrepare& prepare);
  void handle_message(NodeId sender, const VersionVote& vote);
  void handle_message(NodeId sender, const DrainQuery& query);
  void handle_message(NodeId sender, const DrainReport& report);
  void handle_message(NodeId sender, const DrainNotice& notice);

 private:
  struct Ballot {
    uint64_t epoch = 0;
    std::set<NodeId> pending_voters;
    Result<> result;  // The first refusal.
  };

  [[nodiscard]] const View& get_view() const { return *member_.get_view(); }
  [[nodiscard]] bool is_draining() const;

  Task<> run_voter();
  Task<Result<>> prepare_change(VersionPrepare prepare);
  Task<> run_preparation(ProtocolVersion target, std::optional<Result<>>& result);

  Task<> run_drainer();
  // Returns when every member that took part in the switch has reported, or the drain has ended.
  Task<> collect_drain_reports();

  MembershipContext& context_;
  LocalMember& member_;
  std::optional<Ballot> ballot_;

  VersionPrepare requested_;  // The newest request for a vote.
  NodeId requester_;
  WaitQueue vote_requested_;

  // The view that switches, or has switched, if the last vote in favor succeeds, and its writer.
  uint64_t switch_epoch_ = 0;
  NodeId switch_coordinator_;
  std::set<NodeId> undrained_members_;

  TaskScope tasks_;
};

}  // namespace rollfs
