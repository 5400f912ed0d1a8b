// The fixture of the directed lock tests: four nodes, of which node 0 masters every shard.
#pragma once

#include <list>

#include "dlm/lock_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {

inline constexpr LockName kLock{.type = 1, .number = 42};

struct RecordingHooks : LockHooks {
  void handle_conflict(LockName /*name*/, LockMode requested_mode) override {
    conflicts.push_back(requested_mode);
    if (conflict_action) {
      conflict_action();
    }
  }

  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override {
    names.push_back(name);
    downconversions.emplace_back(granted_mode, target_mode);
    while (is_suspended) {
      co_await resumed.wait();
    }
    value = replacement_value.value_or(value);
    co_return result;
  }

  void resume_hooks() {
    is_suspended = false;
    resumed.notify_all();
  }

  std::vector<LockMode> conflicts;
  std::vector<LockName> names;
  std::vector<std::pair<LockMode, LockMode>> downconversions;
  std::function<void()> conflict_action;
  std::optional<LockValue> replacement_value;
  Result<> result;
  bool is_suspended = false;
  WaitQueue resumed;
};

// One call of acquire() and its result.
class Acquisition {
 public:
  Acquisition(LockNode& node, LockName name, LockMode mode, LockQueueing queueing)
      : node_id_(node.get_id()), scope_(node.get_loop()) {
    scope_.spawn_inline(await_guard(node.get_manager().acquire(name, mode, queueing)));
  }

  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  [[nodiscard]] bool is_pending() const { return scope_.get_task_count() > 0; }
  [[nodiscard]] bool is_granted() const { return static_cast<bool>(guard_); }
  [[nodiscard]] int get_error_code() const { return error_code_; }
  LockGuard& get_guard() { return guard_; }
  // Cancels the call, or releases its guard.
  void reset() {
    scope_.cancel_all();
    guard_ = {};
  }

 private:
  Task<> await_guard(Task<Result<LockGuard>> task) {
    Result<LockGuard> result = co_await task;
    error_code_ = rollfs::get_error_code(result);
    if (result) {
      guard_ = std::move(*result);
    }
  }

  NodeId node_id_;
  LockGuard guard_;
  int error_code_ = 0;
  TaskScope scope_;
};

class LockFixture : public testing::Test {
 protected:
  explicit LockFixture(const LockManagerOptions& options = {}) : cluster_(/*seed=*/1, options) {
    cluster_.set_message_observer(
        [this](ByteSpan message) { messages_.push_back(decode_lock_message(message)->body); });
    for (size_t index = 0; index < 4; ++index) {
      add_member();
    }
    assign_all_shards(0);
    publish_view();
  }

  LockNode& add_member() {
    LockNode& node = cluster_.add_member();
    node.get_manager().set_hooks(kLock.type, hooks_.emplace_back());
    return node;
  }
  LockCluster& get_cluster() { return cluster_; }
  LockNode& get_node(size_t index) { return cluster_.get_nodes().at(index); }
  LockManager& get_manager(size_t index) { return get_node(index).get_manager(); }
  RecordingHooks& get_hooks(size_t index) { return hooks_.at(index); }

  // Runs long enough for every unblocked message and its consequences.
  void run_until_idle() { cluster_.get_simulator().run_for(1s); }

  void assign_all_shards(size_t master_index) {
    for (size_t index = 0; index < kShardCount; ++index) {
      cluster_.assign_shard(index, get_node(master_index).get_id());
    }
  }
  void publish_view() {
    cluster_.publish_view();
    run_until_idle();
  }
  void kill_node(size_t index) {
    for (Acquisition& acquisition : acquisitions_) {
      if (acquisition.get_node_id() == get_node(index).get_id()) {
        acquisition.reset();  // It must not outlive the manager.
      }
    }
    get_node(index).terminate();
    cluster_.evict_member(get_node(index));
  }
  void finish_recovery(size_t index) {
    cluster_.finish_recovery(get_node(index).get_id());
    publish_view();
  }
  void set_link_blocked(size_t sender_index, size_t receiver_index, bool is_blocked) {
    get_node(receiver_index).set_sender_blocked(get_node(sender_index).get_id(), is_blocked);
    run_until_idle();
  }

  // Calls acquire() without running the simulator.
  Acquisition& start_acquisition(size_t index, LockMode mode,
                                 LockQueueing queueing = LockQueueing::kFair,
                                 LockName name = kLock) {
    return acquisitions_.emplace_back(get_node(index), name, mode, queueing);
  }
  Acquisition& acquire_lock(size_t index, LockMode mode,
                            LockQueueing queueing = LockQueueing::kFair, LockName name = kLock) {
    Acquisition& acquisition = start_acquisition(index, mode, queueing, name);
    run_until_idle();
    return acquisition;
  }
  void release_lock(Acquisition& acquisition) {
    acquisition.reset();
    run_until_idle();
  }
  // Leaves the lock cached without a guard.
  void cache_lock(size_t index, LockMode mode, LockName name = kLock) {
    Acquisition& acquisition = acquire_lock(index, mode, LockQueueing::kFair, name);
    EXPECT_TRUE(acquisition.is_granted());
    release_lock(acquisition);
  }
  void write_value(size_t index, uint64_t number, LockName name = kLock) {
    Acquisition& acquisition = acquire_lock(index, kEx, LockQueueing::kFair, name);
    ASSERT_TRUE(acquisition.is_granted());
    acquisition.get_guard().set_value(make_lock_value(number));
    release_lock(acquisition);
  }
  // Returns nothing if PR is not granted.
  std::optional<uint64_t> read_value(size_t index, LockName name = kLock) {
    Acquisition& acquisition = acquire_lock(index, kPr, LockQueueing::kFair, name);
    std::optional<uint64_t> number;
    if (acquisition.is_granted()) {
      number = parse_lock_value(acquisition.get_guard().get_value());
    }
    release_lock(acquisition);
    return number;
  }

  // Returns the messages sent since the previous call.
  std::vector<LockMessageBody> take_messages() { return std::exchange(messages_, {}); }
  template <typename Body>
  [[nodiscard]] size_t count_messages() const {
    return std::ranges::count_if(
        messages_, [](const LockMessageBody& body) { return std::holds_alternative<Body>(body); });
  }

 private:
  std::vector<LockMessageBody> messages_;
  std::deque<RecordingHooks> hooks_;
  LockCluster cluster_;
  std::list<Acquisition> acquisitions_;
};

}  // namespace rollfs
