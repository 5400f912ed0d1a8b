// Memberships on simulated processes, with a stub for log replay and continuous safety checks.
#pragma once

#include <deque>
#include <map>

#include "dlm/lock_manager.h"
#include "membership/membership_context.h"
#include "rpc/messenger.h"
#include "sim_disk/simulated_disk.h"

namespace rollfs {

struct TestClusterOptions {
  size_t node_count = 3;
  uint64_t seed = 1;
  SlotIndex slot_count = 16;
  Timeouts timeouts;
  bool rejoins = false;                     // A fenced node starts a new incarnation.
  std::optional<LockManagerOptions> locks;  // If set, each member runs a lock manager.
};

struct TestIncarnation {
  std::unique_ptr<BlockDevice> disk;
  std::unique_ptr<Messenger> messenger;
  std::optional<Membership> membership;
  std::unique_ptr<LockManager> locks;
  std::optional<TaskScope> lock_users;
};

struct TestNode {
  std::string host;  // Also the label of its disk.
  SimulatedProcess& process;
  MembershipOptions options;
  decltype(MembershipCallbacks::prepare_version_change) prepare_version_change;
  std::unique_ptr<TestIncarnation> incarnation;
  // These four describe the latest incarnation.
  std::optional<Result<>> join_result;
  std::optional<Result<>> leave_result;
  bool is_leaving = false;
  bool is_fenced = false;
  uint64_t disk_failure_percent = 0;  // See FailingDevice.
  WaitQueue fenced;
  TaskScope tasks{process.get_environment().loop};

  [[nodiscard]] bool is_joined() const {
    return incarnation && join_result && *join_result && !is_fenced && !leave_result;
  }
  [[nodiscard]] Membership& get_membership() const { return *incarnation->membership; }
  [[nodiscard]] NodeId get_id() const { return get_membership().get_node_id(); }
};

struct ReplayRecord {
  SlotIndex slot = 0;
  size_t node_index = 0;
  ReservationKey key = 0;
  Duration start_time{};
  bool is_finished = false;
};

// A violation of a safety invariant is a GoogleTest failure.
class TestCluster {
 public:
  explicit TestCluster(const TestClusterOptions& options = {});
  ~TestCluster();

  // These return at once.
  void start_node(size_t index);
  void start_leave(size_t index);
  // A silent kill leaves the network of the node isolated, as a power loss of its host does.
  void kill_node(size_t index, bool is_silent = false);
  void set_isolated(size_t index, bool is_isolated);
  void set_link_blocked(size_t source_index, size_t target_index, bool is_blocked);

  Result<> join_node(size_t index);
  Result<> leave_node(size_t index);
  // Joins the nodes in order, so that node i has slot i and node 0 coordinates.
  Result<> join_all();

  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  // Waits until the nodes `indexes` share one view that has only them and no recovery.
  bool wait_for_members(const std::vector<size_t>& indexes, Duration timeout);
  void run_for(Duration duration) { simulator_->run_for(duration); }

  // Checks that `replayer_index` may replay `slot` now, and records the replay.
  ReplayRecord& begin_replay(size_t replayer_index, SlotIndex slot);
  // Checks a view that node `index` has received.
  void check_view(size_t index, const std::shared_ptr<const View>& view);

  // Runs `task` on the process of get_tool_disk().
  template <typename T>
  Result<T> run_tool(Task<Result<T>> task) {
    return simulator_->run_task(tool_process_, std::move(task));
  }
  View read_view();
  // For a part of Membership that runs on the same process. Call it once.
  MembershipContext create_tool_context(BlockDevice& disk);

  TestNode& get_node(size_t index) { return nodes_[index]; }
  const View& get_view(size_t index) { return *get_node(index).get_membership().get_view(); }
  [[nodiscard]] std::vector<size_t> get_all_indexes() const;
  [[nodiscard]] bool is_registered(ReservationKey key) const;
  Simulator& get_simulator() { return *simulator_; }
  SimulatedDisk& get_disk() { return disk_; }
  BlockDevice& get_tool_disk() { return *tool_disk_; }
  Environment get_tool_environment() { return tool_process_.get_environment(); }
  [[nodiscard]] const Superblock& get_superblock() const { return superblock_; }
  [[nodiscard]] const std::deque<ReplayRecord>& get_replays() const { return replays_; }
  [[nodiscard]] Duration get_time() const { return simulator_->get_elapsed_time(); }

  // For a volume that has been formatted again.
  void clear_history() {
    views_.clear();
    slot_owners_.clear();
  }
  void set_replay_duration(Duration duration) { replay_duration_ = duration; }
  // While `code` is not 0, replays fail with it.
  void set_replay_error(int code) { replay_error_ = code; }
  void set_medium_errors(std::set<uint64_t> offsets) { medium_error_offsets_ = std::move(offsets); }

 private:
  // The last incarnation that received a view with a slot.
  struct SlotOwner {
    size_t node_index = 0;
    NodeId id;
    ReservationKey key = 0;
    TimePoint final_lease_expiry;  // Set when the incarnation is destroyed.
    bool is_log_empty = false;
  };

  Task<> run_node(size_t index);
  Task<Result<>> join_incarnation(size_t index);
  Task<> run_leave(size_t index);
  Task<Result<>> replay_slot(size_t replayer_index, SlotIndex slot);
  void apply_lock_view(TestNode& node, const std::shared_ptr<const View>& view) const;
  void destroy_incarnation(TestNode& node);
  SlotOwner* find_ownership(const TestNode& node);

  TestClusterOptions options_;
  std::unique_ptr<Simulator> simulator_;
  SimulatedDisk disk_;
  SimulatedProcess& tool_process_;
  std::unique_ptr<BlockDevice> tool_disk_;
  std::unique_ptr<Messenger> tool_messenger_;
  Superblock superblock_;
  Duration replay_duration_ = 50ms;
  int replay_error_ = 0;
  std::set<uint64_t> medium_error_offsets_;
  std::map<uint64_t, std::shared_ptr<const View>> views_;
  std::map<SlotIndex, SlotOwner> slot_owners_;
  std::deque<ReplayRecord> replays_;
  std::deque<TestNode> nodes_;
};

}  // namespace rollfs
