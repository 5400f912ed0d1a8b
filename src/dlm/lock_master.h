// The master role: the resources of the shards that the view assigns to this node.
#pragma once

#include <array>
#include <memory>

#include "dlm/lock_inspection.h"
#include "dlm/lock_resource.h"
#include "runtime/task_scope.h"

namespace rollfs {

class LockMaster {
 public:
  LockMaster(EventLoop& loop, LockRouter& router, const LockManagerOptions& options)
      : router_(router),
        max_retained_value_count_(options.max_retained_value_count),
        sparse_type_(options.sparse_type),
        sweep_task_(loop) {}

  // Adopts the view of the router. `previous_view` is null for the first view.
  void apply_view(const View* previous_view);
  // Sets the value of every lock to zero.
  void discard_values();

  // `sender` is a member, and this node masters the lock's shard in the epoch of the message.
  void handle_request(NodeId sender, const LockRequest& request);
  Result<> handle_release(NodeId sender, const LockRelease& release);
  // Ignores the parts of `report` whose shards have moved since `shard_epoch`.
  Result<> handle_report(NodeId sender, uint64_t shard_epoch, const LockReport& report);

  [[nodiscard]] size_t get_resource_count() const { return resource_count_; }
  // The result is empty unless this node masters the lock.
  [[nodiscard]] LockInspection inspect_lock(LockName name) const;

  // The view of the router tells which shards the state has.
  // The values of the locks that no node holds.
  [[nodiscard]] size_t get_retained_count() const { return retained_count_; }
  void trim_retained_values(size_t max_count);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct NodeIdHash {
    size_t operator()(NodeId node) const { return (node.incarnation << 16) | node.slot; }
  };
  using NodeSet = boost::unordered_flat_set<NodeId, NodeIdHash>;

  struct Shard {
    uint64_t epoch = 0;
    LockTable<LockResource> resources;
    NodeSet unreported_nodes;   // The shard grants nothing until this is empty.
    NodeSet represented_nodes;  // These have a proxy report, and their own has yet to replace it.
    bool has_departed_nodes = false;
  };

  [[nodiscard]] std::unique_ptr<Shard> create_shard(uint64_t epoch) const;
  [[nodiscard]] bool has_departures(const View& previous_view) const;
  void report_for_unreachable_nodes(const View& previous_view);
  // Returns a mastered shard, after removing the departed nodes from it.
  Shard& open_shard(ShardIndex shard_index);
  Task<> sweep_shards();
  void remove_departed_nodes(Shard& shard);
  // Returns the shard if it has `epoch` and can use this kind of report about `node`, or else null.
  Shard* find_rebuilding_shard(ShardIndex shard_index, uint64_t epoch, NodeId node, bool is_proxy);
  void complete_report(Shard& shard, NodeId node, bool is_proxy);
  void finish_rebuild(Shard& shard);
  void schedule_view_notices();
  // False while the holders of the lock `name` are unknown.
  [[nodiscard]] bool can_grant(const Shard& shard, LockName name) const;
  // Follows the removal of a proxy report.
  void process_sparse_locks(Shard& shard);
  LockResource& open_resource(Shard& shard, LockName name);
  // Follows every change of `resource`. May destroy it.
  void process_resource(Shard& shard, LockResource& resource);
  void retain_or_erase_if_unused(Shard& shard, LockResource& resource);
  void remove_from_retained(LockResource& resource);
  void trim_retained_values() { trim_retained_values(max_retained_value_count_); }

  LockRouter& router_;
  size_t max_retained_value_count_;
  std::optional<uint8_t> sparse_type_;
  // The unused resources with a nonzero value, least recently used first.
  IntrusiveList<LockResource> retained_;
  size_t retained_count_ = 0;
  size_t resource_count_ = 0;
  std::array<std::unique_ptr<Shard>, kShardCount> shards_;  // Null unless mastered here.
  TaskScope sweep_task_;
};

}  // namespace rollfs
