#include "fsck/exclusive_access.h"

#include "base/log.h"
#include "disk/verified_write.h"
#include "disk/zero_filling_read.h"
#include "fsck/spare_scan.h"
#include "membership/heartbeat_area.h"
#include "membership/lost_view.h"
#include "membership/quarantine/transition.h"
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
  if (needs_new_secret(holder)) {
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
  finish_moves(view_, /*failed_ranges=*/{{0, UINT64_MAX}});
  CO_TRY(co_await commit_view());
  volume_disk_.set_redirections(view_.quarantine.redirections);
  tasks_.spawn(run_keepalive());
  if (heartbeats != silent_heartbeats) {
    // A member renewed its lease just before it was fenced.
    co_await sleep_for(environment_.loop, view_.timeouts.silence);
  }
  co_return {};
}

// The nodes of a copy must not answer those of the original. A node of an earlier release that
// waits to join keeps the secret that it has read. Only the original can have such a node, and
// there the writer of the view has the reservation.
bool ExclusiveAccess::needs_new_secret(std::optional<ReservationKey> previous_holder) const {
  const bool has_only_this_release = !view_.members.empty() && view_.recoveries.empty() &&
                                     std::ranges::all_of(view_.members, [](const Member& member) {
                                       return member.software_version == ROLLFS_VERSION;
                                     });
  const bool is_other_device =
      superblock_.device_identity != 0 && superblock_.device_identity != disk_.get_identity();
  return is_other_device || has_only_this_release ||
         (view_.writer_key != 0 && previous_holder != view_.writer_key);
}

Task<> ExclusiveAccess::record_repeated_write(DiskRange range) {
  repeated_ranges_.push_back(range);
  co_return;
}

Task<Result<>> ExclusiveAccess::quarantine_ranges(std::vector<DiskRange> ranges,
                                                  RepairReport& report) {
  std::ranges::copy(std::exchange(repeated_ranges_, {}), std::back_inserter(ranges));
  if (ranges.empty() || !has_feature(view_.active_version, kQuarantineFeature)) {
    co_return {};
  }
  auto [withheld_ranges, redirected_ranges] = classify_ranges(ranges, superblock_);
  for (bool is_first = true; is_first || !redirected_ranges.empty(); is_first = false) {
    Mutex::Guard guard = co_await view_mutex_.lock();
    withhold_ranges(view_, std::exchange(withheld_ranges, {}));
    const size_t remaining_count = start_redirections(view_, superblock_, redirected_ranges).size();
    if (remaining_count > 0) {
      // No mount can end the quarantine before the repair has finished, so it cannot wait.
      report.add_action(fmt::format(
          "no spare space is left to protect {} ranges from late writes; mount only once the "
          "array holds no command of the failed nodes, and check the volume again before",
          remaining_count));
    }
    CO_TRY(co_await commit_view());
    guard.reset();
    redirected_ranges = CO_TRY(co_await copy_moving_ranges());
    guard = co_await view_mutex_.lock();
    finish_moves(view_, redirected_ranges);
    CO_TRY(co_await commit_view());
  }
  volume_disk_.set_redirections(view_.quarantine.redirections);
  co_return {};
}

Task<Result<std::vector<DiskRange>>> ExclusiveAccess::copy_moving_ranges() {
  std::vector<DiskRange> repeated_ranges;
  for (const Redirection& move : view_.quarantine.redirections) {
    if (move.is_moving()) {
      const Buffer content = CO_TRY(co_await read_or_zero_fill(disk_, move.location, move.size));
      const TimePoint issue_time = environment_.loop.get_time();
      CO_TRY(co_await write_and_verify(disk_, move.destination, content));
      if (disk_.may_have_repeated_write(issue_time)) {
        repeated_ranges.push_back({move.offset, move.size});
      }
    }
  }
  co_return repeated_ranges;
}

Task<Result<>> ExclusiveAccess::load_view(RepairReport& report) {
  const std::vector<ProtocolVersion> versions = get_supported_versions();
  const Result<ViewRecordHeader> header = co_await store_.read_newest_header();
  const std::vector<Heartbeat> heartbeats =
      CO_TRY(co_await read_all_heartbeats(disk_, superblock_));
  const ProtocolVersion oldest_version =
      superblock_.has_format_2 ? versions.front() : kRetiredVersions.back();
  const ProtocolVersion version = find_later_version(heartbeats, header ? header->epoch : 0)
                                      .value_or(header ? header->active_version : oldest_version);
  if (!choose_cold_start_version(version, versions)) {
    co_return make_error(EPROTONOSUPPORT,
                         "the volume uses protocol version {}; this binary supports {}",
                         format_version(version), format_versions(versions));
  }
  Result<ViewPointer> view = co_await store_.read_newest_view();
  if (view) {
    if (const Result<> result = co_await check_view_not_reverted(store_, **view, heartbeats);
        !result) {
      view = Failure(result.error());
    }
  }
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
    view_.epoch = std::max({view_.epoch, heartbeat.view_epoch, heartbeat.id.incarnation});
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
    Mutex::Guard guard = co_await view_mutex_.lock();
    if (const Result<> result = co_await commit_view(); !result) {
      log_warning("cannot renew the exclusive access: {}", result.error().to_string());
    }
    guard.reset();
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
