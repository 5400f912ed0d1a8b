#include "fsck/repair_passes.h"
#include "wal/log_reader.h"

namespace rollfs {
namespace {

Task<Result<>> salvage_log(RepairContext& context, SlotIndex slot, bool& has_damaged_log) {
  const Superblock& superblock = context.superblock;
  auto updates = co_await read_unapplied_updates(context.loop, context.disk, superblock, slot);
  if (!updates && updates.error().code == kErrorCorrupt) {
    has_damaged_log = true;
    context.add_action(
        "log of slot {}: replayed its intact entries; recent changes may be lost: {}", slot,
        updates.error().to_string());
    updates = co_await salvage_unapplied_updates(context.loop, context.disk, superblock, slot);
  }
  std::vector<SectorUpdate> sectors = CO_TRY(std::move(updates));
  CO_TRY(co_await context.write_sectors(std::move(sectors)));
  co_return co_await context.device.write_sector(
      superblock.get_log_offset(slot), {MetadataType::kLogHeader, 0, encode_log_header({})});
}

Task<Result<>> list_slot_unless_closed(RepairContext& context, SlotIndex slot,
                                       std::set<SlotIndex>& slots) {
  const std::optional<Metadata> sector = CO_TRY(
      ignore_damage(co_await context.reader.read_sector(context.superblock.get_log_offset(slot))));
  const Result<LogHeader> header =
      decode_log_header(sector.value_or(Metadata{}), context.superblock);
  if (!header || header->log_id != LogHeader::kClosed) {
    slots.insert(slot);
  }
  co_return {};
}

}  // namespace

Task<Result<bool>> salvage_logs(RepairContext& context) {
  constexpr size_t kMaxConcurrentHeaderCount = 128;
  std::set<SlotIndex> slots;
  std::vector<Task<Result<>>> reads;
  reads.reserve(context.superblock.slot_count);
  for (SlotIndex slot = 0; slot < context.superblock.slot_count; ++slot) {
    reads.push_back(list_slot_unless_closed(context, slot, slots));
  }
  CO_TRY(co_await context.run_phase("reading logs", std::move(reads), kMaxConcurrentHeaderCount));
  bool has_damaged_log = false;
  std::vector<Task<Result<>>> replays;
  replays.reserve(slots.size());
  for (const SlotIndex slot : slots) {
    replays.push_back(salvage_log(context, slot, has_damaged_log));
  }
  // One at a time: if the home of a sector is stale, several logs can have a newer version.
  CO_TRY(co_await context.run_phase("replaying logs", std::move(replays), 1));
  co_return has_damaged_log;
}

}  // namespace rollfs
