// The state of this node as an admitted member: its lease and its view.
#pragma once

#include "base/saved_state.h"
#include "membership/admission.h"
#include "membership/congestion_meter.h"
#include "membership/failure_history.h"
#include "membership/heartbeat_writer.h"
#include "membership/lag_detector.h"
#include "membership/lag_meter.h"
#include "membership/membership_context.h"
#include "membership/messages.h"

namespace rollfs {

class LocalMember {
 public:
  LocalMember(MembershipContext& context, Admission admission);

  // Writes heartbeats until the key is preempted.
  Task<> run_heartbeats();
  // Reads the view from the disk whenever a newer one than the installed one is announced.
  Task<> run_view_catch_up();

  // Records that the view `epoch` is committed.
  void announce_epoch(uint64_t epoch);
  // Makes the committed `view` current if it is newer. Ends the membership if it omits this node.
  void install_view(ViewPointer view);
  Result<> apply_view_update(const ViewUpdate& update);
  // Returns once a heartbeat issued after this call has completed, or heartbeats have stopped.
  Task<> flush_heartbeat() { return heartbeats_.flush_heartbeat(); }
  // Makes the next heartbeat, which is issued at once, announce `epoch`.
  void publish_epoch(uint64_t epoch);
  // Sets the flag in the heartbeats that asks the coordinator to remove this member.
  void start_leaving();
  // Ends the membership, with success if this node has left cleanly. Only the first call counts.
  void end_membership(Result<> outcome);
  // The record of the installed view can be damaged, so that the disk has only an older one.
  [[nodiscard]] ViewPointer select_newer_view(const ViewPointer& stored_view) const {
    return stored_view->epoch < view_->epoch ? view_ : stored_view;
  }
  // Ends the membership because `view` omits this node.
  void accept_removal(const View& view);

  // Reads heartbeats. Their silence grows only if one of this node has succeeded meanwhile.
  Task<Result<>> observe_members(std::vector<NodeId> ids);
  // Continues the timeouts that `heartbeat` reports, which has just changed.
  void inherit_observations(const Heartbeat& heartbeat);
  // `link_failures` is the result of Messenger::get_link_failures().
  [[nodiscard]] MemberHealth get_health(NodeId id,
                                        const std::vector<LinkFailure>& link_failures) const;
  void send_message(NodeId receiver, const MembershipMessage& message);

  void save_state(StateWriter& writer) const;
  // `view` is that of the saving member.
  void restore_state(ViewPointer view, StateReader& reader);

  void notify_change() { changed_.notify_all(); }
  // Wakes on a new view, a lease renewal, the end of the membership and notify_change().
  Suspension wait_for_change(TimePoint deadline = TimePoint::max()) {
    return deadline == TimePoint::max() ? changed_.wait() : changed_.wait_until(deadline);
  }

  [[nodiscard]] NodeId get_id() const { return id_; }
  [[nodiscard]] const Timeouts& get_timeouts() const { return timeouts_; }
  // Null until the first view is installed.
  [[nodiscard]] const ViewPointer& get_view() const { return view_; }
  [[nodiscard]] TimePoint get_lease_expiry() const {
    return outcome_ ? TimePoint{} : heartbeats_.get_lease_expiry();
  }
  FailureHistory& get_failure_history() { return failure_history_; }
  LagDetector& get_lag_detector() { return lag_detector_; }
  // That of the latest heartbeat.
  [[nodiscard]] const std::optional<StallReport>& get_stall() const { return stall_; }
  // The coordinators that this member has preempted, and why.
  std::map<NodeId, EvictionCause>& get_depositions() { return depositions_; }
  [[nodiscard]] bool is_coordinator_link_failing() const {
    return lag_meter_.is_coordinator_link_failing();
  }
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }
  // Has a value once the membership has ended.
  [[nodiscard]] const std::optional<Result<>>& get_outcome() const { return outcome_; }

 private:
  void set_view(ViewPointer view);
  Heartbeat describe_member();
  // Omits the links, which the Messenger observes.
  [[nodiscard]] Heartbeat describe_observations() const;
  void handle_heartbeat_result(const Result<>& written);
  std::vector<UnreachablePeer> probe_links();
  void probe_peers_lost_by_coordinator();
  Task<> sample_lag();
  void probe_witness();
  void add_reports(Heartbeat& heartbeat);

  MembershipContext& context_;
  NodeId id_;
  Timeouts timeouts_;
  ViewPointer view_;
  uint64_t committed_epoch_;
  bool is_leaving_ = false;
  std::optional<Result<>> outcome_;
  WaitQueue changed_;
  WaitQueue epoch_announced_;

  HeartbeatWriter heartbeats_;
  uint64_t observed_success_count_ = 0;  // Of `heartbeats_`, at the last observe_members().
  FailureHistory failure_history_;
  LagMeter lag_meter_;
  CongestionMeter congestion_meter_;
  LagDetector lag_detector_;
  uint64_t report_count_ = 0;
  std::optional<StallReport> stall_;
  std::map<NodeId, EvictionCause> depositions_;
  std::vector<SilentMember> silent_members_;  // As of the last observe_members().
};

}  // namespace rollfs
