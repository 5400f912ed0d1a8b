// One host of a SimulatedCluster: its life cycle, its faults and blocking file calls.
#pragma once

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "node/node.h"
#include "sim/simulator.h"
#include "sim_cluster/simulated_mount.h"
#include "sim_cluster/slow_write_device.h"

namespace rollfs {

enum class HandoverStep : uint8_t { kNone, kCheck, kPrepare, kDrain, kSuspend, kContinue };

// Receives the saved state, and may change it. After false, the predecessor resumes.
using HandoverFilter = std::function<bool(SavedState&)>;

// Every method that returns a Result runs the simulator until the call has finished, and fails with
// ETIMEDOUT after 120 simulated seconds. Paths are absolute, and symbolic links are not followed.
class SimulatedNode {
 public:
  SimulatedNode(Simulator& simulator, std::string host, std::string disk_url, NodeOptions options);
  ~SimulatedNode();

  // Starts a new daemon with a new mount, which references nothing.
  Result<> start();
  // Unmounts cleanly.
  Result<> stop();
  // The same, for a task that runs on get_process().
  Task<Result<>> run_start();
  Task<Result<>> run_stop();
  // Replaces the daemon with one that has the current options, under the same mount. After an error
  // the previous daemon runs on, unless it had saved a state that `filter` made invalid.
  Result<> upgrade(HandoverFilter filter = {}) { return run_task(run_upgrade(std::move(filter))); }
  Task<Result<>> run_upgrade(HandoverFilter filter = {});
  [[nodiscard]] HandoverStep get_handover_step() const { return handover_step_; }
  // Makes `target` the active protocol version of the cluster.
  Result<> change_version(ProtocolVersion target) { return run_task(run_version_change(target)); }
  Task<Result<>> run_version_change(ProtocolVersion target) {
    return node_->submit_cluster_request(VersionChangeRequest{target});
  }
  // As a control command: fails with EBUSY if the daemon is not serving, or ends meanwhile.
  Task<Result<>> run_command(std::function<Task<Result<>>(ClusterFilesystem&)> start_task);
  // Destroys the daemon and the mount; their connections close. Cancel calls of the mount first.
  void kill();
  // Replaces the daemon under the same mount, as after its crash. The new one joins after `delay`.
  void crash_daemon(Duration delay = 4s);
  void set_paused(bool is_paused) { process_.set_paused(is_paused); }
  void set_write_delay(WriteDelay delay) { write_delay_ = delay; }
  void set_device_size_limit(uint64_t size) { device_size_limit_ = size; }

  [[nodiscard]] bool is_running() const { return node_ != nullptr; }
  [[nodiscard]] bool is_serving() const { return is_running() && mount_->is_attached(); }
  // Also the label of its disk initiator.
  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] NodeStatus get_status() const;
  // Changes take effect at the next start.
  NodeOptions& get_options() { return options_; }
  SimulatedMountOptions& get_mount_options() { return mount_options_; }
  SimulatedProcess& get_process() { return process_; }
  EventLoop& get_loop() { return process_.get_environment().loop; }
  Node& get_daemon() { return *node_; }
  // The inode-based calls, as coroutines. To run several at once, spawn them on get_loop().
  SimulatedMount& get_mount() { return *mount_; }

  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    return simulator_.run_task(process_, std::move(task));
  }

  // Both return a reference, as an open descriptor holds one. open_file() opens any file type.
  Result<InodeId> create_file(std::string_view path);
  Result<InodeId> open_file(std::string_view path);
  void close_file(InodeId id);

  // `size` and `data` may exceed Filesystem::kMaxTransferSize.
  Result<std::string> read_data(InodeId id, uint64_t offset, size_t size);
  Result<> write_data(InodeId id, uint64_t offset, std::string_view data);
  Result<> append_data(InodeId id, std::string_view data);
  Result<> truncate_file(InodeId id, uint64_t size);
  Result<> synchronize_file(InodeId id);
  Result<Attributes> get_attributes(InodeId id);

  // These keep no reference. write_file() creates or truncates the file.
  Result<> write_file(std::string_view path, std::string_view data);
  Result<std::string> read_file(std::string_view path);
  Result<Attributes> get_attributes(std::string_view path);
  Result<> create_directory(std::string_view path);
  Result<> create_symlink(std::string_view path, std::string_view target);
  Result<> link_file(std::string_view existing_path, std::string_view new_path);
  Result<> unlink_file(std::string_view path);
  Result<> remove_directory(std::string_view path);
  Result<> rename_file(std::string_view source_path, std::string_view target_path,
                       RenameMode mode = RenameMode::kReplace);
  // Returns the sorted names, without "." and "..".
  Result<std::vector<std::string>> list_directory(std::string_view path);
  Result<SpaceUsage> get_space_usage();

 private:
  class ScopedReference;

  Task<> run_restarted_daemon();
  void replace_daemon(std::unique_ptr<Node> successor);
  Task<> run_supervisor();
  Result<ScopedReference> resolve_path(std::string_view path);
  Result<ScopedReference> resolve_parent(std::string_view path);
  Result<ScopedReference> create_entry(std::string_view path, NewFile file);

  Simulator& simulator_;
  std::string host_;
  SimulatedProcess& process_;
  NodeOptions options_;
  SimulatedMountOptions mount_options_;
  WriteDelay write_delay_;
  uint64_t device_size_limit_ = UINT64_MAX;
  HandoverStep handover_step_ = HandoverStep::kNone;
  std::shared_ptr<void> scratch_memory_;  // Ends with the mount.
  ReferenceProtection protection_;
  std::unique_ptr<SimulatedMount> mount_;
  std::unique_ptr<Node> node_;
  WaitQueue command_ended_;
  std::list<TaskScope> command_scopes_;
  TaskScope restart_task_{get_loop()};
  TaskScope supervisor_task_{get_loop()};
};

}  // namespace rollfs
