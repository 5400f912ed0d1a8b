// fsck, its repair and the other tools on a volume with snapshots.
#include "format/record_copy.h"
#include "format/system_files.h"
#include "fs/damage/scrubber.h"
#include "fs/quota/quota_service.h"
#include "fs/snapshot/snapshot_service.h"
#include "fs/snapshot_tree_fixture.h"
#include "fsck/usage_scan.h"
#include "sim_cluster/interrupted_repair.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

class SnapshotFsckTest : public SnapshotTreeFixture {
 protected:
  void create_history() {
    change_tree(50);
    for (size_t index = 0; index < 4; ++index) {
      record_snapshot(std::to_string(index));
      change_tree(20);
    }
    destroy_snapshot(std::to_string(generate_below(4)));
  }

  // Only the snapshot "old" has the first content of "/file", in 100 blocks and an extent node.
  InodeId overwrite_file() {
    start_cluster();
    require_value(get_node(0).write_file("/other", "other"));
    const InodeId id = write_and_open("/file", generate_data(100 * kBlockSize, 1));
    record_snapshot("old");
    require_value(get_node(0).write_file("/file", "new"));
    wait_for_cleanup();
    return id;
  }

  void damage_system_file(SystemFile file) {
    const SystemRecord record =
        require_value(decode_system_record(read_record(kSystemRecord), cluster_->get_superblock()));
    flip_bit((record.at(static_cast<size_t>(file)).block * kBlockSize) + kEnvelopeSize);
  }

  void write_record(RecordNumber number, const Metadata& content) {
    const Superblock& superblock = cluster_->get_superblock();
    Bytes sector(superblock.sector_size);
    encode_metadata(content, superblock.volume_id, superblock.get_record_offset(number), sector);
    get_disk().write_image(superblock.get_record_offset(number), sector);
  }

  // Returns the offsets of the records and blocks with metadata of files, live or not.
  std::vector<uint64_t> list_metadata_offsets() {
    const Superblock& superblock = cluster_->get_superblock();
    std::vector<uint64_t> offsets;
    const auto add_if_used = [&](uint64_t offset, size_t size) {
      const auto content =
          decode_metadata(get_disk().read_image(offset, size), superblock.volume_id, offset);
      if (content && !content->payload.empty() && content->type != MetadataType::kSystemRecord) {
        offsets.push_back(offset);
      }
    };
    for (GroupIndex group = 0; group < superblock.group_count; ++group) {
      for (uint64_t index = 0; index < 1024; ++index) {
        add_if_used(superblock.get_record_offset(
                        superblock.get_first_unit(group, UnitKind::kRecord) + index),
                    superblock.sector_size);
        add_if_used((superblock.get_first_unit(group, UnitKind::kBlock) + index) * kBlockSize,
                    kBlockSize);
      }
    }
    return offsets;
  }

  RepairReport repair_and_start() {
    RepairReport report = run_repair();
    EXPECT_TRUE(report.after.is_clean()) << report.to_string();
    require_value(cluster_->start_all_nodes());
    expects_clean_volume_ = true;
    return report;
  }

  void expect_no_retained_space() {
    for (const std::string& name : require_value(get_node(0).list_directory("/.snapshots"))) {
      destroy_snapshot(name);
    }
    wait_for_cleanup();
    const FsckReport report = stop_and_check_volume();
    EXPECT_TRUE(report.is_clean()) << report.to_string();
    EXPECT_EQ(report.retained_block_count, 0);
  }
};

TEST_F(SnapshotFsckTest, CountsWhatSnapshotsRetain) {
  overwrite_file();
  const FsckReport report = stop_and_check_volume();
  EXPECT_TRUE(report.is_clean()) << report.to_string();
  EXPECT_EQ(report.snapshot_count, 1);
  EXPECT_EQ(report.retained_block_count, 101);
  EXPECT_EQ(report.file_count, 2);
}

TEST_F(SnapshotFsckTest, DamagedBitmapDamagesNoSnapshot) {
  overwrite_file();
  const Superblock& superblock = cluster_->get_superblock();
  ASSERT_OK(cluster_->stop_all_nodes());
  for (GroupIndex group = 0; group < superblock.group_count; ++group) {
    flip_bit(superblock.get_bitmap_offset(group, UnitKind::kRecord, 0) + kEnvelopeSize);
  }
  const RepairReport report = repair_and_start();
  EXPECT_FALSE(report.before.is_clean());
  EXPECT_THAT(report.before.damaged_snapshots, testing::IsEmpty()) << report.to_string();
  expect_intact_snapshots(1);
}

