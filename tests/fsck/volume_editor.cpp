#include "fsck/volume_editor.h"

#include <algorithm>

namespace rollfs {

Metadata VolumeEditor::read_metadata(uint64_t offset, size_t size) const {
  return decode_metadata(disk_.read_image(offset, size), superblock_.volume_id, offset).value();
}

void VolumeEditor::write_metadata(uint64_t offset, size_t size, const Metadata& metadata) {
  Bytes bytes(size);
  encode_metadata(metadata, superblock_.volume_id, offset, bytes);
  disk_.write_image(offset, bytes);
}

void VolumeEditor::flip_payload_bit(uint64_t offset) {
  Bytes bytes = disk_.read_image(offset + kEnvelopeSize, 1);
  flip_bit(bytes, 0);
  disk_.write_image(offset + kEnvelopeSize, bytes);
}

InodeRecord VolumeEditor::read_inode(RecordNumber number) const {
  return decode_inode(read_sector(superblock_.get_record_offset(number)), superblock_).value();
}

DirectoryIndexRecord VolumeEditor::read_index(RecordNumber directory) const {
  const uint64_t offset = superblock_.get_record_offset(read_inode(directory).fields.index_record);
  return decode_directory_index(read_sector(offset), superblock_).value();
}

BucketRecord VolumeEditor::read_bucket(RecordNumber record) const {
  return decode_bucket(read_sector(superblock_.get_record_offset(record)), superblock_).value();
}

void VolumeEditor::edit_inode(RecordNumber number, const Edit<InodeRecord>& edit) {
  InodeRecord inode = read_inode(number);
  edit(inode);
  write_sector(superblock_.get_record_offset(number), MetadataType::kInode,
               encode_inode(inode.fields, inode.root));
}

void VolumeEditor::edit_index(RecordNumber directory, const Edit<DirectoryIndexRecord>& edit) {
  DirectoryIndexRecord index = read_index(directory);
  edit(index);
  write_sector(superblock_.get_record_offset(read_inode(directory).fields.index_record),
               MetadataType::kDirectoryIndex, encode_directory_index(index.fields, index.root));
}

void VolumeEditor::edit_bucket(RecordNumber record, const Edit<BucketRecord>& edit) {
  BucketRecord bucket = read_bucket(record);
  edit(bucket);
  write_sector(superblock_.get_record_offset(record), MetadataType::kDirectoryBucket,
               encode_bucket(bucket));
}

void VolumeEditor::edit_entries(RecordNumber directory,
                                const Edit<std::vector<BucketEntry>>& edit) {
  const ExtentNode buckets = read_index(directory).root;
  CHECK(buckets.extents.size() == 1);
  edit_bucket(buckets.extents.front().value, [&](BucketRecord& bucket) {
    CHECK(bucket.block == 0);
    auto entries = decode_bucket_entries(bucket.inline_entries, superblock_).value();
    edit(entries);
    std::ranges::sort(entries, {},
                      [&](const BucketEntry& entry) { return hash_name(entry.name, superblock_); });
    bucket.inline_entries = encode_bucket_entries(entries);
  });
}

void VolumeEditor::edit_group_header(GroupIndex group, const Edit<GroupHeader>& edit) {
  const uint64_t offset = superblock_.get_group_offset(group);
  GroupHeader header = decode_group_header(read_sector(offset), superblock_).value();
  edit(header);
  write_sector(offset, MetadataType::kGroupHeader, encode_group_header(header));
  if (header.has_copy) {
    write_sector(get_header_copy_offset(superblock_, group), MetadataType::kGroupHeader,
                 encode_group_header(header));
  }
}

void VolumeEditor::edit_slot_header(SlotIndex slot, const Edit<SlotHeader>& edit) {
  const uint64_t offset = superblock_.get_slot_header_offset(slot);
  SlotHeader header = decode_slot_header(read_sector(offset), superblock_).value();
  edit(header);
  write_sector(offset, MetadataType::kSlotHeader, encode_slot_header(header));
}

void VolumeEditor::flip_allocation_bit(UnitKind kind, uint64_t unit) {
  const GroupIndex group = superblock_.get_group_of(kind, unit);
  const uint64_t index = unit - superblock_.get_first_unit(group, kind);
  const uint64_t bit = index % superblock_.get_bits_per_bitmap_sector();
  const uint64_t offset =
      superblock_.get_bitmap_offset(group, kind, index / superblock_.get_bits_per_bitmap_sector());
  Bytes bitmap = read_sector(offset).payload;
  flip_bit(bitmap, bit);
  edit_group_header(group, [&](GroupHeader& header) {
    header.get_summary(kind).free_count += test_bit(bitmap, bit) ? -1 : 1;
    update_bitmap_sum(header.get_summary(kind).sums, get_bitmap_region_size(superblock_, kind),
                      index / superblock_.get_bits_per_bitmap_sector(), read_sector(offset).payload,
                      bitmap);
  });
  write_sector(offset, MetadataType::kBitmap, std::move(bitmap));
}

void VolumeEditor::add_slot_entry(SlotIndex slot, SlotEntry entry) {
  edit_slot_header(slot, [&](SlotHeader& header) {
    write_sector(superblock_.get_slot_table_offset(slot) +
                     (uint64_t{header.initialized_sector_count++} * superblock_.sector_size),
                 MetadataType::kSlotTable, encode_slot_sector({&entry, 1}));
    ++header.entry_count;
    header.table_checksum = 0;
  });
}

}  // namespace rollfs
