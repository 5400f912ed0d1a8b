#include "membership/volume_state.h"

#include "format/view_validation.h"
#include "membership/fencing.h"
#include "membership/heartbeat_area.h"
#include "membership/inactivity.h"

namespace rollfs {
namespace {

struct VolumeActivity {
  bool is_in_use = false;
  std::optional<ReservationKey> holder;
};

Task<Result<VolumeActivity>> observe_volume(EventLoop& loop, BlockDevice& disk,
                                            const Superblock& superblock) {
  ViewStore store(disk, superblock);
  HeartbeatMonitor monitor(loop, disk, superblock);
  const ViewPointer view = CO_TRY(co_await store.read_newest_view());
  const std::optional<ReservationKey> holder = CO_TRY(co_await disk.read_reservation());
  const bool is_inactive =
      CO_TRY(co_await verify_inactivity(loop, disk, superblock, store, monitor, *view, holder));
  co_return VolumeActivity{.is_in_use = !is_inactive, .holder = holder};
}

// Returns the reservation holder, or fails with EBUSY if `volume` is in use.
Task<Result<std::optional<ReservationKey>>> read_inactive_holder(
    EventLoop& loop, BlockDevice& disk, const std::optional<Superblock>& volume) {
  if (volume) {
    const Result<VolumeActivity> activity = co_await observe_volume(loop, disk, *volume);
    if (activity && activity->is_in_use) {
      co_return make_error(EBUSY, "the volume is in use by a live node");
    }
    if (activity) {
      co_return activity->holder;
    }
    if (activity.error().code != kErrorCorrupt) {
      co_return Failure(activity.error());
    }
  }
  // Mounted nodes need neither the superblock nor the view record, but one has the reservation.
  const std::optional<ReservationKey> holder = CO_TRY(co_await disk.read_reservation());
  if (holder) {
    CO_TRY(co_await wait_for_silence(loop, disk, Timeouts{}));
  }
  co_return holder;
}

}  // namespace

Task<Result<View>> read_current_view(BlockDevice& disk, const Superblock& superblock) {
  ViewStore store(disk, superblock);
  const ViewPointer view = CO_TRY(co_await store.read_newest_view());
  co_return *view;
}

Task<Result<bool>> is_volume_in_use(Environment environment, BlockDevice& disk,
                                    const Superblock& superblock) {
  const VolumeActivity activity =
      CO_TRY(co_await observe_volume(environment.loop, disk, superblock));
  co_return activity.is_in_use;
}

Task<Result<>> acquire_unused_disk(Environment environment, BlockDevice& disk,
                                   std::optional<Superblock> existing_volume) {
  const std::optional<ReservationKey> holder =
      CO_TRY(co_await read_inactive_holder(environment.loop, disk, existing_volume));
  const ReservationKey key = generate_reservation_key(environment.random);
  CO_TRY(co_await disk.register_key(key));
  const bool is_holder = CO_TRY(co_await acquire_reservation(disk, key, holder));
  if (!is_holder) {
    CO_TRY(co_await disk.unregister_key());
    co_return make_error(EBUSY, "the volume is in use: another node has just reserved the disk");
  }
  std::vector<ReservationKey> keys = CO_TRY(co_await disk.read_keys());
  co_return co_await preempt_keys(environment.loop, disk, key, std::move(keys));
}

Task<Result<>> write_initial_view(BlockDevice& disk, const Superblock& superblock,
                                  ProtocolVersion active_version, Timeouts timeouts) {
  CO_TRY(validate_timeouts(timeouts));
  const std::optional<ReservationKey> holder = CO_TRY(co_await disk.read_reservation());
  ViewStore store(disk, superblock);
  View view{
      .active_version = active_version, .writer_key = holder.value_or(0), .timeouts = timeouts};
  for (view.epoch = 1; view.epoch <= 2; ++view.epoch) {  // Fills both copies.
    CO_TRY(co_await store.write_view(view));
  }
  co_return {};
}

}  // namespace rollfs
