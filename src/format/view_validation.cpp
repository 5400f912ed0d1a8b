#include "format/view_validation.h"

namespace rollfs {
namespace {

bool are_disjoint_ranges(const auto& ranges) {
  uint64_t end = 0;
  return std::ranges::all_of(ranges, [&end](const DiskRange& range) {
    return range.is_valid() && std::exchange(end, range.get_end()) <= range.offset;
  });
}

bool is_valid_quarantine(const Quarantine& quarantine) {
  return are_disjoint_ranges(quarantine.withheld_ranges) &&
         are_disjoint_ranges(quarantine.redirections) &&
         std::ranges::all_of(quarantine.redirections, [](const Redirection& range) {
           return range.size <= kMaxRedirectionSize && range.location != 0 &&
                  DiskRange{range.location | range.destination, range.size}.is_valid();
         });
}

}  // namespace

Result<> validate_timeouts(const Timeouts& timeouts) {
  if (timeouts.heartbeat_interval < 10ms || timeouts.lease < 2 * timeouts.heartbeat_interval ||
      timeouts.silence < timeouts.lease || timeouts.partial_failure < timeouts.silence ||
      timeouts.partial_failure > 1h) {
    return make_error(EINVAL,
                      "timeouts must satisfy 20 ms <= 2 x heartbeat interval ({} ms) <= lease ({} "
                      "ms) <= silence ({} ms) <= partial failure ({} ms) <= 1 h",
                      timeouts.heartbeat_interval / 1ms, timeouts.lease / 1ms,
                      timeouts.silence / 1ms, timeouts.partial_failure / 1ms);
  }
  return {};
}

Result<> validate_view(const View& view, SlotIndex slot_count) {
  if (const Result<> valid = validate_timeouts(view.timeouts); !valid) {
    return make_error(kErrorCorrupt, "view {}: {}", view.epoch, valid.error().message);
  }
  if (view.used_slot_count > slot_count) {
    return make_error(kErrorCorrupt, "view {} uses {} slots of {}", view.epoch,
                      view.used_slot_count, slot_count);
  }
  if (!is_valid_quarantine(view.quarantine)) {
    return make_error(kErrorCorrupt, "view {} has an invalid range in its quarantine", view.epoch);
  }
  if (view.evictions.size() > kMaxEvictionRecordCount ||
      std::ranges::any_of(view.evictions, [](const auto& record) {
        return record.cause > EvictionCause::kDeadlock;
      })) {
    return make_error(kErrorCorrupt, "view {} has an invalid list of evictions", view.epoch);
  }
  std::vector<bool> has_member(view.used_slot_count);
  for (const Member& member : view.members) {
    if (member.id.slot >= has_member.size() || member.id.incarnation == 0 ||
        member.master_preference > MasterPreference::kNever ||
        member.lag_cause > LagCause::kSlowLink) {
      return make_error(kErrorCorrupt, "view {} has an invalid member in slot {}", view.epoch,
                        member.id.slot);
    }
    has_member[member.id.slot] = true;
  }
  std::vector<bool> has_node = has_member;
  for (const PendingRecovery& recovery : view.recoveries) {
    if (recovery.id.slot >= has_member.size() || has_member[recovery.id.slot]) {
      return make_error(kErrorCorrupt, "view {} has an invalid recovery in slot {}", view.epoch,
                        recovery.id.slot);
    }
    has_node[recovery.id.slot] = true;
  }
  for (const auto& [owner, backup, epoch] : view.backups) {
    if (std::max(owner, backup) >= has_node.size() || !has_node[owner] || !has_member[backup] ||
        owner == backup || epoch > view.epoch) {
      return make_error(kErrorCorrupt, "view {} has an invalid backup {} of slot {}", view.epoch,
                        backup, owner);
    }
  }
  if (view.members.empty()) {
    return {};
  }
  if (view.find_member(view.coordinator) == nullptr) {
    return make_error(kErrorCorrupt, "view {}: coordinator {} is not a member", view.epoch,
                      view.coordinator.slot);
  }
  for (const ShardAssignment& shard : view.shards) {
    if (shard.master >= has_member.size() || !has_member[shard.master]) {
      return make_error(kErrorCorrupt, "view {}: master {} is not a member", view.epoch,
                        shard.master);
    }
  }
  return {};
}

}  // namespace rollfs
