#include <algorithm>

#include "format/slot.h"
#include "fsck/repair_passes.h"
#include "wal/log_headers.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentTaskCount = 16;

// `claims` are sorted. They overlap only if there was no space to copy a shared block.
std::vector<UnitRange> merge_claims(const std::vector<Claim>& claims, bool reserves_first_unit) {
  std::vector<UnitRange> ranges{{0, reserves_first_unit ? 1U : 0U}};
  for (const Claim& claim : claims) {
    if (UnitRange& last = ranges.back(); claim.first_index <= last.first + last.count) {
      last.count = std::max(last.count, claim.get_end() - last.first);
    } else {
      ranges.push_back({claim.first_index, claim.count});
    }
  }
  return ranges;
}

void set_bits(MutableByteSpan bitmap, UnitRange range) {
  const uint64_t end = range.first + range.count;
  for (uint64_t index = range.first; index < end;) {
    if (const uint64_t byte_count = (end - index) / 8; index % 8 == 0 && byte_count > 0) {
      std::ranges::fill(bitmap.subspan(index / 8, byte_count), std::byte{0xff});
      index += byte_count * 8;
    } else {
      flip_bit(bitmap, index++);
    }
  }
}

// A node starts an uninitialized sector at version 0, and replay would then prefer what an earlier
// write left at home. So every sector that was ever written must count as initialized.
Task<Result<uint64_t>> count_written_sectors(RepairContext& context, GroupIndex group,
                                             UnitKind kind, uint64_t needed_count) {
  const uint64_t offset = context.superblock.get_bitmap_offset(group, kind, 0);
  std::optional<GroupHeader>& header = context.groups[group].header;
  const bool looks_unused =
      needed_count == 0 && header && header->get_summary(kind).initialized_sector_count == 0;
  const uint64_t first_end = CO_TRY(co_await context.reader.find_written_end(offset, 1));
  if (looks_unused && first_end == 0) {
    co_return 0;
  }
  const uint64_t later_count = CO_TRY(co_await context.reader.find_written_end(
      offset + (needed_count * context.superblock.sector_size),
      context.superblock.get_bitmap_sector_count(kind) - needed_count));
  co_return needed_count + later_count;
}

// Appends the sectors that differ from the disk to `updates`.
Task<Result<BitmapSummary>> rebuild_bitmap(RepairContext& context, GroupIndex group, UnitKind kind,
                                           std::vector<SectorUpdate>& updates) {
  const Superblock& superblock = context.superblock;
  const uint64_t bits_per_sector = superblock.get_bits_per_bitmap_sector();
  const std::vector<UnitRange> ranges =
      merge_claims(context.groups[group].get_claims(kind), kind == UnitKind::kRecord && group == 0);
  const uint64_t sector_count = CO_TRY(co_await count_written_sectors(
      context, group, kind,
      divide_rounding_up(ranges.back().first + ranges.back().count, bits_per_sector)));
  BitmapSummary summary{
      .free_count = superblock.get_units_per_group(kind),
      .initialized_sector_count = static_cast<uint32_t>(sector_count),
      .first_free_sector = static_cast<uint32_t>(ranges.front().count / bits_per_sector)};
  Bytes bitmap(sector_count * superblock.get_payload_capacity());
  for (const UnitRange& range : ranges) {
    set_bits(bitmap, range);
    summary.free_count -= range.count;
  }
  if (superblock.has_format_2) {
    summary.sums = compute_bitmap_sums(bitmap, kind, superblock);
  }

  const auto stored = CO_TRY(co_await context.reader.read_sectors(
      superblock.get_bitmap_offset(group, kind, 0), sector_count));
  for (size_t index = 0; index < sector_count; ++index) {
    const ByteSpan payload = ByteSpan(bitmap).subspan(index * superblock.get_payload_capacity(),
                                                      superblock.get_payload_capacity());
    if (!stored[index] || stored[index]->type != MetadataType::kBitmap ||
        !std::ranges::equal(stored[index]->payload, payload)) {
      updates.push_back(context.make_update(superblock.get_bitmap_offset(group, kind, index),
                                            MetadataType::kBitmap,
                                            {payload.begin(), payload.end()}));
    }
  }
  co_return summary;
}

