// The backup role: copies of other nodes' lock modes, reported when those nodes are unreachable.
#pragma once

#include <array>
#include <map>

#include "dlm/lock_router.h"
#include "dlm/lock_snapshot.h"

namespace rollfs {

struct MirroredLock {
  uint8_t type = 0;
  Le64 number;
  LockMode mode = LockMode::kNull;

  [[nodiscard]] LockName get_name() const { return {type, number}; }
};
static_assert(sizeof(MirroredLock) == 10);

template <>
inline constexpr bool kIsPacked<MirroredLock> = true;

// A complete shard of a replica is an upper bound on what its owner holds there. LockMirror is the
// sending side, and explains why.
class LockBackup {
 public:
  explicit LockBackup(LockRouter& router) : router_(router) {}

  // Drops the replicas whose assignments have ended, and reports for unreachable owners.
  void apply_view();
  // `owner` is a member. Ignores `update` unless the assignment of `assignment_epoch` is current.
  void handle_update(NodeId owner, uint64_t assignment_epoch, const MirrorUpdate& update);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct Shard {
    std::vector<MirroredLock> locks;  // Unordered. A full lock cache has about 60 per shard.
    bool is_complete = false;
    uint64_t reported_epoch = 0;

    [[nodiscard]] bool is_used() const { return is_complete || !locks.empty(); }
    void set_mode(LockName name, LockMode mode);
    static constexpr auto get_state_fields() {
      return std::tuple(&Shard::locks, &Shard::is_complete, &Shard::reported_epoch);
    }
  };

  struct Replica {
    uint64_t assignment_epoch = 0;
    std::array<Shard, kShardCount> shards;
  };

  [[nodiscard]] bool is_assigned(NodeId owner, uint64_t assignment_epoch) const;
  void report_if_unreachable(NodeId owner, Replica& replica);

  LockRouter& router_;
  std::map<NodeId, Replica> replicas_;  // By owner.
};

}  // namespace rollfs
