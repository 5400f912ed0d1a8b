#include "membership/inactivity.h"

#include "membership/lost_view.h"
#include "rpc/messenger.h"

namespace rollfs {
namespace {

// Reads three sectors at a time, for up to two heartbeat intervals.
Task<Result<bool>> is_coordinator_active(EventLoop& loop, BlockDevice& disk,
                                         const Superblock& superblock, ViewStore& store,
                                         const View& view) {
  constexpr int kReadCount = 4;
  const ViewRecordHeader first_header = CO_TRY(co_await store.read_newest_header());
  HeartbeatMonitor monitor(loop, disk, superblock);
  CO_TRY(co_await monitor.read_heartbeats({view.coordinator}));
  for (int index = 0; index < kReadCount; ++index) {
    co_await sleep_for(loop, view.timeouts.heartbeat_interval / 2);
    const ViewRecordHeader header = CO_TRY(co_await store.read_newest_header());
    const bool has_changed = CO_TRY(co_await monitor.read_heartbeats({view.coordinator}));
    if (has_changed || header != first_header) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<Result<bool>> verify_inactivity(EventLoop& loop, BlockDevice& disk,
                                     const Superblock& superblock, ViewStore& store,
                                     HeartbeatMonitor& monitor, const View& view,
                                     std::optional<ReservationKey> holder) {
  // Hundreds of nodes that cannot reach a live coordinator must not each read all heartbeats.
  if (view.members.size() + view.recoveries.size() > kMaxSmallClusterSize) {
    const bool is_active =
        CO_TRY(co_await is_coordinator_active(loop, disk, superblock, store, view));
    if (is_active) {
      co_return false;
    }
  }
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
