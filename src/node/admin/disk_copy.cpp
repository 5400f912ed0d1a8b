#include "node/admin/disk_copy.h"

#include <sodium.h>

#include "disk/overlay_device.h"
#include "membership/lost_view.h"
#include "membership/quarantine/redirecting_device.h"
#include "membership/read_superblock.h"
#include "membership/view_store.h"
#include "membership/view_transition.h"
#include "membership/volume_state.h"
#include "membership/write_superblock.h"
#include "runtime/combinators.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentReplayCount = 16;

Task<Result<>> replay_logs(Environment environment, BlockDevice& disk, const Superblock& superblock,
                           const View& view) {
  std::vector<NodeId> ids = view.get_member_ids();
  std::ranges::transform(view.recoveries, std::back_inserter(ids), &PendingRecovery::id);
  std::vector<Task<Result<>>> replays;
  replays.reserve(ids.size());
  for (const NodeId id : ids) {
    replays.push_back(replay_log(environment, disk, superblock, id.slot));
  }
  return run_all(environment.loop, std::move(replays), kMaxConcurrentReplayCount);
}

// A joining node and a repair write the next view before they change a file. A member, also one
// that was only silent, writes its heartbeat. A later copy of a mounted disk has later heartbeats.
// A copy from the previous view differs in the record of the current one.
Task<Result<std::vector<OverlayDevice::Sentinel>>> read_sentinels(BlockDevice& disk,
                                                                  const Superblock& superblock,
                                                                  const View& view) {
  std::vector<OverlayDevice::Sentinel> sentinels;
  for (const uint64_t epoch : {view.epoch, view.epoch + 1}) {
    const uint64_t view_offset = get_view_record_offset(superblock, epoch);
    const Buffer view_sector = CO_TRY(co_await disk.read(view_offset, superblock.sector_size));
    sentinels.push_back({view_offset, view_sector});
  }
  const uint64_t end =
      superblock.get_heartbeat_offset(view.members.empty() ? 0 : view.members.back().id.slot + 1);
  for (uint64_t offset = superblock.get_heartbeat_offset(0); offset < end;
       offset += BlockDevice::kMaxTransferSize) {
    const Buffer heartbeats =
        CO_TRY(co_await disk.read(offset, std::min(end - offset, BlockDevice::kMaxTransferSize)));
    sentinels.push_back({offset, heartbeats});
  }
  co_return sentinels;
}

// Never returns 0.
uint64_t compute_digest(std::span<const OverlayDevice::Sentinel> sentinels) {
  Bytes input;
  for (const OverlayDevice::Sentinel& sentinel : sentinels) {
    append_bytes(input, sentinel.content.get_span());
  }
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(input.data()),
                     input.size(), nullptr, 0);
  return std::max<uint64_t>(ByteReader(as_bytes(hash)).read<Le64>(), 1);
}

// Fails unless the disk is unchanged, or the writer of its later `view` has reserved this very
// disk. Any other change is a copy onto the disk, and no sector shows whether that has ended.
Task<Result<>> check_reopening(BlockDevice& disk, const View& view, uint64_t digest,
                               SnapshotIdentity& previous) {
  if (previous.epoch == 0 || digest == previous.digest) {
    co_return {};
  }
  previous.digest = 0;
  const std::optional<ReservationKey> holder = CO_TRY(co_await disk.read_reservation());
  if (view.epoch <= previous.epoch || holder != view.writer_key) {
    co_return make_error(ESTALE,
                         "the disk of the snapshot was overwritten with another copy; "
                         "mount it again when that is complete");
  }
  co_return {};
}

Task<Result<DiskSession>> open_snapshot(Environment environment, DiskOpener open_disk,
                                        SnapshotIdentity& last_identity) {
  DiskSession base = CO_TRY(co_await open_disk());
  Superblock superblock = CO_TRY(co_await read_superblock(*base.device));
  View view = CO_TRY(co_await read_current_view(*base.device, superblock));
  // The next heartbeat of the snapshot's node fails, so it rejoins and repeats its pending calls.
  OverlayDevice::ChangeDetection detection{
      .verified_write_end = superblock.get_heartbeat_offset(superblock.slot_count),
      .read_failure_delay = view.timeouts.silence};
  detection.sentinels = CO_TRY(co_await read_sentinels(*base.device, superblock, view));
  const bool is_in_use = CO_TRY(co_await is_volume_in_use(environment, *base.device, superblock));
  const View later_view = CO_TRY(co_await read_current_view(*base.device, superblock));
  if (is_in_use || later_view.epoch != view.epoch) {
    co_return make_error(
        EBUSY,
        "the option 'snapshot' needs a copy of the disk, but a live node is changing this one");
  }
  const SnapshotIdentity identity{view.epoch, compute_digest(detection.sentinels)};
  CO_TRY(co_await check_reopening(*base.device, view, identity.digest, last_identity));
  view = CO_TRY(co_await include_lost_view(*base.device, superblock, view, view.writer_key));
  auto disk = std::make_unique<OverlayDevice>(environment.loop, std::move(base.device),
                                              std::move(detection));
  RedirectingDevice volume_disk(environment.loop, *disk, view.quarantine);
  CO_TRY(co_await replay_logs(environment, volume_disk, superblock, view));
  ++view.epoch;
  record_clean_shutdown(view);
  CO_TRY(co_await ViewStore(*disk, superblock).write_view(view));
  environment.random.fill_bytes(superblock.secret);
  superblock.rotation = {};
  CO_TRY(co_await write_superblock(*disk, superblock));
  last_identity = identity;
  co_return DiskSession{std::move(disk), "127.0.0.1"};
}

}  // namespace

DiskOpener make_snapshot_opener(Environment environment, DiskOpener open_disk,
                                SnapshotIdentity& identity) {
  return std::bind_front(open_snapshot, environment, std::move(open_disk), std::ref(identity));
}

Task<Result<>> refuse_copy(Environment environment, BlockDevice& disk,
                           const Superblock& superblock) {
  const bool is_other_device = disk.get_identity() != 0 && superblock.device_identity != 0 &&
                               disk.get_identity() != superblock.device_identity;
  // The join retries a failed read.
  const auto holder = co_await disk.read_reservation();
  if (!is_other_device && (!holder || holder->has_value())) {
    co_return {};
  }
  const View view = CO_TRY(co_await read_current_view(disk, superblock));
  if (view.is_clean_shutdown()) {
    co_return {};
  }
  const bool is_in_use = CO_TRY(co_await is_volume_in_use(environment, disk, superblock));
  if (is_in_use) {
    co_return {};
  }
  co_return make_error(
      EXDEV,
      "the disk is a copy of another: its volume is mounted{}; mount it with `-o snapshot`, or "
      "once "
      "with `-o adopt_device` if it replaces the original, or run `rollfs fsck --repair` to make "
      "it a volume of its own",
      is_other_device ? " on a device with another identifier" : ", but it has no reservation");
}

}  // namespace rollfs
