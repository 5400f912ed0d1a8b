// What a repair does with specific damage, and how it excludes nodes.
#include <sys/stat.h>

#include "fsck/sample_volume.h"
#include "fsck/volume_editor.h"
#include "support/required_value.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class RepairTest : public testing::Test {
 protected:
  void SetUp() override {
    require_value(node_.start());
    require_value(node_.create_directory("/parent"));
    require_value(node_.create_directory("/parent/child"));
    require_value(node_.write_file("/parent/child/file", "file"));
    require_value(node_.write_file("/other", "other"));
    parent_ = require_value(node_.open_file("/parent")).number;
    child_ = require_value(node_.open_file("/parent/child")).number;
    file_ = require_value(node_.open_file("/parent/child/file")).number;
    other_ = require_value(node_.open_file("/other")).number;
    require_value(node_.stop());
  }

  Result<RepairReport> repair(ProgressHandler handle_progress = {},
                              ReportLineHandler handle_line = {}) {
    const auto device = disk_.open_device(process_);
    return cluster_.get_simulator().run_task(
        process_, repair_volume(process_.get_environment(), *device, std::move(handle_progress),
                                std::move(handle_line)));
  }

  RepairReport repair_and_mount() {
    RepairReport report = require_value(repair());
    EXPECT_TRUE(report.after.is_clean()) << report.to_string();
    EXPECT_OK(cluster_.run_fsck());
    require_value(node_.start());
    return report;
  }

  std::string read_after_remount(std::string_view path) {
    require_value(node_.stop());
    require_value(node_.start());
    return require_value(node_.read_file(path));
  }

  void damage_record(RecordNumber number) {
    editor_.flip_payload_bit(superblock_.get_record_offset(number));
  }
  void erase_sector(uint64_t offset) { disk_.write_image(offset, Bytes(superblock_.sector_size)); }
  void damage_bucket(RecordNumber directory) {
    damage_record(editor_.read_index(directory).root.extents.at(0).value);
  }
  void share_block_of_file_with_other() {
    editor_.edit_inode(other_,
                       [&](InodeRecord& inode) { inode.root = editor_.read_inode(file_).root; });
  }

  SimulatedCluster cluster_{{.node_count = 1, .disk = {.size = 64 * kMiB}}};
  SimulatedNode& node_ = cluster_.get_node(0);
  SimulatedDisk& disk_ = cluster_.get_disk();
  SimulatedProcess& process_ = cluster_.get_tool_process();
  const Superblock& superblock_ = cluster_.get_superblock();
  VolumeEditor editor_{disk_, superblock_};
  RecordNumber parent_ = 0;
  RecordNumber child_ = 0;
  RecordNumber file_ = 0;
  RecordNumber other_ = 0;
};

TEST_F(RepairTest, ChangesNoMetadataOfCleanVolume) {
  const uint64_t offset = superblock_.get_slot_header_offset(0);
  const uint64_t size = superblock_.volume_size - offset;
  const Bytes image = disk_.read_image(offset, size);
  EXPECT_EQ(require_value(repair()).actions.size(), 0);
  // The backup superblock changes only its generation.
  const uint64_t backup_offset = superblock_.get_backup_offset().value();
  EXPECT_EQ(decode_superblock(disk_.read_image(backup_offset, kSuperblockSize)), superblock_);
  disk_.write_image(backup_offset,
                    ByteSpan(image).subspan(backup_offset - offset, kSuperblockSize));
  EXPECT_TRUE(disk_.read_image(offset, size) == image);
}

TEST_F(RepairTest, RefusesVolumeInUseEvenWithoutViewRecord) {
  require_value(node_.start());
  EXPECT_EQ(get_error_code(repair()), EBUSY);
  erase_sector(superblock_.get_view_offset(0));
  erase_sector(superblock_.get_view_offset(1));
  EXPECT_EQ(get_error_code(repair()), EBUSY);
  EXPECT_OK(node_.write_file("/new", "new"));
  EXPECT_EQ(node_.get_status().rejoin_count, 0);
}

TEST_F(RepairTest, KeepsNodesOutUntilItEnds) {
  damage_record(other_);
  disk_.set_latency(150ms, 0ms);  // The repair takes several silence timeouts.
  const auto device = disk_.open_device(process_);
  bool has_started = false;
  std::optional<Result<RepairReport>> result;
  WaitQueue finished;
  TaskScope scope(process_.get_environment().loop);
  scope.spawn(
      store_result(repair_volume(process_.get_environment(), *device,
                                 [&](const FsckProgress& /*progress*/) { has_started = true; }),
                   result, finished));
  ASSERT_TRUE(cluster_.wait_until([&] { return has_started; }, 60s));

  EXPECT_EQ(get_error_code(node_.start()), kErrorCorrupt);
  // As if the node had read it unmarked.
  disk_.write_image(0, encode_superblock(superblock_, /*generation=*/99));
  const Result<> mount = node_.start();
  EXPECT_TRUE(result.has_value()) << "the node did not wait for the repair";
  EXPECT_OK(mount);
  EXPECT_TRUE(require_value(result.value()).after.is_clean());
}