TEST_F(SnapshotFsckTest, RebuildsLostDeadLists) {
  overwrite_file();
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_system_file(SystemFile::kDeadLists);
  const RepairReport report = repair_and_start();
  EXPECT_GE(report.before.leaked_block_count, 101);
  EXPECT_THAT(report.before.to_string(), HasSubstr("is not retained"));
  EXPECT_THAT(report.before.to_string(), HasSubstr("no prune request"));
  EXPECT_EQ(report.after.retained_block_count, 101);
  expect_intact_snapshots(1);
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, FindsACopyThatNoLinkReaches) {
  const InodeId id = overwrite_file();
  ASSERT_OK(cluster_->stop_all_nodes());
  InodeRecord inode = read_inode_record(id);
  inode.fields.history.previous = 0;
  write_record(id.number, {MetadataType::kInode, 1000, encode_inode(inode.fields, inode.root)});
  const RepairReport report = repair_and_start();
  EXPECT_EQ(report.before.leaked_record_count, 1);
  EXPECT_THAT(report.before.to_string(), HasSubstr("snapshot 'old': record"));
  EXPECT_EQ(get_error_code(get_node(1).read_file("/.snapshots/old/file")), kErrorCorrupt);
  EXPECT_TRUE(has_content(get_node(1).read_file("/.snapshots/old/other"), "other"));
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, FindsALostCopyWithoutTheDeadLists) {
  const InodeId id = overwrite_file();
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_system_file(SystemFile::kDeadLists);
  damage_record(read_inode_record(id).fields.history.previous);
  EXPECT_THAT(repair_and_start().before.damaged_snapshots, testing::ElementsAre("old"));
  EXPECT_EQ(get_error_code(get_node(1).read_file("/.snapshots/old/file")), kErrorCorrupt);
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, NamesTheSnapshotsThatShareALostDirectoryInode) {
  start_cluster();
  record_snapshot("earlier");
  create_files("/directory", 1);
  create_snapshot("later");
  const InodeId id = require_value(get_node(0).get_attributes("/directory")).id;
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_record(id.number);
  EXPECT_THAT(repair_and_start().before.damaged_snapshots, testing::ElementsAre("later"));
  EXPECT_FALSE(get_node(1).list_directory("/.snapshots/later/directory"));
  expect_intact_snapshots(1);
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, FindsADamagedExtentNodeOfASnapshot) {
  const InodeId id = overwrite_file();
  ASSERT_OK(cluster_->stop_all_nodes());
  const Metadata head = read_record(id.number);
  const Metadata copy =
      open_record_copy(id.number, head, read_record(get_record_history(head).previous))
          .value_or(Metadata());
  const InodeRecord inode = require_value(decode_inode(copy, cluster_->get_superblock()));
  flip_bit((inode.root.extents.at(0).value * kBlockSize) + kEnvelopeSize);
  const RepairReport report = repair_and_start();
  EXPECT_THAT(report.before.to_string(), HasSubstr("problem: snapshot 'old'"));
  EXPECT_THAT(report.after.damaged_snapshots, testing::ElementsAre("old"));
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, KeepsTheSnapshotsWithOneCopyOfTheTable) {
  overwrite_file();
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_system_file(SystemFile::kSnapshotTable);
  EXPECT_FALSE(repair_and_start().before.is_clean());
  expect_intact_snapshots(1);
}

TEST_F(SnapshotFsckTest, ContinuesTheEpochsAfterTheLossOfTheTable) {
  overwrite_file();
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_system_file(SystemFile::kSnapshotTable);
  damage_system_file(SystemFile::kSnapshotTableCopy);
  const RepairReport report = repair_and_start();
  EXPECT_THAT(report.to_string(), HasSubstr("snapshots and their schedule are lost"));
  EXPECT_EQ(report.after.retained_block_count, 0);
  EXPECT_GT(record_snapshot("old"), 0);
  change_tree(20);
  ASSERT_OK(get_node(0).write_file("/file", "newest"));
  expect_intact_snapshots(1);
}

