// The process that runs a node and serves its mount.
#pragma once

#include "daemon/freezer.h"
#include "daemon/inspection_service.h"
#include "daemon/supervisor/supervisor.h"
#include "daemon/upgrade/handover_protocol.h"
#include "daemon/upgrade/remote_upgrade.h"
#include "fuse/session/session.h"
#include "node/control/control_server.h"
#include "node/node.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// {"binary": ABSOLUTE_PATH}. Runs a live upgrade, and the new daemon sends the response.
inline constexpr std::string_view kUpgradeNodeCommand = "upgrade_node";
// {"options": LIST}. See change_mount_options().
inline constexpr std::string_view kTuneCommand = "tune";

// Do not destroy it after run(). Its threads can stay blocked until the supervisor aborts the
// connection, which it does only when this process ends.
class Daemon {
 public:
  // Reads no request and does not touch the disk. `context` must outlive the result.
  static Result<std::unique_ptr<Daemon>> create(const DaemonContext& context,
                                                DaemonConfiguration configuration,
                                                std::optional<NodeRestart> restart = {});
  // Creates and runs a daemon that continues the mount of a crashed one. The process must exit
  // next.
  static Result<> run_after_crash(const DaemonContext& context, const DaemonRestart& restart);

  // Joins the cluster, or continues the restored node, and serves until the mount is removed or a
  // termination signal arrives. Then leaves the cluster. The process must exit next.
  Result<> run();
  Task<> wait_until_serving();
  // run() opens a listener itself unless this was called.
  Result<> create_control_server(FileDescriptor listener);
  // From now on another daemon can continue the mount after a crash. run() calls it too.
  void enable_restart();
  // For a successor before the commit: these enable its restart, and keep that of the predecessor.
  Result<> map_spare_copy();
  void publish_spare_copy();

  [[nodiscard]] const DaemonContext& get_context() const { return context_; }
  [[nodiscard]] const DaemonConfiguration& get_configuration() const { return configuration_; }
  Reactor& get_reactor() { return *reactor_; }
  WorkerThreads& get_workers() { return workers_; }
  FuseSession& get_session() { return *session_; }
  LockMarkers& get_lock_markers() { return *lock_markers_; }
  Node& get_node() { return *node_; }
  ControlServer& get_control_server() { return *control_server_; }

 private:
  Daemon(const DaemonContext& context, DaemonConfiguration configuration,
         std::unique_ptr<Reactor> reactor);

  void enable_cpu_binding();
  Task<Result<>> serve_and_leave();
  Task<> exit_after(Task<Result<>> task);
  Task<Result<>> start_and_serve();
  Task<Result<FileDescriptor>> acquire_control_listener();
  Task<Result<nlohmann::json>> upgrade_node(ControlRequest request);
  Task<Result<nlohmann::json>> tune_mount(ControlRequest request);
  // Adds the state of the daemon to the result of `handle_node_status`.
  Task<Result<nlohmann::json>> report_status(ControlHandler handle_node_status,
                                             ControlRequest request);
  static uint32_t find_recovery_copy(const DaemonContext& context);
  void publish_state(uint32_t handover_count);
  // Stores what the next daemon needs after a crash, apart from the state of the session.
  void record_rejoin_count(uint64_t rejoin_count);
  Result<> store_description(const DaemonConfiguration& configuration);
  Task<Result<>> wait_for_termination_signal();
  Task<Result<>> stop_session();
  Task<> wait_for_kernel_cache_expiry();
  Task<> wait_for_crashed_daemons();
  Task<> reopen_control_socket();

  const DaemonContext& context_;
  dev_t device_number_;  // Of the mount.
  DaemonConfiguration configuration_;
  std::unique_ptr<Reactor> reactor_;
  EventLoop& loop_;
  WorkerThreads workers_;
  std::jthread cpu_binder_;
  RecoveryMemory::Pointer recovery_memory_;  // Null if a resource limit forbids the mapping.
  bool is_state_published_ = false;
  std::vector<pid_t> crashed_process_ids_;  // Empty unless this daemon follows a crash.
  std::shared_ptr<LockMarkers> lock_markers_;
  std::unique_ptr<FuseSession> session_;
  std::unique_ptr<Node> node_;
  std::optional<InspectionService> inspection_;
  std::optional<Freezer> freezer_;
  std::optional<RemoteUpgrade> remote_upgrade_;
  bool is_serving_ = false;
  bool is_upgrading_ = false;
  std::optional<Result<>> exit_cause_;
  WaitQueue state_changed_;
  std::unique_ptr<ControlServer> control_server_;
};

// Runs the first daemon of a mount. The process must exit next.
Result<> run_daemon(const DaemonContext& context, DaemonConfiguration configuration);

}  // namespace rollfs
