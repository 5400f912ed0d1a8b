// Adds allocation groups to a mounted volume whose device has grown. See docs/design/growth.md.
#pragma once

#include <map>
#include <set>

#include "dlm/lock_manager.h"
#include "membership/membership.h"
#include "node/admin/growth_message.h"
#include "node/admin/growth_result.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Both the member that grows the volume and those that it asks.
class VolumeGrowth {
 public:
  struct Dependencies {
    EventLoop& loop;
    BlockDevice& disk;
    Superblock& superblock;  // Shared with all layers of the incarnation.
    Transport& transport;
    Membership& membership;
    LockManager& locks;
  };

  explicit VolumeGrowth(Dependencies dependencies);
  VolumeGrowth(const VolumeGrowth&) = delete;
  VolumeGrowth& operator=(const VolumeGrowth&) = delete;
  ~VolumeGrowth();

  // Also completes an interrupted growth. Cancelling the call does not stop the work, and
  // destroying this object makes the call fail with EAGAIN.
  Task<Result<GrowthResult>> grow_volume();

 private:
  using ResultPointer = std::shared_ptr<Completion<Result<GrowthResult>>>;

  Task<> run_growth(ResultPointer result);
  // Completes the growth of a node that has failed, since `statfs` already counts its groups.
  Task<> run_completions();
  Task<Result<>> complete_interrupted_growth();
  // Without `is_extending`, only opens the groups that the superblock already has.
  Task<Result<GrowthResult>> add_groups(bool is_extending);
  // Repeats a query for a limited time, and returns the members that have yet to confirm it.
  Task<Result<std::vector<Member>>> query_members(std::function<bool(NodeId)> has_confirmed);
  Task<Result<>> wait_for_members(uint64_t device_size, GroupIndex group_count);
  Task<Result<std::vector<GroupIndex>>> list_unopened_groups();
  Task<Result<>> write_group_headers(const Superblock& layout, std::vector<GroupIndex> groups,
                                     Bytes payload);

  Result<> handle_message(NodeId sender, ByteSpan bytes);
  Task<> answer_query(NodeId sender, GrowthMessageType query);
  void send_message(NodeId receiver, GrowthMessage message);

  Dependencies dependencies_;
  ResultPointer pending_result_;             // Set during a growth.
  std::map<NodeId, GrowthMessage> answers_;  // Since the growth lock was last taken.
  std::set<std::pair<NodeId, GrowthMessageType>> unanswered_queries_;
  WaitQueue answer_received_;
  TaskScope tasks_;
};

}  // namespace rollfs