TEST_F(SnapshotFsckTest, RestoresTheTableAfterTheLossOfRecord0) {
  overwrite_file();
  record_snapshot("destroyed");
  destroy_snapshot("destroyed");
  ASSERT_OK(cluster_->stop_all_nodes());
  get_disk().write_image(cluster_->get_superblock().get_record_offset(kSystemRecord), Bytes(512));
  EXPECT_EQ(get_error_code(get_node(0).start()), kErrorCorrupt);
  EXPECT_EQ(repair_and_start().after.snapshot_count, 1);
  expect_intact_snapshots(1);
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, RestoresTheTableAfterAMemberHasReplacedRecord0) {
  overwrite_file();
  cluster_->advance_clock(3s);
  damage_record(kSystemRecord);
  ASSERT_OK(get_node(1).write_file("/other", "changed"));
  // This takes the lock from node 0, whose scrub would restore the table from its cache.
  ASSERT_OK(get_node(1).run_task(get_filesystem(1).get_damage_monitor().end_repairs({})));
  for (int round = 0; round < 2; ++round) {
    run_repairing_scrub();
    EXPECT_EQ(get_filesystem(0).get_damage_monitor().get_entries().size(), 1);
  }
  ASSERT_OK(cluster_->stop_all_nodes());
  ASSERT_EQ(read_record(kSystemRecord).type, MetadataType::kSystemRecord);
  EXPECT_EQ(get_error_code(get_node(0).start()), kErrorCorrupt);
  EXPECT_EQ(repair_and_start().after.snapshot_count, 1);
  expect_intact_snapshots(1);
  expect_no_retained_space();
}

TEST_F(SnapshotFsckTest, ServesNoSnapshotOnceANodeRunsWithoutTheTable) {
  overwrite_file();
  expects_clean_volume_ = false;
  ASSERT_OK(get_node(1).stop());
  cluster_->advance_clock(3s);
  expect_intact_snapshots(0);
  const auto flip_both_copies = [this, record = read_record(kSystemRecord)] {
    const SystemRecord pointers =
        require_value(decode_system_record(record, cluster_->get_superblock()));
    for (const SystemFile file : {SystemFile::kSnapshotTable, SystemFile::kSnapshotTableCopy}) {
      flip_bit((pointers.at(static_cast<size_t>(file)).block * kBlockSize) + kEnvelopeSize);
    }
  };
  flip_both_copies();
  ASSERT_OK(get_node(1).start());
  ASSERT_OK(get_node(1).write_file("/other", "changed"));
  flip_both_copies();  // They are readable again.
  EXPECT_FALSE(get_node(0).read_file("/.snapshots/old/other"));
  ASSERT_OK(cluster_->stop_all_nodes());
  EXPECT_EQ(repair_and_start().after.snapshot_count, 0);
}

TEST_F(SnapshotFsckTest, OnlineToolsPreserveAndIgnoreSnapshots) {
  start_cluster({.disk = {.size = 256 * kMiB}});
  create_history();
  wait_for_cleanup();
  SimulatedNode& node = get_node(0);
  ClusterFilesystem& filesystem = get_filesystem(0);
  EXPECT_EQ(run_repairing_scrub().repair_count, 0);
  for (TrimProgress progress{0, 1}; progress.position < progress.end_position;) {
    progress = require_value(node.run_task(filesystem.get_trimmer().trim_from(progress.position)));
  }
  get_disk().grow_disk(512 * kMiB);
  ASSERT_OK(node.run_task(node.get_daemon().grow_volume()));
  for (const auto& [key, account] :
       require_value(node.run_task(filesystem.get_quotas().check_accounts(false)))) {
    EXPECT_FALSE(account.is_wrong()) << key.to_string();
  }
  change_tree(20);
  expect_intact_snapshots(1);

  const FsckReport report = stop_and_check_volume();
  EXPECT_TRUE(report.is_clean()) << report.to_string();
  SimulatedProcess& process = cluster_->get_tool_process();
  const UsageReport usage = require_value(cluster_->get_simulator().run_task(
      process, scan_usage(process.get_environment().loop, *open_disk(), {}, {})));
  EXPECT_EQ(usage.total.inode_count, report.file_count + report.directory_count);
}

