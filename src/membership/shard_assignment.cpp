#include "membership/shard_assignment.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "membership/backup_assignment.h"

namespace rollfs {
namespace {

enum class MasterRank : uint8_t { kPreferred, kOrdinary, kDedicatedCoordinator, kNever, kSuspect };

struct Candidate {
  SlotIndex slot = 0;
  MasterRank rank = MasterRank::kOrdinary;
  size_t shard_count = 0;  // In the previous view.
};

MasterRank get_rank(const View& view, const Member& member) {
  if (member.is_suspect) {
    return MasterRank::kSuspect;
  }
  if (member.master_preference == MasterPreference::kNever) {
    return MasterRank::kNever;
  }
  if (is_dedicated_coordinator(view, member.id)) {
    return MasterRank::kDedicatedCoordinator;
  }
  return member.master_preference == MasterPreference::kPrefer ? MasterRank::kPreferred
                                                               : MasterRank::kOrdinary;
}

// Keeps kMaxMasterCount of `candidates`, taking each from the failure domain, and then the machine,
// with the fewest so far. A tie keeps a previous master.
void choose_spread_masters(std::vector<Candidate>& candidates, const View& next) {
  struct Entry {
    Candidate candidate;
    size_t* domain_master_count = nullptr;
    size_t* host_master_count = nullptr;
  };
  std::map<std::string_view, size_t> domain_master_counts;
  std::map<std::string_view, size_t> host_master_counts;
  std::vector<Entry> entries;
  for (const Candidate& candidate : std::exchange(candidates, {})) {
    const Member& member = *next.find_member_in_slot(candidate.slot);
    entries.push_back({candidate, &domain_master_counts[member.get_failure_domain()],
                       &host_master_counts[member.host]});
  }
  // A shard that moves now can wait for the replay of the unreachable node.
  const bool keeps_masters = next.has_unreachable_node();
  const auto get_cost = [keeps_masters](const Entry& entry) {
    const auto& [slot, rank, shard_count] = entry.candidate;
    return std::tuple(rank, keeps_masters && shard_count == 0, *entry.domain_master_count,
                      *entry.host_master_count, shard_count == 0, slot);
  };
  while (candidates.size() < kMaxMasterCount) {
    const auto best = std::ranges::min_element(entries, {}, get_cost);
    ++*best->domain_master_count;
    ++*best->host_master_count;
    candidates.push_back(best->candidate);
    *best = entries.back();
    entries.pop_back();
  }
}

// Returns the masters of `next`, in descending order of their previous shard counts.
std::vector<Candidate> select_masters(const View& previous, const View& next) {
  const std::vector<size_t> shard_counts = count_shards_by_slot(previous);
  std::vector<Candidate> masters;
  for (const Member& member : next.members) {
    const bool was_member = previous.find_member(member.id) != nullptr;
    masters.push_back(
        {member.id.slot, get_rank(next, member), was_member ? shard_counts[member.id.slot] : 0});
  }
  const MasterRank worst_rank =
      std::max(std::ranges::min(masters, {}, &Candidate::rank).rank, MasterRank::kOrdinary);
  std::erase_if(masters, [&](const Candidate& master) { return master.rank > worst_rank; });
  if (masters.size() > kMaxMasterCount) {
    choose_spread_masters(masters, next);
  }
  std::ranges::sort(masters, [](const Candidate& left, const Candidate& right) {
    return std::tie(right.shard_count, left.slot) < std::tie(left.shard_count, right.slot);
  });
  return masters;
}

}  // namespace

bool is_dedicated_coordinator(const View& view, NodeId id) {
  return id == view.coordinator && view.members.size() >= 3;
}

std::vector<size_t> count_shards_by_slot(const View& view) {
  std::vector<size_t> shard_counts(view.used_slot_count);
  if (!view.members.empty()) {
    for (const ShardAssignment& shard : view.shards) {
      ++shard_counts[shard.master];
    }
  }
  return shard_counts;
}

void assign_shards(const View& previous, View& next) {
  assign_backups(previous, next);
  if (next.members.empty()) {
    next.shards = {};
    return;
  }
  const std::vector<Candidate> masters = select_masters(previous, next);
  std::vector<size_t> kept_counts(next.used_slot_count);
  std::vector<SlotIndex> receivers;  // One entry for each shard that moves.
  for (size_t index = 0; index < masters.size(); ++index) {
    const Candidate& master = masters[index];
    const size_t quota =
        (kShardCount / masters.size()) + (index < kShardCount % masters.size() ? 1 : 0);
    kept_counts[master.slot] = std::min(quota, master.shard_count);
    receivers.insert(receivers.end(), quota - kept_counts[master.slot], master.slot);
  }
  next.shards = previous.shards;
  auto receiver = receivers.begin();
  for (ShardAssignment& shard : next.shards) {
    if (kept_counts[shard.master] > 0) {
      --kept_counts[shard.master];
    } else {
      shard = {.master = *receiver++, .epoch = next.epoch};
    }
  }
}

}  // namespace rollfs
