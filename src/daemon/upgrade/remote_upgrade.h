// The daemon's side of `rollfs upgrade cluster`.
#pragma once

#include "base/saved_state.h"
#include "daemon/inspection_service.h"
#include "daemon/upgrade/installed_binary.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Answers kUpgradeStateQuery and kStartUpgradeQuery. No part of a query selects the binary.
class RemoteUpgrade {
 public:
  // `control_server` is null while the daemon accepts no command. `upgrade_node` handles
  // kUpgradeNodeCommand.
  RemoteUpgrade(WorkerThreads& workers, InspectionService& inspection,
                const std::unique_ptr<ControlServer>& control_server, ControlHandler upgrade_node);

  // These pass the start path to the next daemon after a crash, which is a fork of the supervisor.
  void save_state(StateWriter& writer) const { writer.write(start_path_); }
  void restore_state(StateReader& reader) { reader.read_into(start_path_); }

 private:
  using Json = nlohmann::json;

  Task<Result<InstalledBinary>> find_binary();
  Task<Result<Json>> report_state(Json query);
  Task<Result<Json>> start_upgrade(Json query);
  Task<Result<Json>> run_upgrade(ControlRequest request);

  WorkerThreads& workers_;
  const std::unique_ptr<ControlServer>& control_server_;
  std::string start_path_ = get_start_path();
  ControlHandler upgrade_node_;
  std::optional<std::string> error_;  // Of the last upgrade that a query has started.
};

}  // namespace rollfs
