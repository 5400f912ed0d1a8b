#include "format/slot.h"

#include "base/hash.h"
#include "format/quota.h"

namespace rollfs {
namespace {

struct DiskSlotHeader {
  LeSigned64 used_block_count;
  LeSigned64 used_record_count;
  Le64 cached_block_count;
  Le32 entry_count;
  Le32 initialized_sector_count;
};
static_assert(sizeof(DiskSlotHeader) == 32);

struct DiskSlotEntry {
  SlotEntryKind kind;
  boost::endian::little_uint24_t begin_epoch;
  Le32 detail;
  Le64 number_and_end_epoch;
};
static_assert(sizeof(DiskSlotEntry) == 16);

bool is_valid_entry(const SlotEntry& entry, const Superblock& superblock) {
  if (entry.epochs.begin > entry.epochs.end && entry.kind != SlotEntryKind::kTally) {
    return false;
  }
  switch (entry.kind) {
    case SlotEntryKind::kEmpty:
    case SlotEntryKind::kTally:
      return true;
    case SlotEntryKind::kQuota:
      return decode_quota_counter(entry).has_value();
    case SlotEntryKind::kFreeBlocks:
    case SlotEntryKind::kSurplusBlocks:
    case SlotEntryKind::kWriteTarget:
    case SlotEntryKind::kRetainedBlocks:
      return superblock.is_valid_block_range(entry.number, entry.detail);
    case SlotEntryKind::kFreeRecord:
    case SlotEntryKind::kOrphan:
    case SlotEntryKind::kTruncation:
    case SlotEntryKind::kExtension:
    case SlotEntryKind::kPendingNames:
    case SlotEntryKind::kPruneRequest:
    case SlotEntryKind::kRetainedRecord:
      return superblock.is_valid_record(entry.number);
  }
  return false;
}

}  // namespace

Bytes encode_slot_header(const SlotHeader& header) {
  Bytes payload;
  append_packed(payload, DiskSlotHeader{header.used_block_count, header.used_record_count,
                                        header.cached_block_count, header.entry_count,
                                        header.initialized_sector_count});
  // Earlier releases accept no further field.
  if (header.pending_name_incarnation != 0 || header.table_checksum != 0) {
    append_packed(payload, Le64(header.pending_name_incarnation));
  }
  if (header.table_checksum != 0) {
    append_packed(payload, Le64(header.table_checksum));
  }
  return payload;
}

Result<SlotHeader> decode_slot_header(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kSlotHeader));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskSlotHeader>();
  const uint64_t pending_name_incarnation = reader.is_complete() ? 0 : reader.read<Le64>().value();
  const uint64_t table_checksum = reader.is_complete() ? 0 : reader.read<Le64>().value();
  if (!reader.is_complete()) {
    return make_error(kErrorCorrupt, "slot header has {} bytes", metadata.payload.size());
  }
  if (encoded.initialized_sector_count > superblock.slot_table_size / superblock.sector_size) {
    return make_error(kErrorCorrupt, "slot header claims {} table sectors",
                      encoded.initialized_sector_count.value());
  }
  return SlotHeader{encoded.used_block_count,
                    encoded.used_record_count,
                    encoded.cached_block_count,
                    encoded.entry_count,
                    encoded.initialized_sector_count,
                    pending_name_incarnation,
                    table_checksum};
}

uint64_t compute_entry_hash(const SlotEntry& entry) {
  if (entry.kind == SlotEntryKind::kEmpty) {
    return 0;
  }
  const uint64_t kind_and_detail =
      pack_address((static_cast<uint64_t>(entry.kind) << 32U) | entry.detail, entry.epochs.begin);
  return mix_bits(mix_bits(kind_and_detail) + pack_address(entry.number, entry.epochs.end));
}

void TableSummary::add_entry(const SlotEntry& entry) {
  entry_count += entry.kind == SlotEntryKind::kEmpty ? 0 : 1;
  checksum += compute_entry_hash(entry);
}

Result<> TableSummary::check_header(const SlotHeader& header) const {
  if (entry_count != header.entry_count) {
    return make_error(kErrorCorrupt, "the table has {} entries, but the header counts {}",
                      entry_count, header.entry_count);
  }
  if (header.table_checksum != 0 && checksum != header.table_checksum) {
    return make_error(kErrorCorrupt,
                      "the table has the checksum {:#x}, but the header states {:#x}", checksum,
                      header.table_checksum);
  }
  return {};
}

size_t get_entries_per_slot_sector(const Superblock& superblock) {
  return superblock.get_payload_capacity() / sizeof(DiskSlotEntry);
}

Bytes encode_slot_sector(std::span<const SlotEntry> entries) {
  while (!entries.empty() && entries.back().kind == SlotEntryKind::kEmpty) {
    entries = entries.first(entries.size() - 1);
  }
  Bytes payload;
  payload.reserve(entries.size() * sizeof(DiskSlotEntry));
  for (const SlotEntry& entry : entries) {
    append_packed(payload, DiskSlotEntry{entry.kind, entry.epochs.begin, entry.detail,
                                         pack_address(entry.number, entry.epochs.end)});
  }
  return payload;
}

Result<std::vector<SlotEntry>> decode_slot_entries(ByteSpan bytes, const Superblock& superblock) {
  std::vector<SlotEntry> entries;
  for (ByteReader reader(bytes); !reader.is_complete();) {
    const auto encoded = reader.read<DiskSlotEntry>();
    SlotEntry entry{
        encoded.kind, encoded.number_and_end_epoch, encoded.detail, {encoded.begin_epoch}};
    if (is_retention_kind(entry.kind)) {
      entry.epochs.end = get_address_epoch(entry.number);
      entry.number = get_address_number(entry.number);
    }
    if (reader.has_failed() || !is_valid_entry(entry, superblock)) {
      return make_error(kErrorCorrupt, "malformed slot table entry: kind {}, number {}, detail {}",
                        static_cast<int>(entry.kind), entry.number, entry.detail);
    }
    entries.push_back(entry.kind == SlotEntryKind::kEmpty ? SlotEntry{} : entry);
  }
  return entries;
}

Result<std::vector<SlotEntry>> decode_slot_sector(const Metadata& metadata,
                                                  const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kSlotTable));
  std::vector<SlotEntry> entries = TRY(decode_slot_entries(metadata.payload, superblock));
  entries.resize(get_entries_per_slot_sector(superblock));
  return entries;
}

}  // namespace rollfs
