// The header and the table of a slot: what its member owns outside the directory tree.
#pragma once

#include <vector>

#include "format/sector.h"
#include "format/snapshot_set.h"

namespace rollfs {

struct SlotHeader {
  // Units that the members of this slot gave to files and directories, less those they took back.
  // The sum over all slots is the usage of the volume; units in slot tables do not count.
  int64_t used_block_count = 0;
  int64_t used_record_count = 0;
  // Blocks promised to data that is only in the cache of the member. For statfs only.
  uint64_t cached_block_count = 0;
  uint32_t entry_count = 0;               // Entries of the table that are not kEmpty.
  uint32_t initialized_sector_count = 0;  // Later sectors of the table are unwritten.
  // Of the member that has the kPendingNames entries of the table, or 0 if there are none. It can
  // also be set for the kTruncation entries of write intents, and is for kTally entries.
  uint64_t pending_name_incarnation = 0;
  // The sum of compute_entry_hash() over the table, which exposes a lost write of either. It is 0
  // in format 1, and until the first change after a conversion.
  uint64_t table_checksum = 0;

  bool operator==(const SlotHeader&) const = default;
};

Bytes encode_slot_header(const SlotHeader& header);
Result<SlotHeader> decode_slot_header(const Metadata& metadata, const Superblock& superblock);

enum class SlotEntryKind : uint8_t {
  kEmpty = 0,
  kFreeBlocks = 1,  // `detail` unused blocks from block `number`.
  kFreeRecord = 2,  // The unused record `number`, whose sector has any content but a linked inode.
  kOrphan = 3,      // Inode `number` of generation `detail`, which has no link.
  kTruncation = 4,  // Inode `number` of generation `detail`, if it still exists, may have extents
                    // past its end, or a write intent. The entry does not own it.
  kExtension = 5,   // Record `number` is a further sector of the table.
  kPendingNames = 6,  // Record `number` lists names that are not in their buckets yet.
  // The member may be writing in place to `detail` unwritten blocks of a file, from block `number`.
  // The entry does not own them.
  kWriteTarget = 7,
  kQuota = 8,  // A QuotaCounter.
  // As kFreeBlocks, but the member returns them to their group without writing to them.
  kSurplusBlocks = 9,
  kTally = 10,  // A part of a Tally, which `epochs.begin` identifies. See encode_tally().
  // The next kinds last while a snapshot is in `epochs`, and can also be in a DeadList.
  kRetainedBlocks = 16,  // `detail` freed blocks from block `number`.
  kPruneRequest = 17,    // Record `number` has a copy. The entry owns neither.
  kRetainedRecord = 18,  // The freed record `number`, whose content or copies a snapshot may need.
};

inline bool is_retention_kind(SlotEntryKind kind) {
  return kind >= SlotEntryKind::kRetainedBlocks && kind <= SlotEntryKind::kRetainedRecord;
}

struct SlotEntry {
  SlotEntryKind kind = SlotEntryKind::kEmpty;
  uint64_t number = 0;
  uint32_t detail = 0;
  EpochRange epochs;  // Zeros unless is_retention_kind(), or in a kTally entry.

  bool operator==(const SlotEntry&) const = default;
};

// States that prune requests may be missing. Its holder raises DeadListIndex::first_complete_epoch
// before it erases the entry. No snapshot needs it, so release 1.3.0 only erases it.
inline constexpr SlotEntry kLostChangesEntry{
    SlotEntryKind::kPruneRequest, kRootInode.number, 0, {kMaxEpoch, kMaxEpoch}};

// Returns 0 for kEmpty.
uint64_t compute_entry_hash(const SlotEntry& entry);

// What a header states about its table, computed from the entries.
struct TableSummary {
  uint32_t entry_count = 0;
  uint64_t checksum = 0;

  void add_entry(const SlotEntry& entry);
  // Fails with kErrorCorrupt if `header` describes other entries.
  [[nodiscard]] Result<> check_header(const SlotHeader& header) const;
};

size_t get_entries_per_slot_sector(const Superblock& superblock);
// Omits trailing kEmpty entries.
Bytes encode_slot_sector(std::span<const SlotEntry> entries);
// The reverse, also for a page of a DeadList.
Result<std::vector<SlotEntry>> decode_slot_entries(ByteSpan bytes, const Superblock& superblock);
// Returns get_entries_per_slot_sector() entries.
Result<std::vector<SlotEntry>> decode_slot_sector(const Metadata& metadata,
                                                  const Superblock& superblock);

}  // namespace rollfs
