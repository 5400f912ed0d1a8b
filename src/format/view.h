// The cluster configuration that the coordinator commits to the disk.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/units.h"
#include "format/eviction_cause.h"
#include "format/quarantine.h"

namespace rollfs {

inline constexpr size_t kShardCount = 4096;
inline constexpr size_t kMaxBackupCount = 3;  // For each node.

// Stored with a resolution of 1 ms.
struct Timeouts {
  Duration heartbeat_interval = 500ms;
  Duration lease = 3s;             // From the time at which a successful heartbeat was issued.
  Duration silence = 5s;           // Evicts a member that is silent on both network and disk.
  Duration partial_failure = 15s;  // Evicts a member that lost its disk or a network link.

  bool operator==(const Timeouts&) const = default;
};

enum class MasterPreference : uint8_t { kDefault = 0, kPrefer = 1, kNever = 2 };

struct Member {
  NodeId id;
  uint64_t reservation_key = 0;
  std::string host;
  uint16_t port = 0;
  std::string software_version;
  std::vector<ProtocolVersion> supported_versions;
  std::string node_name;  // The name of its RegisteredNode.
  MasterPreference master_preference = MasterPreference::kDefault;
  bool is_suspect = false;  // The coordinator has recently failed to reach it, or it lags.
  LagCause lag_cause = LagCause::kNone;  // Of a suspect that is reachable.
  std::string failure_domain;  // Empty before protocol 1.4, and until the member has declared it.

  bool operator==(const Member&) const = default;
  // Members with the same result may fail together.
  [[nodiscard]] std::string_view get_failure_domain() const {
    return failure_domain.empty() ? host : failure_domain;
  }
  [[nodiscard]] bool is_unreachable() const { return is_suspect && lag_cause == LagCause::kNone; }
};

// An evicted member whose log is not replayed yet. Its locks are still held.
struct PendingRecovery {
  NodeId id;
  // NodeId{} until the evicted member is fenced and its lease has expired.
  NodeId replayer;
  uint64_t reservation_key = 0;

  bool operator==(const PendingRecovery&) const = default;
};

// A node that has been a member. It stays registered while it is absent, so that the active
// version is not raised beyond what it supports.
struct RegisteredNode {
  std::string name;
  std::vector<ProtocolVersion> supported_versions;  // As of its latest admission.

  bool operator==(const RegisteredNode&) const = default;
};

// When a registered node last left the members.
struct Departure {
  std::string node_name;
  uint64_t epoch = 0;

  bool operator==(const Departure&) const = default;
};

struct ShardAssignment {
  SlotIndex master = 0;  // The slot of an entry of View::members.
  uint64_t epoch = 0;    // The epoch of the view that assigned the shard to this member.

  bool operator==(const ShardAssignment&) const = default;
};

// One node that mirrors the locks of another.
struct BackupAssignment {
  SlotIndex owner = 0;   // The slot of a member or of a pending recovery.
  SlotIndex backup = 0;  // The slot of another member.
  uint64_t epoch = 0;    // Every view since this one has the assignment, for the same two nodes.

  auto operator<=>(const BackupAssignment&) const = default;
};

// A node may skip views. A NodeId leaves `members` either cleanly, holding no lock, or into
// `recoveries`; once it is in neither list, its log is empty and its locks are free.
// It loses its shards in the view that removes it from `members`.
struct View {
  uint64_t epoch = 0;
  ProtocolVersion active_version;
  std::vector<Member> members;              // Sorted by slot.
  std::vector<PendingRecovery> recoveries;  // Sorted by slot.
  SlotIndex used_slot_count = 0;            // No slot at or above this index has ever had a member.
  std::array<ShardAssignment, kShardCount> shards;
  // The member that holds the reservation, or that must take it over from `writer_key`. NodeId{}
  // if there are no members.
  NodeId coordinator;
  uint64_t writer_key = 0;  // The key that held the reservation when it wrote this view.
  Timeouts timeouts;
  std::vector<RegisteredNode> registered_nodes;  // Sorted by name.
  std::vector<BackupAssignment> backups;         // Sorted.
  Quarantine quarantine;                         // Empty before protocol 1.3.
  std::vector<EvictionRecord> evictions;         // The latest, sorted by name. Empty before 1.3.
  std::vector<Departure> departures;             // Sorted by name. Empty before protocol 1.4.

  bool operator==(const View&) const = default;

  // These return null if there is no such entry.
  [[nodiscard]] const Member* find_member(NodeId id) const;
  [[nodiscard]] const Member* find_member_in_slot(SlotIndex slot) const;
  [[nodiscard]] const Member* find_member_with_key(uint64_t reservation_key) const;
  [[nodiscard]] const PendingRecovery* find_recovery(NodeId id) const;
  [[nodiscard]] const EvictionRecord* find_eviction(std::string_view node_name) const;

  [[nodiscard]] std::vector<NodeId> get_member_ids() const;
  [[nodiscard]] std::span<const BackupAssignment> get_backups(SlotIndex owner) const;
  // True for a suspect and for a pending recovery: both hold locks, and may never report them.
  [[nodiscard]] bool is_unreachable(NodeId id) const;
  // Ignores the suspects that only lag, since that can last for long.
  [[nodiscard]] bool has_unreachable_node() const;
  // True if every log is empty and no node uses the volume.
  [[nodiscard]] bool is_clean_shutdown() const { return members.empty() && recoveries.empty(); }
};

}  // namespace rollfs
