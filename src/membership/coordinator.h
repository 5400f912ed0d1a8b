// The role of the reservation holder: the only writer of views.
#pragma once

#include <map>
#include <set>

#include "base/rate_limit.h"
#include "membership/cluster_request_executor.h"
#include "membership/failure_detector.h"
#include "membership/local_member.h"
#include "membership/quarantine/server.h"
#include "membership/rejoin_backoff.h"
#include "membership/suspicion.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Keeps nothing that its successor needs: that is in the view and in the heartbeats.
class Coordinator {
 public:
  // `member` holds the reservation and has installed the newest view.
  Coordinator(MembershipContext& context, LocalMember& member, VersionChanger& changer);
  ~Coordinator();

  // Commits views until the membership of this node ends. Fails if the node is fenced.
  Task<Result<>> run();

  // Reads the heartbeats now, because a member has started to leave.
  void request_assessment() { trigger_.signal(); }
  void record_replay(NodeId replayer, NodeId victim);
  QuarantineServer& get_quarantine_server() { return quarantine_server_; }

 private:
  struct PendingJoin {
    Member candidate;
    Completion<Result<NodeId>> result;
  };
  using JoinBatch = std::vector<std::shared_ptr<PendingJoin>>;

  Task<Result<Bytes>> handle_call(Bytes bytes);
  Task<Result<NodeId>> handle_join(JoinRequest request);
  // Takes one batch of changes from observation to a committed and distributed view.
  Task<Result<>> process_changes();
  // Returns the sorted registered keys, after noting members without a key and stale keys.
  Task<Result<std::vector<ReservationKey>>> audit_keys();
  Task<Result<>> preempt_leaving_members(const ClusterHealth& cluster);

  void add_stall_victim(ClusterHealth& cluster);
  void remove_members(View& next, const ClusterHealth& cluster);
  Result<NodeId> admit_candidate(View& next, const Member& candidate,
                                 const std::vector<ReservationKey>& keys);
  void hand_over_if_departing(View& next, const ClusterHealth& cluster);
  void evict_for_cause(View& next, NodeId id, EvictionCause cause);
  void update_recoveries(View& next, const ClusterHealth& cluster);
  Task<Result<>> commit_view(View next);

  // Starts a batch as soon as the suspects change.
  Task<> monitor_links();
  bool observe_links();

  void start_fencing();
  Task<> run_fencing(std::vector<PendingRecovery> victims);
  Task<Result<>> fence_members(std::vector<PendingRecovery> victims);
  Task<Result<>> preempt_former_members(std::vector<PendingRecovery> victims);

  MembershipContext& context_;
  LocalMember& member_;
  Trigger trigger_;
  ClusterRequestExecutor requests_;
  JoinBatch pending_joins_;
  Mutex admission_mutex_;  // Held from the check of a candidate's key to its admission.
  FirstSequences first_sequences_;
  RejoinBackoff backoff_;
  StallDetector stall_detector_;
  SuspicionTracker suspicion_{member_.get_lag_detector()};
  std::map<NodeId, EvictionCause> required_evictions_;  // Known by other means than timeouts.
  // Registered keys that are in no view, with the time at which each was last known to be in use.
  std::map<ReservationKey, TimePoint> unlisted_keys_;
  TimePoint next_audit_time_ = TimePoint::min();
  // The progress of the recoveries in the view.
  std::set<NodeId> fencing_started_;
  std::set<NodeId> lease_expired_;
  std::set<NodeId> replayed_;
  RateLimit refusal_log_limit_{1s, 16};
  QuarantineServer quarantine_server_{context_, member_, requests_, lease_expired_};
  TaskScope fencing_tasks_;
};

}  // namespace rollfs
