// Identity of cluster members and of protocol versions.
#pragma once

#include <compare>
#include <cstdint>

namespace rollfs {

// Selects the heartbeat sector, log and slot table of a member.
using SlotIndex = uint16_t;

// One membership of one node. A node that joins again has a new identifier.
struct NodeId {
  SlotIndex slot = 0;
  uint64_t incarnation = 0;  // The epoch of the view that admitted the member; never 0.

  auto operator<=>(const NodeId&) const = default;
};

struct ProtocolVersion {
  uint16_t major = 0;
  uint16_t minor = 0;

  auto operator<=>(const ProtocolVersion&) const = default;
};

}  // namespace rollfs
