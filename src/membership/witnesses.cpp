#include "membership/witnesses.h"

#include <algorithm>

namespace rollfs {

std::vector<NodeId> list_witnesses(const View& view, NodeId own_id) {
  constexpr size_t kMaxWitnessCount = 8;
  const std::vector<Member>& members = view.members;
  const size_t own_index = std::ranges::find(members, own_id, &Member::id) - members.begin();
  const size_t part_count = std::min(members.size(), kMaxWitnessCount + 1);
  std::vector<NodeId> witnesses;
  for (size_t part = 1; part < part_count; ++part) {
    witnesses.push_back(
        members[(own_index + (part * members.size() / part_count)) % members.size()].id);
  }
  return witnesses;
}

}  // namespace rollfs
