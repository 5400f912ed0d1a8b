#include "membership/inactivity.h"

#include "membership/lost_view.h"

namespace rollfs {

Task<Result<bool>> verify_inactivity(EventLoop& loop, BlockDevice& disk,
                                     const Superblock& superblock, ViewStore& store,
                                     HeartbeatMonitor& monitor, const View& view,
                                     std::optional<ReservationKey> holder) {
  std::vector<NodeId> ids = view.get_member_ids();
  const std::vector<Heartbeat> later_heartbeats =
      CO_TRY(co_await read_heartbeats_of_lost_view(disk, superblock, view));
  for (const Heartbeat& heartbeat : later_heartbeats) {
    std::erase_if(ids, [&](NodeId id) { return id.slot == heartbeat.id.slot; });
    ids.insert(std::ranges::lower_bound(ids, heartbeat.id), heartbeat.id);
  }
  // With another holder, a node has begun a cold start and has yet to commit its first view.
  if (view.is_clean_shutdown() && ids.empty() && (!holder || holder == view.writer_key)) {
    co_return true;
  }
  // A thousand nodes may do this at once, so in a large cluster only the first and the last read
  // cover every member. That gap delays the replay (kMaxObservationGap).
  constexpr size_t kMaxWatchedCount = 64;
  const std::vector<NodeId> watched_ids =
      view.members.size() <= kMaxWatchedCount ? ids : std::vector{view.coordinator};
  const ViewRecordHeader first_header = CO_TRY(co_await store.read_newest_header());
  CO_TRY(co_await monitor.read_heartbeats(ids));
  const Duration interval = view.timeouts.heartbeat_interval;
  Duration silence{};
  for (Duration delay = interval / 16; silence < view.timeouts.silence;
       delay = std::min(2 * delay, interval)) {
    co_await sleep_for(loop, delay);
    silence += delay;  // Excludes the time for which a paused disk holds up the reads.
    const ViewRecordHeader header = CO_TRY(co_await store.read_newest_header());
    const std::optional<ReservationKey> new_holder = CO_TRY(co_await disk.read_reservation());
    if (header != first_header || new_holder != holder) {
      co_return false;
    }
    const bool has_changed = CO_TRY(co_await monitor.read_heartbeats(watched_ids));
    if (has_changed) {
      co_return false;
    }
  }
  const bool has_changed = CO_TRY(co_await monitor.read_heartbeats(ids));
  const ViewPointer last_view = CO_TRY(co_await store.read_newest_view());
  co_return !has_changed && last_view->epoch == view.epoch;
}

}  // namespace rollfs
