// One node's part in a freeze of the cluster.
#pragma once

#include "daemon/inspection_service.h"

namespace rollfs {

// Answers the queries of a freeze. Each node ends it at its own deadline, so it depends on no
// other.
class Freezer {
 public:
  // Changes are subject to `thawed_policy` outside a freeze. No freeze starts while `is_upgrading`.
  Freezer(EventLoop& loop, Node& node, FuseSession& session, InspectionService& inspection,
          ChangePolicy thawed_policy, const bool& is_upgrading);

  [[nodiscard]] bool is_active() const { return deadline_.has_value(); }
  [[nodiscard]] Duration get_remaining_time() const;
  // Runs `handler`. If `request` changes the volume, it is subject to the same policy as a call.
  Task<Result<nlohmann::json>> run_command(ControlHandler handler, ControlRequest request);

 private:
  using Json = nlohmann::json;

  Task<Result<Json>> answer_freeze(Json query);
  Task<Result<Json>> answer_thaw(Json query);
  Task<Result<Json>> answer_state(Json query);
  Task<> prepare_incarnation();
  // Freezes or thaws a node that joins, to match the cluster.
  Task<> follow_coordinator();
  // Repeats the query until it is answered. Fails if no other node can know the state.
  Task<Result<Json>> query_coordinator();

  [[nodiscard]] bool has_passed_stores() const;
  // Also moves the deadline of a running freeze, but only to a later time.
  Result<> start_freeze(uint64_t timeout_ms);
  void cancel_freeze();
  void end_freeze();
  Task<> flush_changes();
  Task<Result<>> flush_filesystem();
  Task<> expire_freeze();
  void update_policy();

  EventLoop& loop_;
  Node& node_;
  FuseSession& session_;
  InspectionService& inspection_;
  ChangePolicy thawed_policy_;
  const bool& is_upgrading_;
  std::optional<TimePoint> deadline_;
  // A held call can block an invalidation that another node awaits.
  std::optional<WaitLedger::Entry> thaw_wait_;
  std::shared_ptr<std::set<InodeId>> held_seal_files_ = std::make_shared<std::set<InodeId>>();
  bool is_flushed_ = false;
  uint64_t write_back_count_ = 0;  // Of the session, when it had flushed the writable pages.
  // Since the last thaw, a freeze has timed out.
  bool was_interrupted_ = false;
  // Those of the last freezes, in order. An entry is empty once its own job has thawed.
  std::vector<std::string> jobs_;
  uint64_t command_count_ = 0;       // Of the freeze and thaw queries.
  size_t running_change_count_ = 0;  // Of run_command().
  WaitQueue thawed_;
  WaitQueue change_ended_;
  TaskScope flush_task_{loop_};
  TaskScope expiry_task_{loop_};
};

}  // namespace rollfs
