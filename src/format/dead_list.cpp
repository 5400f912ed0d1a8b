#include "format/dead_list.h"

namespace rollfs {
namespace {

struct DiskDeadList {
  Le32 snapshot;
  Le32 checksum;
  Le64 first_page;
  Le64 block_count;
  Le64 record_count;
};
static_assert(sizeof(DiskDeadList) == 32);

}  // namespace

Metadata encode_dead_list_page(const DeadListPage& page) {
  return {MetadataType::kSystemBlock, 0,
          encode_system_block({page.next, encode_slot_sector(page.entries)})};
}

Result<DeadListPage> decode_dead_list_page(const Metadata& metadata, const Superblock& superblock) {
  const SystemBlock block = TRY(decode_system_block(metadata, superblock));
  std::vector<SlotEntry> entries = TRY(decode_slot_entries(block.content, superblock));
  if (const auto found = std::ranges::find_if_not(entries, is_retention_kind, &SlotEntry::kind);
      found != entries.end()) {
    return make_error(kErrorCorrupt, "a dead list has an entry of kind {}",
                      static_cast<int>(found->kind));
  }
  return DeadListPage{block.next, std::move(entries)};
}

void DeadList::add_usage(const SlotEntry& entry) {
  if (entry.kind == SlotEntryKind::kRetainedBlocks) {
    block_count += entry.detail;
  } else {
    ++record_count;
  }
}

void DeadList::remove_usage(const SlotEntry& entry) {
  if (entry.kind == SlotEntryKind::kRetainedBlocks) {
    block_count -= entry.detail;
  } else {
    --record_count;
  }
}

size_t get_dead_list_index_size(size_t list_count) {
  return sizeof(Le32) + (list_count * sizeof(DiskDeadList));
}

Bytes encode_dead_list_index(const DeadListIndex& index) {
  Bytes bytes;
  append_packed(bytes, Le32(index.first_complete_epoch));
  for (const auto& [snapshot, list] : index.lists) {
    append_packed(bytes, DiskDeadList{snapshot, list.first_page.checksum, list.first_page.block,
                                      list.block_count, list.record_count});
  }
  return bytes;
}

Result<DeadListIndex> decode_dead_list_index(ByteSpan bytes, const Superblock& superblock) {
  ByteReader reader(bytes);
  DeadListIndex index{.first_complete_epoch = reader.read<Le32>()};
  while (!reader.is_complete()) {
    const auto list = reader.read<DiskDeadList>();
    if (reader.has_failed() || !superblock.is_valid_block_range(list.first_page, 1) ||
        index.lists.lower_bound(list.snapshot) != index.lists.end()) {
      return make_error(kErrorCorrupt, "malformed dead list: snapshot {}, first page {}",
                        list.snapshot.value(), list.first_page.value());
    }
    index.lists[list.snapshot] = {
        {list.first_page, list.checksum}, list.block_count, list.record_count};
  }
  return index;
}

}  // namespace rollfs
