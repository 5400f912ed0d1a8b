#include "fsck/exclusive_access.h"

#include "base/log.h"
#include "fsck/spare_scan.h"
#include "membership/heartbeat_area.h"
#include "membership/lost_view.h"
#include "membership/view_transition.h"
#include "membership/volume_state.h"
#include "membership/write_superblock.h"
#include "rpc/protocol_version.h"

namespace rollfs {

Task<Result<>> ExclusiveAccess::acquire(RepairReport& report) {
  RepairReport provisional_report;
  CO_TRY(co_await load_view(provisional_report));
  const std::vector<Heartbeat> silent_heartbeats =
      CO_TRY(co_await read_all_heartbeats(disk_, superblock_));
  // A damaged or stale view record does not list the live members.
  CO_TRY(co_await wait_for_silence(environment_.loop, disk_, view_.timeouts));
  const std::optional<ReservationKey> holder = CO_TRY(co_await disk_.read_reservation());
  CO_TRY(co_await acquire_unused_disk(environment_, disk_, superblock_));
  CO_TRY(co_await load_view(report));
  CO_TRY(report.output_status);
  // The nodes of a copy must not answer those of the original. A node of an earlier release that
  // waits to join keeps the secret that it has read. Only the original can have such a node, and
  // there the writer of the view has the reservation.
  const bool has_only_this_release = !view_.members.empty() && view_.recoveries.empty() &&
                                     std::ranges::all_of(view_.members, [](const Member& member) {
                                       return member.software_version == ROLLFS_VERSION;
                                     });
  if (has_only_this_release || (view_.writer_key != 0 && holder != view_.writer_key)) {
    environment_.random.fill_bytes(superblock_.secret);
    superblock_.rotation = {superblock_.rotation.version};
  }
  CO_TRY(co_await write_superblock(disk_, superblock_));
  const std::vector<Heartbeat> heartbeats =
      CO_TRY(co_await read_all_heartbeats(disk_, superblock_));
  include_heartbeats(heartbeats);
  if (is_view_lost_ && superblock_.has_format_2) {
    const size_t sector_count = CO_TRY(co_await restore_redirected_sectors(disk_, superblock_));
    if (sector_count > 0) {
      report.add_action(fmt::format("restored {} sectors from spare space", sector_count));
    }
  }
  view_.writer_key = 0;  // Otherwise a view without members would invite a cold start.
  CO_TRY(co_await commit_view());
  tasks_.spawn(run_keepalive());
  if (heartbeats != silent_heartbeats) {
    // A member renewed its lease just before it was fenced.
    co_await sleep_for(environment_.loop, view_.timeouts.silence);
  }
  co_return {};
}

Task<Result<>> ExclusiveAccess::load_view(RepairReport& report) {
  const std::vector<ProtocolVersion> versions = get_supported_versions();
  const Result<ViewRecordHeader> header = co_await store_.read_newest_header();
  const std::vector<Heartbeat> heartbeats =
      CO_TRY(co_await read_all_heartbeats(disk_, superblock_));
  const ProtocolVersion oldest_version =
      superblock_.has_format_2 ? kFormat2Feature.first_version : versions.front();
  const ProtocolVersion version = find_later_version(heartbeats, header ? header->epoch : 0)
                                      .value_or(header ? header->active_version : oldest_version);
  if (!choose_cold_start_version(version, versions)) {
    co_return make_error(EPROTONOSUPPORT,
                         "the volume uses protocol version {}; this binary supports {}",
                         format_version(version), format_versions(versions));
  }
  const Result<ViewPointer> view = co_await store_.read_newest_view();
  if (view) {
    view_ = **view;
    const bool is_lost =
        !CO_TRY(co_await read_heartbeats_of_lost_view(disk_, superblock_, view_)).empty();
    view_.active_version = version;
    if (is_lost || view_.active_version != (*view)->active_version) {
      report.add_action(
          fmt::format("replaced the damaged record of view {}, with protocol version {}",
                      view_.epoch + 1, format_version(view_.active_version)));
    }
  } else if (view.error().code == kErrorCorrupt) {
    is_view_lost_ = true;
    view_ = {.epoch = header ? header->epoch : 0, .active_version = version};
    report.add_action(fmt::format("replaced the view record, with protocol version {}: {}",
                                  format_version(view_.active_version), view.error().to_string()));
  } else {
    co_return Failure(view.error());
  }
  co_return {};
}

// Restores what a lost view would have recorded.
void ExclusiveAccess::include_heartbeats(const std::vector<Heartbeat>& heartbeats) {
  for (const Heartbeat& heartbeat : heartbeats) {
    view_.used_slot_count = std::max<SlotIndex>(view_.used_slot_count, heartbeat.id.slot + 1);
    view_.epoch = std::max(view_.epoch, heartbeat.view_epoch);
  }
}

Task<Result<>> ExclusiveAccess::commit_view() {
  ++view_.epoch;
  Result<> result = co_await store_.write_view(view_);
  view_.epoch -= result ? 0 : 1;  // The next attempt must not overwrite the last intact copy.
  co_return result;
}

Task<> ExclusiveAccess::run_keepalive() {
  while (!is_releasing_) {
    if (const Result<> result = co_await commit_view(); !result) {
      log_warning("cannot renew the exclusive access: {}", result.error().to_string());
    }
    if (!is_releasing_) {
      co_await release_requested_.wait_until(environment_.loop.get_time() +
                                             (view_.timeouts.silence / 4));
    }
  }
}

Task<Result<>> ExclusiveAccess::release() {
  is_releasing_ = true;
  release_requested_.notify_all();
  co_await tasks_.join();  // A cancelled write could still execute.
  const std::optional<ReservationKey> holder = CO_TRY(co_await disk_.read_reservation());
  view_.writer_key = holder.value_or(0);
  record_clean_shutdown(view_);
  co_return co_await commit_view();
}

}  // namespace rollfs
