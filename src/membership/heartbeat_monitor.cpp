#include "membership/heartbeat_monitor.h"

#include <algorithm>

namespace rollfs {
namespace {

// Returns the longest time on this clock that `duration` on that of another node can take.
Duration add_clock_margin(Duration duration) { return duration + (duration / 8); }

}  // namespace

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
                      .renewal_bound = now,
                      .issue_bound = now,
                      .continuous_since = now};
  if (Result<Heartbeat> heartbeat = decode_heartbeat(sector, superblock_, id.slot)) {
    current.heartbeat = std::move(*heartbeat);
  }
  const auto [entry, is_first] = observations_.try_emplace(id, current);
  if (is_first || entry->second.heartbeat == current.heartbeat) {
    Observation& previous = entry->second;
    previous.is_unreadable = false;
    if (now - std::exchange(previous.read_time, read_time) > kMaxObservationGap) {
      previous.renewal_bound = now;  // A late write can have restored the heartbeat.
      previous.continuous_since = now;
    }
    return false;
  }
  current.issue_bound = find_issue_bound(entry->second, current);
  current.refuses_connections = entry->second.refuses_connections;
  entry->second = std::move(current);
  inherited_silences_.erase(id);
  return true;
}

// The clock of a live writer can stop with its virtual machine, so only the bounds of a dead one
// build on each other.
TimePoint HeartbeatMonitor::find_issue_bound(const Observation& previous,
                                             const Observation& current) {
  const std::optional<Heartbeat>& earlier = previous.heartbeat;
  const std::optional<Heartbeat>& later = current.heartbeat;
  if (!earlier || !later || earlier->id != later->id || !earlier->issue_time ||
      !later->issue_time || *later->issue_time <= *earlier->issue_time) {
    return current.change_time;
  }
  const TimePoint base = previous.refuses_connections ? previous.issue_bound : previous.change_time;
  return std::min(current.change_time,
                  base + add_clock_margin(*later->issue_time - *earlier->issue_time));
}

void HeartbeatMonitor::set_refusal(NodeId id, bool refuses_connections) {
  if (const auto entry = observations_.find(id); entry != observations_.end()) {
    entry->second.refuses_connections = refuses_connections;
  }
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

Duration HeartbeatMonitor::get_heartbeat_age(NodeId id) const {
  return find_heartbeat(id) != nullptr ? loop_.get_time() - observations_.at(id).issue_bound
                                       : Duration{};
}

TimePoint HeartbeatMonitor::get_lease_bound(NodeId id, Duration lease) const {
  // An undecodable or unreadable sector proves nothing about the writes that preceded it.
  const Heartbeat* heartbeat = find_heartbeat(id);
  if (heartbeat == nullptr || observations_.at(id).is_unreadable) {
    return loop_.get_time() + add_clock_margin(lease);
  }
  const Observation& observation = observations_.at(id);
  const TimePoint bound = observation.renewal_bound + add_clock_margin(lease);
  // The late copy of a completed heartbeat could hide the renewals of a writer that still runs.
  if (!heartbeat->issue_time || !observation.refuses_connections) {
    return heartbeat->issue_time
               ? std::max(bound, loop_.get_time() + add_clock_margin(kHideableLease))
               : bound;
  }
  return std::min(
      bound, std::max(observation.issue_bound + add_clock_margin(lease),
                      observation.continuous_since + add_clock_margin(get_read_back_lease(lease))));
}

}  // namespace rollfs