TEST_F(RepairTest, UnfinishedRepairPreventsMounting) {
  Superblock marked = superblock_;
  marked.is_under_repair = true;
  disk_.write_image(0, encode_superblock(marked, /*generation=*/99));
  const Result<> mount = node_.start();
  ASSERT_FALSE(mount);
  EXPECT_THAT(mount.error().to_string(), HasSubstr("fsck --repair"));
  repair_and_mount();
}

TEST_F(RepairTest, ReportsProgressOfEveryPhase) {
  damage_record(other_);
  std::set<std::string_view> finished_phases;
  require_value(repair([&](const FsckProgress& progress) {
    if (progress.completed_count == progress.total_count) {
      finished_phases.insert(progress.phase);
    }
  }));
  EXPECT_THAT(finished_phases,
              testing::IsSupersetOf({"checking inodes", "scanning records",
                                     "connecting directories", "rebuilding bitmaps"}));
}

TEST_F(RepairTest, RemovesNameOfLostFileAndReportsItsPath) {
  damage_record(file_);
  EXPECT_THAT(repair_and_mount().actions, Contains(HasSubstr("/parent/child/file (inode")));
  EXPECT_THAT(require_value(node_.list_directory("/parent/child")), ElementsAre());
  EXPECT_THAT(require_value(node_.list_directory("/")), ElementsAre("other", "parent"));
}

TEST_F(RepairTest, ChangesNoFileThatItCannotReport) {
  damage_record(file_);
  const auto reject_action = [](std::string_view line) {
    return line.starts_with("repair:") ? make_error(ENOSPC, "the output is full") : Result<>();
  };
  EXPECT_EQ(get_error_code(repair({}, reject_action)), ENOSPC);
  EXPECT_EQ(get_error_code(node_.start()), kErrorCorrupt);
  EXPECT_THAT(repair_and_mount().actions, Contains(HasSubstr("/parent/child/file (inode")));
}

TEST_F(RepairTest, EscapesLineFeedInPath) {
  require_value(node_.start());
  require_value(node_.rename_file("/other", "/first\nsecond"));
  require_value(node_.stop());
  damage_record(other_);
  EXPECT_THAT(repair_and_mount().to_string(), HasSubstr("repair: /first\\x0asecond (inode"));
}

TEST_F(RepairTest, NamesFilesWhoseBlocksAreMarkedFree) {
  editor_.flip_allocation_bit(UnitKind::kBlock, editor_.read_inode(file_).root.extents[0].value);
  editor_.add_slot_entry(
      0, {SlotEntryKind::kFreeBlocks, editor_.read_inode(other_).root.extents[0].value, 1});
  EXPECT_THAT(repair_and_mount().actions,
              testing::UnorderedElementsAre(HasSubstr("/parent/child/file (inode"),
                                            HasSubstr("/other (inode"), HasSubstr("rebuilt")));
}

TEST_F(RepairTest, KeepsFileWhoseBucketAndBitmapHaveLostAWrite) {
  const uint64_t offset = superblock_.get_bitmap_offset(
      superblock_.get_group_of(UnitKind::kRecord, file_), UnitKind::kRecord, 0);
  Metadata bitmap = editor_.read_metadata(offset, superblock_.sector_size);
  flip_bit(bitmap.payload, file_ % superblock_.records_per_group);
  editor_.write_metadata(offset, superblock_.sector_size, bitmap);
  editor_.edit_entries(child_, [](std::vector<BucketEntry>& entries) { entries.clear(); });
  repair_and_mount();
  EXPECT_EQ(require_value(node_.read_file(fmt::format("/lost+found/#{}", file_))), "file");
}

