// Changes the metadata of a simulated volume that no node has mounted.
#pragma once

#include <functional>

#include "format/directory.h"
#include "format/group.h"
#include "format/inode.h"
#include "format/slot.h"
#include "sim_disk/simulated_disk.h"

namespace rollfs {

// Each edit passes the decoded structure to a function, and stores it with a valid checksum.
class VolumeEditor {
 public:
  template <typename T>
  using Edit = std::function<void(T&)>;

  VolumeEditor(SimulatedDisk& disk, const Superblock& superblock)
      : disk_(disk), superblock_(superblock) {}

  [[nodiscard]] Metadata read_metadata(uint64_t offset, size_t size) const;
  void write_metadata(uint64_t offset, size_t size, const Metadata& metadata);
  // Invalidates the checksum of the sector or block at `offset`.
  void flip_payload_bit(uint64_t offset);

  [[nodiscard]] InodeRecord read_inode(RecordNumber number) const;
  [[nodiscard]] DirectoryIndexRecord read_index(RecordNumber directory) const;
  [[nodiscard]] BucketRecord read_bucket(RecordNumber record) const;

  void edit_inode(RecordNumber number, const Edit<InodeRecord>& edit);
  void edit_index(RecordNumber directory, const Edit<DirectoryIndexRecord>& edit);
  void edit_bucket(RecordNumber record, const Edit<BucketRecord>& edit);
  // The directory must have one bucket with inline entries. They are sorted again afterward.
  void edit_entries(RecordNumber directory, const Edit<std::vector<BucketEntry>>& edit);
  void edit_group_header(GroupIndex group, const Edit<GroupHeader>& edit);
  void edit_slot_header(SlotIndex slot, const Edit<SlotHeader>& edit);

  // These keep the counters of the group and of the slot table right.
  void flip_allocation_bit(UnitKind kind, uint64_t unit);
  void add_slot_entry(SlotIndex slot, SlotEntry entry);

 private:
  [[nodiscard]] Metadata read_sector(uint64_t offset) const {
    return read_metadata(offset, superblock_.sector_size);
  }
  void write_sector(uint64_t offset, MetadataType type, Bytes payload) {
    write_metadata(offset, superblock_.sector_size, {type, 1, std::move(payload)});
  }

  SimulatedDisk& disk_;
  const Superblock& superblock_;
};

}  // namespace rollfs
