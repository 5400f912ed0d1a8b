// Copies this node's lock modes to its backups, and delays each grant until they have it.
#pragma once

#include <bitset>
#include <boost/container/deque.hpp>

#include "dlm/lock_bounds.h"
#include "dlm/lock_client.h"

namespace rollfs {

// Invariant: in a shard that a backup may consider complete, the client receives a grant only after
// that backup has acknowledged an update that covers it, and every later update covers it too. The
// acknowledgement is deferred until this node has the backup's view. So if the backup has already
// reported the shard to a new master without the lock, the grant belongs to an old epoch by then,
// and is dropped. No step depends on this node being dead.
//
// In a bounded shard that update precedes the grant: it accompanies the request, or an earlier one.
class LockMirror {
 public:
  LockMirror(EventLoop& loop, LockRouter& router, LockClient& client,
             const LockManagerOptions& options);

  // Follows the shards and the backups of the router's view. Call it after
  // LockClient::apply_view().
  void apply_view();
  // Sets the values in the delayed grants to zero.
  void discard_values();
  // Passes a grant, denial or callback for `name` to the client, now or later. The messages of one
  // lock keep their order.
  Result<> forward_message(LockName name, uint64_t shard_epoch, LockMessageBody body);
  void handle_acknowledgement(NodeId backup, uint64_t sequence);
  // These implement LockClient::Callbacks.
  void record_request(LockName name, LockMode mode);
  void record_release(LockName name, LockMode previous_mode);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  using ShardSet = std::bitset<kShardCount>;

  struct Backup {
    NodeId id;
    uint64_t assignment_epoch = 0;
    uint64_t acknowledged_sequence = 0;

    static constexpr auto get_state_fields() {
      return std::tuple(&Backup::id, &Backup::assignment_epoch, &Backup::acknowledged_sequence);
    }
  };

  struct DelayedMessage {
    LockName name;
    uint64_t shard_epoch = 0;
    uint64_t required_sequence = 0;
    LockMessageBody body;
  };

  struct DelayedLock {
    uint32_t message_count = 0;
    LockMode granted_mode = LockMode::kNull;  // The join of the delayed grants.
  };

  [[nodiscard]] ShardSet get_mastered_shards() const;
  [[nodiscard]] ShardSet select_shards() const;
  void update_bounded_shards();
  [[nodiscard]] LockMode get_bound(LockName name) const;
  // Returns the sequence of an update from which on the replicas cover `mode`.
  uint64_t raise_bound(LockName name, LockMode mode);
  // The same for any sparse lock in a bounded shard.
  uint64_t raise_wildcards();
  void update_wildcards(const ShardSet& changed_shards);
  [[nodiscard]] bool is_covered_by_wildcard(LockName name) const;
  // Adds `name` to the next update, which is then sent without delay, and returns its sequence.
  uint64_t record_raise(LockName name);
  [[nodiscard]] uint64_t get_acknowledged_sequence() const;
  [[nodiscard]] LockMode get_mirrored_mode(LockName name) const;
  // Adds `shards` and their locks to `update`.
  void add_shards(MirrorUpdate& update, const ShardSet& shards) const;
  // Adds the changed locks to `update`, and sends it to every backup unless it is empty.
  void flush_changes(MirrorUpdate update);
  void send_update(const Backup& backup, const MirrorUpdate& update);
  void delay_message(DelayedMessage message);
  void deliver_acknowledged_messages();
  Task<> run_flusher();
  Task<> expire_bounds();

  EventLoop& loop_;
  LockRouter& router_;
  LockClient& client_;
  MirrorScope scope_;
  std::vector<Backup> backups_;
  uint64_t sent_sequence_ = 0;
  ShardSet mirrored_shards_;
  ShardSet bounded_shards_;  // The mirrored shards in which `bounds_` apply.
  LockBounds bounds_;
  std::optional<uint8_t> sparse_type_;
  // The replicas have the wildcard of each bounded shard from this update on. Set by the first
  // sparse lock.
  std::optional<uint64_t> wildcard_sequence_;
  // A backup may consider these complete until it acknowledges `removal_sequence_`.
  ShardSet removed_shards_;
  uint64_t removal_sequence_ = 0;
  std::vector<LockName> raised_names_;        // The next update must include these.
  std::vector<LockName> lowered_names_;       // Any later update may.
  bool is_acknowledgement_required_ = false;  // A delayed grant awaits `sent_sequence_` + 1.
  boost::container::deque<DelayedMessage> delayed_messages_;
  LockMap<DelayedLock> delayed_locks_;
  WaitQueue changed_;
  WaitQueue acknowledged_;
  TaskScope flusher_;
  TaskScope expiry_task_;  // Runs while there are bounds.
};

}  // namespace rollfs
