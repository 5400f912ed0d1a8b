// The daemon's side of node/control/inspection_protocol.h.
#pragma once

#include <filesystem>

#include "fuse/host/process_scan.h"
#include "fuse/session/session.h"
#include "node/control/control_server.h"
#include "node/node.h"

namespace rollfs {

// Answers the queries of peers for as long as it exists. No query of a listing takes a lock, reads
// the disk or needs the lease, so all of them work while the mount is stalled.
class InspectionService {
 public:
  using QueryHandler = std::function<Task<Result<nlohmann::json>>(nlohmann::json)>;

  // `mountpoint` must be mounted. `reactor` must exist until the process ends, because a scan of
  // /proc is never waited for.
  InspectionService(Reactor& reactor, Node& node, FuseSession& session, dev_t device_number);
  InspectionService(const InspectionService&) = delete;
  InspectionService& operator=(const InspectionService&) = delete;
  ~InspectionService();

  // The service must outlive `commands`.
  void add_commands(ControlCommandTable& commands);
  void add_query(std::string_view name, QueryHandler handler);
  // Asks another member.
  Task<Result<nlohmann::json>> query_member(SlotIndex slot, nlohmann::json query);

 private:
  using Json = nlohmann::json;

  struct ProcessScan {
    std::vector<ProcessFileUse> uses;
    bool is_truncated = false;
    bool is_finished = false;
    WaitQueue finished;
  };

  Task<Result<Json>> handle_inspect(ControlRequest request);
  Task<Result<Bytes>> answer_peer(Bytes request);
  Task<Result<Json>> answer_query(Json query);

  Json report_activity(const Json& query);
  Result<Json> report_lock_states(const Json& query);
  Result<Json> report_orphans();
  Task<Result<Json>> report_open_files(Json query);
  Task<Result<std::shared_ptr<ProcessScan>>> scan_processes(std::set<RecordNumber> inode_numbers);
  // The result is valid until the caller next suspends.
  Result<Incarnation*> get_incarnation();

  Reactor& reactor_;
  EventLoop& loop_;
  Node& node_;
  FuseSession& session_;
  dev_t device_number_;
  std::map<std::string, QueryHandler, std::less<>> added_queries_;
  std::shared_ptr<ProcessScan> last_scan_;
};

}  // namespace rollfs