TEST_F(RepairTest, TakesOnlyMissingNamesFromUnindexedBucket) {
  const auto copy_bucket = [&](RecordNumber directory, RecordNumber target) {
    const RecordNumber source = editor_.read_index(directory).root.extents[0].value;
    editor_.write_metadata(
        superblock_.get_record_offset(target), superblock_.sector_size,
        {MetadataType::kDirectoryBucket, 1, encode_bucket(editor_.read_bucket(source))});
    editor_.flip_allocation_bit(UnitKind::kRecord, target);
  };
  copy_bucket(kRootInode.number, superblock_.records_per_group - 1);
  copy_bucket(child_, superblock_.records_per_group - 2);
  require_value(node_.start());
  require_value(node_.rename_file("/other", "/parent/moved"));
  require_value(node_.stop());
  editor_.edit_entries(child_, [](std::vector<BucketEntry>& entries) { entries.clear(); });
  repair_and_mount();
  EXPECT_THAT(require_value(node_.list_directory("/")), ElementsAre("parent"));
  EXPECT_EQ(require_value(node_.read_file("/parent/child/file")), "file");
}

TEST_F(RepairTest, AcceptsBackupSuperblockOfInterruptedAclChange) {
  Superblock backup = superblock_;
  backup.is_enabling_acls = true;
  disk_.write_image(superblock_.get_backup_offset().value_or(0), encode_superblock(backup));
  EXPECT_THAT(repair_and_mount().actions, ElementsAre());
}

TEST_F(RepairTest, KeepsNamesIfDirectoryInodesAndIndexesAreLost) {
  damage_record(editor_.read_inode(child_).fields.index_record);
  damage_record(parent_);
  damage_record(kRootInode.number);
  repair_and_mount();
  EXPECT_EQ(require_value(node_.read_file("/parent/child/file")), "file");
  EXPECT_EQ(require_value(node_.get_attributes("/parent")).mode, S_IFDIR | 0700);
}

TEST_F(RepairTest, MovesDetachedSubtreeToLostAndFoundAsAWhole) {
  damage_bucket(kRootInode.number);
  repair_and_mount();
  EXPECT_EQ(require_value(node_.read_file(fmt::format("/lost+found/#{}/child/file", parent_))),
            "file");
  EXPECT_EQ(require_value(node_.read_file(fmt::format("/lost+found/#{}", other_))), "other");
  EXPECT_EQ(require_value(node_.get_attributes("/lost+found")).mode, S_IFDIR | 0700);
}

TEST_F(RepairTest, ReusesLostAndFoundOnlyIfItIsPrivate) {
  require_value(node_.start());
  require_value(node_.create_directory("/lost+found"));
  require_value(node_.stop());
  damage_bucket(child_);
  repair_and_mount();
  EXPECT_OK(node_.read_file(fmt::format("/lost+found.1/#{}", file_)));

  require_value(node_.rename_file("/lost+found.1", "/lost+found"));
  require_value(node_.stop());
  damage_bucket(parent_);
  repair_and_mount();
  EXPECT_EQ(require_value(node_.list_directory("/lost+found")).size(), 2);
}

TEST_F(RepairTest, BreaksDetachedDirectoryCycle) {
  const InodeId parent{parent_, editor_.read_inode(parent_).fields.generation};
  editor_.edit_entries(child_, [&](std::vector<BucketEntry>& entries) {
    entries.push_back({.name = "cycle", .inode = parent, .file_type = S_IFDIR});
  });
  editor_.edit_inode(parent_, [&](InodeRecord& inode) {
    inode.fields.parent = {child_, editor_.read_inode(child_).fields.generation};
  });
  damage_bucket(kRootInode.number);
  EXPECT_EQ(repair_and_mount().after.file_count, 2);
}

TEST_F(RepairTest, GivesEachOwnerOfSharedBlockItsOwnCopy) {
  share_block_of_file_with_other();
  EXPECT_THAT(repair_and_mount().actions, Contains(HasSubstr("copied 1 blocks")));
  require_value(node_.unlink_file("/other"));
  require_value(node_.write_file("/new", std::string(kMiB, 'n')));
  EXPECT_EQ(require_value(node_.read_file("/parent/child/file")), "file");
}

