// Lock managers in the simulator, with a fake transport and views that the test controls.
#pragma once

#include <deque>
#include <map>

#include "dlm/lock_codec.h"
#include "sim/simulator.h"

namespace rollfs {

inline constexpr LockMode kNl = LockMode::kNull;
inline constexpr LockMode kCr = LockMode::kConcurrentRead;
inline constexpr LockMode kCw = LockMode::kConcurrentWrite;
inline constexpr LockMode kPr = LockMode::kProtectedRead;
inline constexpr LockMode kPw = LockMode::kProtectedWrite;
inline constexpr LockMode kEx = LockMode::kExclusive;
inline constexpr std::array kAllModes = {kNl, kCr, kCw, kPr, kPw, kEx};

// The compatibility matrix of VMS, independent of dlm/lock_mode.h.
bool is_compatible_in_reference(LockMode first, LockMode second);

LockValue make_lock_value(uint64_t number);
uint64_t parse_lock_value(const LockValue& value);

class LockCluster;

// A member and its end of the transport. A message takes up to 1 ms, and keeps its order.
class LockNode final : public Transport {
 public:
  LockNode(LockCluster& cluster, NodeId id, const LockManagerOptions& options);

  void send(NodeId receiver, Channel channel, ByteSpan message) override;
  // Has no timeout, so a missing flush blocks a request.
  void send_deferred(NodeId receiver, Channel channel, ByteSpan message) override;
  void flush_deferred_messages(NodeId receiver) override;
  void set_handler(Channel /*channel*/, Handler handler) override { handler_ = std::move(handler); }
  [[nodiscard]] std::optional<ProtocolVersion> get_previous_version() const override;
  // Passes `message` to the lock manager at once.
  Result<> inject_message(NodeId sender, ByteSpan message) { return handler_(sender, message); }
  // Holds back the messages from `sender` while blocked.
  void set_sender_blocked(NodeId sender, bool is_blocked);

  void apply_view(std::shared_ptr<const View> view);
  // Replaces the lock manager, which has no guard, with one restored from its state.
  void restore_manager(const LockManagerOptions& options = {});
  // Cancels the tasks of get_scope() and destroys the lock manager.
  void terminate();

  [[nodiscard]] NodeId get_id() const { return id_; }
  [[nodiscard]] bool is_running() const { return manager_ != nullptr; }
  SimulatedProcess& get_process() { return process_; }
  EventLoop& get_loop() { return process_.get_environment().loop; }
  LockManager& get_manager() { return *manager_; }
  TaskScope& get_scope() { return scope_; }

 private:
  struct Link {
    std::deque<Bytes> messages;
    bool is_blocked = false;
  };

  Task<> deliver_message(NodeId sender);

  LockCluster& cluster_;
  NodeId id_;
  SimulatedProcess& process_;
  std::shared_ptr<const View> view_;
  Handler handler_;
  std::map<NodeId, Link> incoming_links_;
  std::map<NodeId, std::vector<Bytes>> deferred_messages_;
  std::unique_ptr<LockManager> manager_;
  TaskScope scope_;
};

// Plays the coordinator: the mutators change the next view, which commit_view() completes.
class LockCluster {
 public:
  explicit LockCluster(uint64_t seed, LockManagerOptions options = {})
      : simulator_(Simulator::create(seed)), options_(std::move(options)) {}

  // Uses the lowest free slot.
  LockNode& add_member();
  void remove_member(LockNode& node);
  // Moves `node` to View::recoveries. It keeps running until LockNode::terminate().
  void evict_member(LockNode& node);
  void finish_recovery(NodeId id);
  void set_suspect(NodeId id, bool is_suspect);
  void set_backup(NodeId owner, NodeId backup, bool is_assigned);
  void set_active_version(ProtocolVersion version) {
    previous_version_ = std::exchange(next_view_.active_version, version);
  }
  void assign_shard(size_t shard_index, NodeId master);
  // Assigns shard i to the member with index i % `max_master_count`, if it has no master yet or
  // `is_rebalancing` is true.
  void distribute_shards(size_t max_master_count, bool is_rebalancing);

  std::shared_ptr<const View> commit_view();
  // Commits the view and applies it to every running member.
  void publish_view();

  Simulator& get_simulator() { return *simulator_; }
  // In order of joining, including former members.
  std::deque<LockNode>& get_nodes() { return nodes_; }
  LockNode& get_node(NodeId id) { return *nodes_by_id_.at(id); }
  [[nodiscard]] const View& get_next_view() const { return next_view_; }
  [[nodiscard]] size_t get_messages_in_transit() const { return messages_in_transit_; }

  // Called for each message that a node sends, also to itself.
  void set_message_observer(std::function<void(ByteSpan)> observer) {
    message_observer_ = std::move(observer);
  }

 private:
  friend class LockNode;

  std::unique_ptr<Simulator> simulator_;
  LockManagerOptions options_;
  View next_view_{.epoch = 1, .active_version = {1, 0}};
  std::optional<ProtocolVersion> previous_version_;
  std::array<NodeId, kShardCount> masters_;
  std::function<void(ByteSpan)> message_observer_;
  size_t messages_in_transit_ = 0;
  std::deque<LockNode> nodes_;
  std::map<NodeId, LockNode*> nodes_by_id_;
};

}  // namespace rollfs
