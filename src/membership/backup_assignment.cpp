#include "membership/backup_assignment.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"
#include "membership/shard_assignment.h"

namespace rollfs {
namespace {

// Returns the assignments of `owner` in `previous` whose backups are still members in `next`.
std::vector<BackupAssignment> get_surviving_backups(const View& previous, const View& next,
                                                    NodeId owner) {
  std::vector<BackupAssignment> assignments;
  for (const BackupAssignment& assignment : previous.get_backups(owner.slot)) {
    if (assignment.epoch >= owner.incarnation &&
        next.find_member(previous.find_member_in_slot(assignment.backup)->id) != nullptr) {
      assignments.push_back(assignment);
    }
  }
  return assignments;
}

// Returns the sorted members of `next` that are new, or differ in what the ranking uses.
std::vector<const Member*> list_changed_members(const View& previous, const View& next) {
  std::vector<const Member*> members;
  for (const Member& member : next.members) {
    if (const Member* old = previous.find_member(member.id);
        old == nullptr || old->is_suspect != member.is_suspect ||
        old->master_preference != member.master_preference ||
        old->failure_domain != member.failure_domain ||
        is_dedicated_coordinator(previous, member.id) !=
            is_dedicated_coordinator(next, member.id)) {
      members.push_back(&member);
    }
  }
  return members;
}

void assign_member_backups(const View& previous, View& next, const Member& owner,
                           const std::vector<const Member*>& changed_members) {
  const std::vector<BackupAssignment> surviving = get_surviving_backups(previous, next, owner.id);
  const auto find_surviving = [&](SlotIndex slot) {
    return std::ranges::find(surviving, slot, &BackupAssignment::backup);
  };
  // Rendezvous hashing: a join or a departure changes at most one backup of each owner.
  std::vector<std::tuple<bool, bool, bool, bool, uint64_t, SlotIndex>> candidates;
  const auto add_candidate = [&](const Member& member) {
    if (member.id != owner.id && !member.is_suspect && !is_dedicated_coordinator(next, member.id)) {
      const SlotIndex slot = member.id.slot;
      candidates.emplace_back(owner.is_suspect && find_surviving(slot) == surviving.end(),
                              member.master_preference == MasterPreference::kNever,
                              member.get_failure_domain() == owner.get_failure_domain(),
                              member.host == owner.host,
                              mix_bits((uint64_t{owner.id.slot} << 16) | slot), slot);
    }
  };
  const auto has_changed = [&](SlotIndex slot) {
    return std::ranges::binary_search(changed_members, next.find_member_in_slot(slot));
  };
  if (surviving.size() < kMaxBackupCount || has_changed(owner.id.slot) ||
      std::ranges::any_of(surviving, has_changed, &BackupAssignment::backup)) {
    std::ranges::for_each(next.members, add_candidate);
  } else {  // The other members rank below the surviving backups.
    for (const BackupAssignment& assignment : surviving) {
      add_candidate(*next.find_member_in_slot(assignment.backup));
    }
    for (const Member* member : changed_members) {
      add_candidate(*member);
    }
  }
  const auto last =
      candidates.begin() + std::min<ptrdiff_t>(std::ssize(candidates), kMaxBackupCount);
  std::ranges::partial_sort(candidates, last);
  for (auto candidate = candidates.begin(); candidate != last; ++candidate) {
    const SlotIndex slot = std::get<SlotIndex>(*candidate);
    const auto assignment = find_surviving(slot);
    next.backups.push_back(
        {owner.id.slot, slot, assignment != surviving.end() ? assignment->epoch : next.epoch});
  }
}

}  // namespace

void assign_backups(const View& previous, View& next) {
  next.backups.clear();
  const std::vector<const Member*> changed_members = list_changed_members(previous, next);
  for (const Member& member : next.members) {
    assign_member_backups(previous, next, member, changed_members);
  }
  for (const PendingRecovery& recovery : next.recoveries) {
    std::ranges::copy(get_surviving_backups(previous, next, recovery.id),
                      std::back_inserter(next.backups));
  }
  std::ranges::sort(next.backups);
}

}  // namespace rollfs