TEST_F(SnapshotFsckTest, OnlineRepairOfADirectoryShowsInNoEarlierSnapshot) {
  start_cluster();
  create_files("/directory", 3, "data");
  record_snapshot("old");
  ASSERT_OK(get_node(0).rename_file("/directory/0", "/directory/new"));
  const InodeId id = require_value(get_node(0).get_attributes("/directory")).id;
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_record(read_directory_index(id).root.extents.at(0).value);
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_EQ(run_repairing_scrub().repair_count, 1);
  EXPECT_EQ(require_value(get_node(1).list_directory("/directory")).size(), 3);
  // The damaged bucket had the only link to its copy.
  EXPECT_EQ(get_error_code(get_node(1).list_directory("/.snapshots/old/directory")), kErrorCorrupt);
  images_.clear();
  record_snapshot("repaired");
  ASSERT_OK(cluster_->stop_all_nodes());
  EXPECT_THAT(repair_and_start().after.damaged_snapshots, testing::ElementsAre("old"));
  expect_intact_snapshots(1);
  expect_no_retained_space();
}

class SnapshotRepairTest : public SnapshotFsckTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(), .disk = {.size = 256 * kMiB}});
    create_history();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotRepairTest, testing::ValuesIn(list_seeds()));

// The repair frees the orphans, and rewrites each directory for its wrong parent pointer.
TEST_P(SnapshotRepairTest, RewritesAndOrphansChangeNoSnapshot) {
  const TreeImage live = require_value(read_tree(0, "/"));
  std::vector<InodeId> directories;
  for (const auto& [path, file] : live) {
    const InodeId id = require_value(get_node(1).open_file(path == "." ? "/" : "/" + path));
    if (S_ISDIR(file.attributes.mode)) {
      ASSERT_OK(get_node(1).run_task(get_node(1).get_mount().set_attributes(id, {.user_id = 7})));
      directories.push_back(id);
    } else if (generate_below(2) == 0) {
      ASSERT_OK(get_node(0).unlink_file("/" + path));
    }
  }
  cluster_->advance_clock(3s);
  cluster_->kill_all_nodes();
  for (const InodeId id : directories) {
    InodeRecord inode = read_inode_record(id);
    ++inode.fields.parent.generation;
    write_record(id.number, {MetadataType::kInode, 9999, encode_inode(inode.fields, inode.root)});
  }
  std::string output;
  if (GetParam() % 2 == 0) {
    interrupt_repair(*cluster_, generate_below(120), [&output](std::string_view line) {
      output += line;
      return Result<>();
    });
  }
  const RepairReport report = repair_and_start();
  EXPECT_THAT(output + report.to_string(), HasSubstr("changed its parent pointer"));
  EXPECT_THAT(report.after.damaged_snapshots, testing::IsEmpty());
  record_snapshot("repaired");
  change_tree(40);
  expect_intact_snapshots(2);
  expect_no_retained_space();
}

TEST_P(SnapshotRepairTest, DamageGivesErrorsButNoWrongContent) {
  ASSERT_OK(cluster_->stop_all_nodes());
  const std::vector<uint64_t> offsets = list_metadata_offsets();
  for (uint64_t count = 1 + generate_below(6); count > 0; --count) {
    flip_bit(offsets.at(generate_below(offsets.size())) + kEnvelopeSize + count);
  }
  const RepairReport report = repair_and_start();
  const std::map<std::string, TreeImage> old_images = std::exchange(images_, {});
  record_snapshot("repaired");
  change_tree(40);
  for (const auto& [name, expected] : old_images) {
    size_t error_count = 0;
    const Result<TreeImage> actual = read_tree(1, "/.snapshots/" + name, &error_count);
    for (const auto& [path, file] : actual.value_or(TreeImage())) {
      EXPECT_TRUE(expected.contains(path) && expected.at(path) == file) << name << "/" << path;
    }
    if (!report.before.damaged_snapshots.contains(name) &&
        !report.after.damaged_snapshots.contains(name) && report.after.snapshot_count > 0) {
      EXPECT_TRUE(is_same_tree(actual, expected)) << name << "\n" << report.to_string();
    }
  }
  expect_intact_snapshots(2);
  ASSERT_OK(cluster_->run_fsck());
  ASSERT_OK(cluster_->start_all_nodes());
  expect_no_retained_space();
}

}  // namespace
}  // namespace rollfs
