#include "fs/directory/relay_groups.h"

#include <algorithm>
#include <cmath>

namespace rollfs {

std::vector<Relay> choose_relays(const View& view) {
  const auto group_size = static_cast<size_t>(std::ceil(std::sqrt(view.members.size())));
  std::vector<Relay> relays;
  for (size_t index = 0; index < view.members.size(); index += group_size) {
    const auto group =
        std::span(view.members).subspan(index, std::min(group_size, view.members.size() - index));
    std::vector<const Member*> candidates;
    for (const Member& member : group) {
      if (member.id != view.coordinator) {
        candidates.push_back(&member);
      }
    }
    if (!std::ranges::all_of(candidates, &Member::is_suspect)) {
      std::erase_if(candidates, [](const Member* member) { return member->is_suspect; });
    }
    // Adjacent slots often share a machine.
    const SlotRange slots{group.front().id.slot, group.back().id.slot};
    if (!candidates.empty()) {
      relays.push_back({candidates.front()->id, slots});
    }
    if (candidates.size() > 1) {
      relays.push_back({candidates.back()->id, slots});
    }
  }
  return relays;
}

std::vector<NodeId> list_relay_receivers(const View& view, NodeId relay, SlotRange slots) {
  std::vector<NodeId> receivers;
  for (const Member& member : view.members) {
    if (member.id.slot >= slots.first && member.id.slot <= slots.last && member.id != relay &&
        member.id != view.coordinator) {
      receivers.push_back(member.id);
    }
  }
  return receivers;
}

}  // namespace rollfs