TEST_F(RepairTest, LeavesVolumeMountableIfCopiesDoNotFit) {
  require_value(node_.start());
  const InodeId filler = require_value(node_.create_file("/filler"));
  while (node_.append_data(filler, std::string(kMiB, 'f'))) {
  }
  require_value(node_.write_file("/parent/child/file", ""));
  require_value(node_.stop());
  editor_.edit_inode(other_, [&](InodeRecord& inode) {
    const InodeRecord source = editor_.read_inode(filler.number);
    inode.root = source.root;
    inode.fields.size = source.fields.size;
  });
  const RepairReport report = require_value(repair());
  EXPECT_FALSE(report.after.is_clean());
  EXPECT_THAT(report.actions, Contains(HasSubstr("not repaired: the volume has no free block")));
  require_value(node_.start());
  EXPECT_EQ(require_value(node_.read_data(require_value(node_.open_file("/filler")), 0, 4)),
            "ffff");

  // Neither an overwrite nor the removal of one owner changes the other.
  const std::string content = require_value(node_.read_file("/filler"));
  const InodeId other = require_value(node_.open_file("/other"));
  for (uint64_t offset = 0; offset < 4 * kMiB; offset += kMiB) {
    std::ignore = node_.write_data(other, offset, std::string(kMiB, 'o'));
  }
  EXPECT_TRUE(read_after_remount("/filler") == content);
  require_value(node_.write_file("/other", ""));
  require_value(node_.unlink_file("/other"));
  std::ignore = node_.write_file("/new", std::string(kMiB, 'n'));
  EXPECT_EQ(read_after_remount("/filler").find('n'), std::string::npos);
  require_value(node_.stop());
  EXPECT_THAT(require_value(cluster_.check_volume()).problems,
              testing::Not(Contains(HasSubstr("is free in the bitmap"))));

  require_value(node_.start());
  require_value(node_.unlink_file("/filler"));
  require_value(node_.stop());
  repair_and_mount();
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(node_.write_file("/new", std::string(kMiB, 'n')));
  }
}

TEST_F(RepairTest, LeavesTruncationThatDoesNotFitToTheNextMount) {
  require_value(node_.start());
  const InodeId filler = require_value(node_.create_file("/filler"));
  while (node_.append_data(filler, std::string(kMiB, 'f'))) {
  }
  require_value(node_.stop());
  // The rewrite of /filler needs a copy of nearly all its blocks. Its last leaf is past its end.
  editor_.edit_inode(filler.number, [](InodeRecord& inode) {
    inode.fields.size = inode.root.extents.back().key * kBlockSize;
    inode.fields.has_extents_past_end = true;
  });
  editor_.edit_inode(other_, [&](InodeRecord& inode) {
    inode.root = editor_.read_inode(filler.number).root;
    inode.root.extents.pop_back();
  });
  const RepairReport report = require_value(repair());
  EXPECT_THAT(report.actions, Contains(testing::ContainsRegex("^/filler .*not repaired")));
  EXPECT_THAT(report.after.problems, testing::Each(HasSubstr("belongs to both")));
}

TEST_F(RepairTest, RestoresSuperblockAndViewRecord) {
  erase_sector(0);
  EXPECT_THAT(repair_and_mount().actions, ElementsAre(HasSubstr("restored the superblock")));
  require_value(node_.stop());
  erase_sector(superblock_.get_view_offset(0));
  erase_sector(superblock_.get_view_offset(1));
  EXPECT_THAT(repair_and_mount().actions, ElementsAre(HasSubstr("replaced the view record")));
  EXPECT_EQ(require_value(node_.read_file("/other")), "other");
}

TEST_F(RepairTest, WritesNothingIfSuperblocksContradictOrVolumeWasReplaced) {
  Superblock wrong = superblock_;
  wrong.name_hash_key = {};
  disk_.write_image(0, encode_superblock(wrong, /*generation=*/99));
  uint64_t digest = disk_.compute_digest();
  EXPECT_EQ(get_error_code(repair()), kErrorCorrupt);
  EXPECT_EQ(disk_.compute_digest(), digest);

  disk_.write_image(0, Bytes(2 * kSuperblockSize, std::byte{1}));
  digest = disk_.compute_digest();
  EXPECT_EQ(get_error_code(repair()), EMEDIUMTYPE);
  EXPECT_EQ(disk_.compute_digest(), digest);
}

TEST_F(RepairTest, ReplaysLogWhoseHeaderIsLost) {
  require_value(node_.start());
  require_value(node_.write_file("/logged", "logged"));
  node_.kill();
  erase_sector(superblock_.get_log_offset(0));
  erase_sector(superblock_.get_slot_table_offset(0) - kBlockSize);  // The second header.
  EXPECT_EQ(get_error_code(node_.start()), kErrorCorrupt);
  repair_and_mount();
  EXPECT_EQ(require_value(node_.read_file("/logged")), "logged");
}

TEST_F(RepairTest, WriteToDamagedUnusedRecordSurvivesCrash) {
  for (RecordNumber number = other_ + 1; number < other_ + 32; ++number) {
    editor_.write_metadata(superblock_.get_record_offset(number), superblock_.sector_size,
                           {MetadataType::kFreeRecord, 1, {}});
    damage_record(number);
  }
  require_value(node_.start());
  require_value(node_.write_file("/new", "new"));
  node_.kill();
  require_value(node_.start());
  EXPECT_EQ(require_value(node_.read_file("/new")), "new");
}

}  // namespace
}  // namespace rollfs
