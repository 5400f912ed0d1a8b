#include "membership/heartbeat_monitor.h"

#include <algorithm>

namespace rollfs {

const Member* find_reported_member(const View& view, const Heartbeat& heartbeat, SlotIndex slot) {
  const Member* member = view.find_member_in_slot(slot);
  return member != nullptr && member->id.incarnation <= heartbeat.view_epoch ? member : nullptr;
}

Task<Result<bool>> HeartbeatMonitor::read_heartbeats(std::vector<NodeId> ids) {
  const size_t sector_size = superblock_.sector_size;
  const size_t max_sector_count = BlockDevice::kMaxTransferSize / sector_size;
  std::ranges::sort(ids);
  bool has_changed = false;
  for (auto id = ids.begin(); id != ids.end();) {
    const SlotIndex first_slot = id->slot;
    const size_t sector_count =
        std::min<size_t>(ids.back().slot - first_slot + 1, max_sector_count);
    const TimePoint read_time = loop_.get_time();
    const Result<Buffer> sectors = co_await disk_.read(superblock_.get_heartbeat_offset(first_slot),
                                                       sector_count * sector_size);
    if (!sectors) {
      has_changed |= CO_TRY(co_await read_sectors_separately({id, ids.end()}));
      break;
    }
    for (; id != ids.end() && id->slot < first_slot + sector_count; ++id) {
      const size_t offset = (id->slot - first_slot) * sector_size;
      has_changed |=
          record_sector(*id, sectors->get_span().subspan(offset, sector_size), read_time);
    }
  }
  co_return has_changed;
}

// Nobody rewrites the sector of a vacant slot or of a dead member, so a medium error there stays.
Task<Result<bool>> HeartbeatMonitor::read_sectors_separately(std::vector<NodeId> ids) {
  bool has_changed = false;
  for (const NodeId id : ids) {
    const TimePoint read_time = loop_.get_time();
    const Result<Buffer> sector =
        co_await disk_.read(superblock_.get_heartbeat_offset(id.slot), superblock_.sector_size);
    if (sector) {
      has_changed |= record_sector(id, sector->get_span(), read_time);
      continue;
    }
    CO_TRY(
        co_await disk_.read(0, superblock_.sector_size));  // The observer's disk may be at fault.
    if (!observations_.contains(id)) {
      observations_[id] = {.change_time = loop_.get_time(), .change_clock_value = silence_clock_};
    }
    observations_[id].is_unreadable = true;
  }
  co_return has_changed;
}

bool HeartbeatMonitor::record_sector(NodeId id, ByteSpan sector, TimePoint read_time) {
  const TimePoint now = loop_.get_time();
  Observation current{.change_time = now,
                      .change_clock_value = silence_clock_,
                      .read_time = read_time,
                      .renewal_bound = now};
  if (Result<Heartbeat> heartbeat = decode_heartbeat(sector, superblock_, id.slot)) {
    current.heartbeat = std::move(*heartbeat);
  }
  const auto [entry, is_first] = observations_.try_emplace(id, current);
  if (is_first || entry->second.heartbeat == current.heartbeat) {
    Observation& previous = entry->second;
    previous.is_unreadable = false;
    if (now - std::exchange(previous.read_time, read_time) > kMaxObservationGap) {
      previous.renewal_bound = std::max(previous.renewal_bound, now - kMaxObservationGap);
    }
    return false;
  }
  entry->second = std::move(current);
  inherited_silences_.erase(id);
  return true;
}

void HeartbeatMonitor::advance_silence_clock(const Timeouts& timeouts) {
  const TimePoint now = loop_.get_time();
  silence_clock_ += std::min(now - clock_update_time_, 3 * timeouts.heartbeat_interval);
  clock_update_time_ = now;
}

void HeartbeatMonitor::inherit_silences(const Heartbeat& heartbeat, const View& view) {
  for (const SilentMember& silent : heartbeat.silent_members) {
    if (const Member* member = find_reported_member(view, heartbeat, silent.slot)) {
      inherited_silences_[member->id] = {silent.sequence, silence_clock_ - silent.duration};
    }
  }
}

void HeartbeatMonitor::drop_departed_nodes(const View& view) {
  std::erase_if(inherited_silences_,
                [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  std::erase_if(observations_, [&](const auto& entry) {
    return view.find_member(entry.first) == nullptr && view.find_recovery(entry.first) == nullptr;
  });
}

const Heartbeat* HeartbeatMonitor::find_heartbeat(NodeId id) const {
  const auto entry = observations_.find(id);
  if (entry == observations_.end()) {
    return nullptr;
  }
  const std::optional<Heartbeat>& heartbeat = entry->second.heartbeat;
  return heartbeat && heartbeat->id == id ? &*heartbeat : nullptr;
}

Duration HeartbeatMonitor::get_silence(NodeId id) const {
  const auto entry = observations_.find(id);
  if (entry == observations_.end()) {
    return {};
  }
  const Duration silence = std::min(silence_clock_ - entry->second.change_clock_value,
                                    loop_.get_time() - entry->second.change_time);
  const auto inherited = inherited_silences_.find(id);
  if (inherited == inherited_silences_.end() ||
      inherited->second.sequence != get_short_sequence(id)) {
    return silence;
  }
  return std::max(silence, silence_clock_ - inherited->second.change_clock_value);
}

SilentMember HeartbeatMonitor::report_silence(NodeId id) const {
  return {id.slot, get_short_sequence(id), get_silence(id)};
}

uint16_t HeartbeatMonitor::get_short_sequence(NodeId id) const {
  const Heartbeat* heartbeat = find_heartbeat(id);
  return heartbeat != nullptr ? static_cast<uint16_t>(heartbeat->sequence) : 0;
}

TimePoint HeartbeatMonitor::get_last_renewal_bound(NodeId id) const {
  // An undecodable or unreadable sector proves nothing about the writes that preceded it.
  return find_heartbeat(id) != nullptr && !observations_.at(id).is_unreadable
             ? observations_.at(id).renewal_bound
             : loop_.get_time();
}

}  // namespace rollfs
