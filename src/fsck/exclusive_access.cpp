#include "fsck/exclusive_access.h"

#include "base/log.h"
#include "format/heartbeat.h"
#include "membership/view_transition.h"
#include "membership/volume_state.h"
#include "rpc/protocol_version.h"

namespace rollfs {

Task<Result<>> ExclusiveAccess::acquire(RepairReport& report) {
  RepairReport provisional_report;
  CO_TRY(co_await load_view(provisional_report));
  const Bytes silent_heartbeats = CO_TRY(co_await wait_for_silence());
  CO_TRY(co_await acquire_unused_disk(environment_, disk_, superblock_));
  CO_TRY(co_await load_view(report));
  const Bytes heartbeats = CO_TRY(co_await read_heartbeats());
  include_heartbeats(heartbeats);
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
  if (header && !choose_cold_start_version(header->active_version, versions)) {
    co_return make_error(EPROTONOSUPPORT,
                         "the volume uses protocol version {}; this binary supports {}",
                         format_version(header->active_version), format_versions(versions));
  }
  const Result<ViewPointer> view = co_await store_.read_newest_view();
  if (view) {
    view_ = **view;
  } else if (view.error().code == kErrorCorrupt) {
    view_ = {.epoch = header ? header->epoch : 0,
             .active_version = header ? header->active_version : versions.front()};
    report.add_action(fmt::format("replaced the view record, with protocol version {}: {}",
                                  format_version(view_.active_version), view.error().to_string()));
  } else {
    co_return Failure(view.error());
  }
  co_return {};
}

Task<Result<Bytes>> ExclusiveAccess::read_heartbeats() {
  const uint64_t end = superblock_.get_heartbeat_offset(superblock_.slot_count);
  Bytes sectors;
  for (uint64_t offset = superblock_.get_heartbeat_offset(0); offset < end;
       offset += BlockDevice::kMaxTransferSize) {
    const Buffer buffer =
        CO_TRY(co_await disk_.read(offset, std::min(end - offset, BlockDevice::kMaxTransferSize)));
    append_bytes(sectors, buffer.get_span());
  }
  co_return sectors;
}

// Watches every slot, because a damaged or stale view record does not list the live members.
Task<Result<Bytes>> ExclusiveAccess::wait_for_silence() {
  const Timeouts& timeouts = view_.timeouts;
  Bytes first_heartbeats = CO_TRY(co_await read_heartbeats());
  for (Duration silence{}; silence < timeouts.silence; silence += timeouts.heartbeat_interval) {
    co_await sleep_for(environment_.loop, timeouts.heartbeat_interval);
    const Bytes heartbeats = CO_TRY(co_await read_heartbeats());
    if (heartbeats != first_heartbeats) {
      co_return make_error(EBUSY, "the volume is in use; unmount it on every node first");
    }
  }
  co_return first_heartbeats;
}

// Restores what a lost view would have recorded.
void ExclusiveAccess::include_heartbeats(ByteSpan heartbeats) {
  const size_t sector_size = superblock_.sector_size;
  for (SlotIndex slot = 0; slot < superblock_.slot_count; ++slot) {
    const ByteSpan sector = heartbeats.subspan(slot * sector_size, sector_size);
    if (const Result<Heartbeat> heartbeat = decode_heartbeat(sector, superblock_, slot)) {
      view_.used_slot_count = std::max<SlotIndex>(view_.used_slot_count, slot + 1);
      view_.epoch = std::max(view_.epoch, heartbeat->view_epoch);
    }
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
