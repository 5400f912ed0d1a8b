#include "membership/lost_view.h"

#include <algorithm>

#include "base/log.h"
#include "membership/heartbeat_area.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// An incarnation is the epoch of the admission.
uint64_t get_known_epoch(const Heartbeat& heartbeat) {
  return std::max(heartbeat.view_epoch, heartbeat.id.incarnation);
}

// A slot that `view` lists is replayed in any case.
void add_recovery_if_unlisted(View& view, NodeId id, ReservationKey key) {
  const auto position = std::ranges::lower_bound(
      view.recoveries, id.slot, {}, [](const PendingRecovery& entry) { return entry.id.slot; });
  if (view.find_member_in_slot(id.slot) == nullptr &&
      (position == view.recoveries.end() || position->id.slot != id.slot)) {
    view.recoveries.insert(position, {.id = id, .reservation_key = key});
    view.used_slot_count = std::max<SlotIndex>(view.used_slot_count, id.slot + 1);
  }
}

}  // namespace

Task<Result<std::vector<Heartbeat>>> read_heartbeats_of_lost_view(BlockDevice& disk,
                                                                  const Superblock& superblock,
                                                                  const View& view) {
  if (CO_TRY(co_await ViewStore(disk, superblock).has_intact_other_copy(view.epoch))) {
    co_return std::vector<Heartbeat>();
  }
  std::vector<Heartbeat> heartbeats = CO_TRY(co_await read_all_heartbeats(disk, superblock));
  std::erase_if(heartbeats, [&](const Heartbeat& heartbeat) {
    return get_known_epoch(heartbeat) <= view.epoch;
  });
  co_return heartbeats;
}

Task<Result<>> check_view_not_reverted(ViewStore& store, const View& view,
                                       const std::vector<Heartbeat>& heartbeats) {
  const auto newest = std::ranges::max_element(heartbeats, {}, get_known_epoch);
  if (newest == heartbeats.end() || get_known_epoch(*newest) <= view.epoch) {
    co_return {};
  }
  const bool is_intact = CO_TRY(co_await store.has_intact_other_copy(view.epoch));
  if (is_intact) {
    co_return make_error(kErrorCorrupt, "the view record has reverted from view {} to view {}",
                         get_known_epoch(*newest), view.epoch);
  }
  co_return {};
}

std::optional<ProtocolVersion> find_later_version(const std::vector<Heartbeat>& heartbeats,
                                                  uint64_t known_epoch) {
  const auto newest = std::ranges::max_element(heartbeats, {}, [](const Heartbeat& heartbeat) {
    return std::pair(heartbeat.view_epoch, heartbeat.active_version.has_value());
  });
  if (newest == heartbeats.end() || newest->view_epoch <= known_epoch || !newest->active_version ||
      !contains_version(kSupportedVersions, *newest->active_version)) {
    return std::nullopt;
  }
  return newest->active_version;
}

// A node opens its log only after its first heartbeat is durable.
Task<Result<View>> include_lost_view(BlockDevice& disk, const Superblock& superblock, View view,
                                     ReservationKey own_key) {
  const std::vector<Heartbeat> heartbeats =
      CO_TRY(co_await read_heartbeats_of_lost_view(disk, superblock, view));
  if (heartbeats.empty()) {
    co_return view;
  }
  const uint64_t lost_epoch = view.epoch + 1;
  const ViewRecordHeader header = CO_TRY(co_await ViewStore(disk, superblock).read_newest_header());
  const auto was_admitted = [&](const Heartbeat& entry) {
    return entry.id.incarnation == lost_epoch;
  };
  if (header.epoch == lost_epoch) {
    view.active_version = header.active_version;
  } else if (const auto version = find_later_version(heartbeats, view.epoch)) {
    view.active_version = *version;
  } else if (std::ranges::none_of(heartbeats, was_admitted)) {  // A version change admits nobody.
    co_return make_error(kErrorCorrupt,
                         "the record of view {} is damaged, and may have changed the protocol "
                         "version; run `rollfs fsck --repair`",
                         lost_epoch);
  }
  log_error("the record of view {} is damaged; taking its members from the heartbeats", lost_epoch);
  for (const Heartbeat& heartbeat : heartbeats) {
    add_recovery_if_unlisted(view, heartbeat.id, own_key);
  }
  view.epoch = lost_epoch + 1;  // The next view overwrites the damaged copy.
  co_return view;
}

}  // namespace rollfs
