#include "membership/heartbeat_monitor.h"

#include <algorithm>

namespace rollfs {

Task<Result<bool>> HeartbeatMonitor::read_heartbeats(std::vector<NodeId> ids) {
  const size_t sector_size = superblock_.sector_size;
  const size_t max_sector_count = BlockDevice::kMaxTransferSize / sector_size;
  std::ranges::sort(ids);
  bool has_changed = false;
  for (auto id = ids.begin(); id != ids.end();) {
    const SlotIndex first_slot = id->slot;
    const size_t sector_count =
        std::min<size_t>(ids.back().slot - first_slot + 1, max_sector_count);
    const Buffer sectors = CO_TRY(co_await disk_.read(superblock_.get_heartbeat_offset(first_slot),
                                                      sector_count * sector_size));
    for (; id != ids.end() && id->slot < first_slot + sector_count; ++id) {
      const size_t offset = (id->slot - first_slot) * sector_size;
      has_changed |= record_sector(*id, sectors.get_span().subspan(offset, sector_size));
    }
  }
  co_return has_changed;
}

bool HeartbeatMonitor::record_sector(NodeId id, ByteSpan sector) {
  Observation current{.change_time = loop_.get_time(), .change_clock_value = silence_clock_};
  if (Result<Heartbeat> heartbeat = decode_heartbeat(sector, superblock_, id.slot)) {
    current.heartbeat = std::move(*heartbeat);
  }
  const auto [entry, is_first] = observations_.try_emplace(id, current);
  if (is_first || entry->second.heartbeat == current.heartbeat) {
    return false;
  }
  entry->second = std::move(current);
  return true;
}

void HeartbeatMonitor::advance_silence_clock(const Timeouts& timeouts) {
  const TimePoint now = loop_.get_time();
  silence_clock_ += std::min(now - clock_update_time_, 3 * timeouts.heartbeat_interval);
  clock_update_time_ = now;
}

void HeartbeatMonitor::drop_departed_nodes(const View& view) {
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
  return std::min(silence_clock_ - entry->second.change_clock_value,
                  loop_.get_time() - entry->second.change_time);
}

TimePoint HeartbeatMonitor::get_last_renewal_bound(NodeId id) const {
  // An undecodable sector proves nothing about the writes that preceded it.
  return find_heartbeat(id) != nullptr ? observations_.at(id).change_time : loop_.get_time();
}

}  // namespace rollfs
