#include "daemon/upgrade/remote_upgrade.h"

#include <sys/socket.h>

#include "node/control/inspection_protocol.h"
#include "runtime/worker_call.h"

namespace rollfs {

RemoteUpgrade::RemoteUpgrade(WorkerThreads& workers, InspectionService& inspection,
                             const std::unique_ptr<ControlServer>& control_server,
                             ControlHandler upgrade_node)
    : workers_(workers), control_server_(control_server), upgrade_node_(std::move(upgrade_node)) {
  inspection.add_query(kUpgradeStateQuery, std::bind_front(&RemoteUpgrade::report_state, this));
  inspection.add_query(kStartUpgradeQuery, std::bind_front(&RemoteUpgrade::start_upgrade, this));
}

Task<Result<InstalledBinary>> RemoteUpgrade::find_binary() {
  return call_on_worker(workers_, [path = start_path_] { return find_installed_binary(path); });
}

Task<Result<nlohmann::json>> RemoteUpgrade::report_state(Json /*query*/) {
  const InstalledBinary binary = CO_TRY(co_await find_binary());
  co_return Json{{"pid", ::getpid()},
                 {"software_version", ROLLFS_VERSION},
                 {"binary", binary.path.string()},
                 {"is_current", binary.is_running},
                 {"error", error_ ? Json(*error_) : Json()}};
}

// The successor inherits a client for its response, which is an unconnected socket here.
Task<Result<nlohmann::json>> RemoteUpgrade::start_upgrade(Json /*query*/) {
  const InstalledBinary binary = CO_TRY(co_await find_binary());
  if (!control_server_) {
    co_return make_error(EBUSY, "the node is joining or leaving the cluster");
  }
  FileDescriptor client(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!client.is_valid()) {
    co_return make_system_error("cannot create a socket");
  }
  error_.reset();
  Task<Result<Json>> upgrade = run_upgrade({.message = {{"binary", binary.path.string()}},
                                            .user_id = ::geteuid(),
                                            .connection = client.get()});
  control_server_->adopt_client(std::move(client), std::move(upgrade));
  co_return Json::object();
}

// On success the process exits.
Task<Result<nlohmann::json>> RemoteUpgrade::run_upgrade(ControlRequest request) {
  Result<Json> result = co_await upgrade_node_(std::move(request));
  error_ = result.error().to_string();
  co_return result;
}

}  // namespace rollfs
