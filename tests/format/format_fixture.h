// One sample of each on-disk structure, valid on a volume of 1 GiB with 512-byte sectors.
#pragma once

#include <sys/stat.h>

#include "format/damage_list.h"
#include "format/directory.h"
#include "format/group.h"
#include "format/inode.h"
#include "format/log_entry.h"
#include "format/scrub_state.h"
#include "format/slot.h"
#include "support/required_value.h"
#include "support/result_matchers.h"

namespace rollfs {

class FormatSamples {
 protected:
  FormatSamples() {
    superblock_.records_per_group = 0x3f00;  // This and the next: as planned by release 1.2.0.
    superblock_.blocks_per_group = 0xf39d;
    superblock_.volume_id = 0x1122334455667788;
    superblock_.secret.fill(std::byte{0xaa});
    for (size_t index = 0; index < superblock_.name_hash_key.size(); ++index) {
      superblock_.name_hash_key.at(index) = static_cast<std::byte>(index);
    }
    entries_ = {{hash_name("a", superblock_), "a", {0x10, 0x11}, S_IFREG},
                {hash_name("bc", superblock_), "bc", {0x20, 0x21}, S_IFDIR}};
    std::ranges::sort(entries_, {}, &BucketEntry::hash);
  }

  static Metadata wrap_payload(MetadataType type, Bytes payload) {
    return {type, 0, std::move(payload)};
  }

  static Bytes encode_node(const ExtentNode& node) {
    Bytes bytes;
    append_extent_node(bytes, node);
    return bytes;
  }

  Superblock superblock_ = require_value(plan_layout(kGiB, 512));
  Metadata metadata_{MetadataType::kInode, 0x0102, {std::byte{0xab}, std::byte{0xcd}}};
  ExtentNode node_{.level = 1, .extents = {{0, 1, 0x2000}, {0x30, 1, 0x2001}}};
  ExtentNode checksummed_leaf_{.extents = {{2, 2, 0x2000, false, {0x11, 0x12}}, {5, 1, 0x2003}}};
  DamageList damage_list_{{{0x11, 0x12}, 0x13, 0x14, 0x15, 0x16, {0x21, 0x22}, "/a", "bad"}};
  ScrubState scrub_state_{.phase = ScrubPhase::kRunning,
                          .options = {.adds_checksums = true, .rate = kMiB},
                          .runner = {5, 6},
                          .start_time = {0x21, 0x22},
                          .update_time = {0x23, 0x24},
                          .total_size = 0x31,
                          .checked_size = 0x32,
                          .checked_inode_count = 0x33,
                          .unverified_size = 0x34,
                          .checksummed_size = 0x35,
                          .repair_count = 0x36,
                          .next_record = 0x41,
                          .cursors = {{0x40, 0x42}},
                          .repaired_directory = {0x43, 0x44}};
  InodeRecord inode_{{.generation = 0x11,
                      .mode = S_IFDIR | 0755,
                      .link_count = 1,
                      .user_id = 0x12,
                      .group_id = 0x13,
                      .device_number = 0x14,
                      .has_extents_past_end = true,
                      .size = 0x15,
                      .block_count = 3,
                      .access_time = {-2, 0x21},
                      .modification_time = {0x22, 0x23},
                      .change_time = {0x24, 0x25},
                      .index_record = 0x31,
                      .parent = {0x32, 0x33}},
                     {.extents = {{2, 3, 0x2000}}}};
  DirectoryIndexRecord index_{{.directory = 0x11,
                               .is_shared = true,
                               .bucket_epoch = 0x12,
                               .subdirectory_count = 0x13,
                               .modification_time = {0x21, 0x22},
                               .change_time = {0x23, 0x24},
                               .times_record = 0x31,
                               .last_writer = 5,
                               .writer_change_count = 2},
                              {.extents = {{0, kHashKeyCount, 0x41}}}};
  std::vector<BucketEntry> entries_;
  DirectoryTimesRecord times_{0x11, {0x21, 0x22}, 5, {0x23, 0x24}};
  GroupHeader group_{{BitmapSummary{0x11, 2, 1}, BitmapSummary{0x12, 4, 3}}};
  SlotHeader slot_header_{-2, 0x11, 0x12, 0x13, 0x14};
  std::vector<SlotEntry> slot_entries_ = {{SlotEntryKind::kFreeBlocks, 0x2000, 0x11},
                                          {},
                                          {SlotEntryKind::kFreeRecord, 0x21},
                                          {SlotEntryKind::kOrphan, 0x31, 0x32},
                                          {SlotEntryKind::kTruncation, 0x41, 0x42}};
  LogHeader log_header_{0x11, 0x1200, 0x13};
  LogEntry log_entry_{.log_id = 0x11,
                      .sequence = 0x13,
                      .durable_sequence = 0x12,
                      .protocol_version = {1, 2},
                      .updates = {{0x1203200, metadata_}},
                      .blocks = {{0x2000, 3, 0x44332211}}};
};

class FormatTest : public testing::Test, protected FormatSamples {};

}  // namespace rollfs
