// Splits a broadcast of the coordinator in a large cluster, so that no member sends it to more than
// twice the square root of the members.
#pragma once

#include <vector>

#include "format/view.h"

namespace rollfs {

struct SlotRange {
  SlotIndex first = 0;
  SlotIndex last = 0;

  bool operator==(const SlotRange&) const = default;
};

// A member that passes the broadcast on to the others in `slots`.
struct Relay {
  NodeId id;
  SlotRange slots;
};

// Covers every member but the coordinator twice, so the failure of one relay delays nothing.
std::vector<Relay> choose_relays(const View& view);
// Returns the members in `slots`, except `relay` and the coordinator.
std::vector<NodeId> list_relay_receivers(const View& view, NodeId relay, SlotRange slots);

}  // namespace rollfs