Task<Result<>> rebuild_group(RepairContext& context, GroupIndex group, uint64_t& changed_count) {
  GroupHeader header;
  std::vector<SectorUpdate> updates;
  for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
    header.get_summary(kind) = CO_TRY(co_await rebuild_bitmap(context, group, kind, updates));
  }
  const Superblock& superblock = context.superblock;
  GroupState& state = context.groups[group];
  const GroupHeader stored = state.header.value_or(GroupHeader{});
  if (superblock.has_format_2 && (!header.is_unused() || stored.has_format_2())) {
    header.change_count = stored.change_count;
    header.has_copy = std::ranges::none_of(state.get_claims(UnitKind::kRecord), [&](Claim claim) {
      return claim.get_end() == superblock.records_per_group;
    });
    header.change_count += header != stored || !stored.has_format_2() ? 1 : 0;
  }
  if (state.header != header || state.header_damage) {
    const Bytes payload = encode_group_header(header);
    updates.push_back(context.make_update(superblock.get_group_offset(group),
                                          MetadataType::kGroupHeader, payload));
    if (header.has_copy) {
      updates.push_back(context.make_update(get_header_copy_offset(superblock, group),
                                            MetadataType::kGroupHeader, payload));
    }
  }
  changed_count += updates.empty() ? 0 : 1;
  co_return co_await context.write_sectors(std::move(updates));
}

int64_t count_claimed_units(RepairContext& context, UnitKind kind) {
  int64_t count = 0;
  for (GroupState& group : context.groups) {
    for (const Claim& claim : group.get_claims(kind)) {
      count += claim.owner.is_inode() ? claim.count : 0;
    }
  }
  return count;
}

// Zeros make the table unwritten again: see count_written_sectors().
Task<Result<>> reset_slot(RepairContext& context, SlotIndex slot, SlotHeader header,
                          std::span<const SlotEntry> entries) {
  const Superblock& superblock = context.superblock;
  const uint64_t offset = superblock.get_slot_table_offset(slot);
  const uint64_t written_count = CO_TRY(co_await context.reader.find_written_end(
      offset, superblock.slot_table_size / superblock.sector_size));
  if (written_count > 0) {
    CO_TRY(co_await context.disk.write(
        offset, {Buffer::copy_from({}, written_count * superblock.sector_size)},
        Durability::kDurable));
  }
  std::vector<SectorUpdate> sectors;
  while (!entries.empty()) {
    const auto part =
        entries.first(std::min(entries.size(), get_entries_per_slot_sector(superblock)));
    entries = entries.subspan(part.size());
    const uint64_t position = uint64_t{header.initialized_sector_count++} * superblock.sector_size;
    if (position >= superblock.slot_table_size) {
      co_return make_error(EOVERFLOW, "{} entries do not fit the table of slot {}",
                           context.slot_entries.size(), slot);
    }
    sectors.push_back(
        context.make_update(offset + position, MetadataType::kSlotTable, encode_slot_sector(part)));
    header.entry_count += part.size();
    for (const SlotEntry& entry : part) {
      header.table_checksum += superblock.has_format_2 ? compute_entry_hash(entry) : 0;
    }
    if (std::ranges::count(part, SlotEntryKind::kPendingNames, &SlotEntry::kind) > 0) {
      header.pending_name_incarnation = UINT64_MAX;  // No member has it.
    }
  }
  CO_TRY(co_await context.write_sectors(std::move(sectors)));
  CO_TRY(co_await context.write_sectors(
      {context.make_update(superblock.get_slot_header_offset(slot), MetadataType::kSlotHeader,
                           encode_slot_header(header))}));
  const LogLocation log{context.loop, context.disk, superblock, slot};
  LogHeader log_header = CO_TRY(co_await read_log_header(log)).header;
  co_return co_await close_log(log, std::move(log_header));  // Renews its copy of the slot header.
}

}  // namespace

Task<Result<>> rebuild_groups(RepairContext& context) {
  uint64_t changed_count = 0;
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.group_count);
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    tasks.push_back(rebuild_group(context, group, changed_count));
  }
  CO_TRY(
      co_await context.run_phase("rebuilding bitmaps", std::move(tasks), kMaxConcurrentTaskCount));
  context.add_action("rebuilt the slot tables, and the bitmaps of {} groups", changed_count);
  co_return {};
}

Task<Result<>> rebuild_slots(RepairContext& context) {
  const SlotHeader usage{.used_block_count = count_claimed_units(context, UnitKind::kBlock),
                         .used_record_count = count_claimed_units(context, UnitKind::kRecord)};
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.slot_count);
  for (SlotIndex slot = 0; slot < context.superblock.slot_count; ++slot) {
    tasks.push_back(slot == 0 ? reset_slot(context, slot, usage, context.slot_entries)
                              : reset_slot(context, slot, {}, {}));
  }
  return context.run_phase("rebuilding slots", std::move(tasks), kMaxConcurrentTaskCount);
}

}  // namespace rollfs
