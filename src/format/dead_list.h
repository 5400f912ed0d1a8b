// The lists of what only snapshots need. The system file kDeadLists is their index.
#pragma once

#include <map>

#include "format/slot.h"
#include "format/system_files.h"

namespace rollfs {

inline constexpr size_t kEntriesPerDeadListPage = kSystemBlockCapacity / 16;

// A SystemBlock whose content is entries for which is_retention_kind() holds.
struct DeadListPage {
  BlockPointer next;
  std::vector<SlotEntry> entries;

  bool operator==(const DeadListPage&) const = default;
};

Metadata encode_dead_list_page(const DeadListPage& page);
Result<DeadListPage> decode_dead_list_page(const Metadata& metadata, const Superblock& superblock);

struct DeadList {
  BlockPointer first_page;
  uint64_t block_count = 0;   // Of the kRetainedBlocks entries.
  uint64_t record_count = 0;  // The number of the other entries.

  void add_usage(const SlotEntry& entry);
  void remove_usage(const SlotEntry& entry);
  bool operator==(const DeadList&) const = default;
};

struct DeadListIndex {
  // Damage may have lost entries that snapshots before this epoch need.
  Epoch first_complete_epoch = 0;
  // By the newest snapshot that needed the entries when they were listed. No list is empty.
  std::map<Epoch, DeadList> lists;

  bool operator==(const DeadListIndex&) const = default;
};

size_t get_dead_list_index_size(size_t list_count);
Bytes encode_dead_list_index(const DeadListIndex& index);
Result<DeadListIndex> decode_dead_list_index(ByteSpan bytes, const Superblock& superblock);

}  // namespace rollfs
