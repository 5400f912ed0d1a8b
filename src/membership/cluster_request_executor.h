// The coordinator's execution of cluster requests.
#pragma once

#include <functional>

#include "membership/version_changer.h"

namespace rollfs {

// Turns requests into edits, which the Coordinator includes in its next view.
class ClusterRequestExecutor {
 public:
  // Changes `next`, which is complete except for its shards, or fails and changes nothing.
  using Edit = std::function<Result<>(View& next)>;

  struct PendingEdit {
    Edit apply;
    Result<> result;
    Completion<Result<>> committed;
  };
  using EditBatch = std::vector<std::shared_ptr<PendingEdit>>;

  // `trigger` starts the coordinator's next batch of changes.
  ClusterRequestExecutor(EventLoop& loop, LocalMember& member, VersionChanger& changer,
                         Trigger& trigger)
      : loop_(loop), member_(member), changer_(changer), trigger_(trigger) {}

  // Returns once a committed view satisfies `request`.
  Task<Result<>> execute_request(const ClusterRequest& request);

  // Applies the pending edits. Unless there are none, the caller commits `next` even if it has no
  // changes, and then calls complete_edits().
  EditBatch apply_edits(View& next);
  static void complete_edits(const EditBatch& edits);

  // While this is true, the coordinator admits no node.
  // Returns the result of `edit` once the view that it was applied to is committed.
  Task<Result<>> submit_edit(Edit edit);

  [[nodiscard]] bool is_changing_version() const { return is_changing_version_; }
  [[nodiscard]] const std::set<NodeId>& get_requested_evictions() const { return evictions_; }

 private:
  Task<Result<>> execute(VersionChangeRequest request);
  Task<Result<>> execute(const ForgetRequest& request);
  Task<Result<>> execute(EvictionRequest request);
  Task<Result<>> execute(SoftwareDeclaration declaration);

  EventLoop& loop_;
  LocalMember& member_;
  VersionChanger& changer_;
  Trigger& trigger_;
  EditBatch pending_edits_;
  std::set<NodeId> evictions_;
  bool is_changing_version_ = false;
  TimePoint next_change_time_ = TimePoint::min();
};

}  // namespace rollfs
