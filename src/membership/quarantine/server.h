// Connects the QuarantineManager of a coordinator to the members.
#pragma once

#include "membership/cluster_request_executor.h"
#include "membership/quarantine/manager.h"

namespace rollfs {

class QuarantineServer {
 public:
  // `expired_ids` has the evicted nodes without a replayer that are fenced and have no lease.
  QuarantineServer(MembershipContext& context, LocalMember& member, ClusterRequestExecutor& edits,
                   const std::set<NodeId>& expired_ids);

  void handle_message(NodeId sender, const QuarantineRequest& request);
  void handle_message(NodeId sender, const QuarantineConfirmation& confirmation);

 private:
  Task<> answer_request(NodeId sender, QuarantineRequest request);
  Task<> commit_change(std::function<void(View&)> change);
  Task<> wait_for_members();
  [[nodiscard]] bool may_access_disk(NodeId id) const;

  MembershipContext& context_;
  LocalMember& member_;
  ClusterRequestExecutor& edits_;
  const std::set<NodeId>& expired_ids_;
  std::set<uint64_t> running_request_ids_;
  uint64_t queried_epoch_ = 0;
  std::set<NodeId> unconfirmed_ids_;
  WaitQueue all_confirmed_;
  QuarantineManager manager_;
  TaskScope tasks_{context_.loop};
};

}  // namespace rollfs
