// The cluster configuration that the coordinator commits to the disk.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"

namespace rollfs {

inline constexpr size_t kShardCount = 4096;

struct Member {
  NodeId id;
  uint64_t reservation_key = 0;
  std::string host;
  uint16_t port = 0;
  std::string software_version;
  std::vector<ProtocolVersion> supported_versions;

  bool operator==(const Member&) const = default;
};

// A fenced former member whose log is not replayed yet. Its locks are still held.
struct PendingRecovery {
  NodeId id;
  NodeId replayer;

  bool operator==(const PendingRecovery&) const = default;
};

struct ShardAssignment {
  SlotIndex master = 0;  // The slot of an entry of View::members.
  uint64_t epoch = 0;    // The epoch of the view that assigned the shard to this member.

  bool operator==(const ShardAssignment&) const = default;
};

// A node may skip views. A NodeId leaves `members` either cleanly, holding no lock, or into
// `recoveries`; once it is in neither list, its log is empty and its locks are free.
struct View {
  uint64_t epoch = 0;
  ProtocolVersion active_version;
  std::vector<Member> members;  // Sorted by slot.
  std::vector<PendingRecovery> recoveries;
  SlotIndex used_slot_count = 0;  // No slot at or above this index has ever had a member.
  std::array<ShardAssignment, kShardCount> shards;

  bool operator==(const View&) const = default;
};

}  // namespace rollfs
