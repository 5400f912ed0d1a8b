// The conversion of a mounted volume to disk format 2.
#include "format/group.h"
#include "fs/damage/scrubber.h"
#include "fs/damage_fixture.h"
#include "fsck/repair.h"
#include "node/incarnation.h"

namespace rollfs {
namespace {

class FormatConversionTest : public DamagedVolumeTest,
                             public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 3;

  struct File {
    InodeId id;
    std::string data;
  };

  // Each node creates a share of the directories, so that they are in several groups.
  void create_volume(size_t directory_count, size_t files_per_directory, uint64_t size = kGiB) {
    start_cluster(
        {.seed = GetParam(),
         .disk = {.size = size, .sector_size = GetParam() % 3 == 0 && size == kGiB ? 4096U : 512U},
         .format = 1});
    files_.clear();
    for (size_t index = 0; index < directory_count; ++index) {
      add_directory(get_node(index % kNodeCount), fmt::format("/{}", index), files_per_directory);
    }
  }

  void add_directory(SimulatedNode& node, const std::string& directory, size_t file_count) {
    require_value(node.create_directory(directory));
    for (size_t index = 0; index < file_count; ++index) {
      const std::string path = fmt::format("{}/{}", directory, index);
      require_value(node.write_file(path, path));
      files_[path] = {require_value(node.get_attributes(path)).id, path};
    }
  }

  Result<> enable_format_2(size_t index) {
    return get_node(index).run_task(get_node(index).get_daemon().enable_format_2());
  }

  size_t find_coordinator() {
    size_t index = 0;
    while (!get_node(index).get_status().is_coordinator) {
      ++index;
    }
    return index;
  }

  Superblock read_superblock() {
    return require_value(decode_superblock(get_disk().read_image(0, kSuperblockSize)));
  }

  Metadata read_home(uint64_t offset) {
    const Superblock& layout = cluster_->get_superblock();
    return require_value(decode_metadata(get_disk().read_image(offset, layout.sector_size),
                                         layout.volume_id, offset));
  }

  InodeFields read_home_inode(InodeId id) {
    const Superblock& layout = cluster_->get_superblock();
    return require_value(decode_inode(read_home(layout.get_record_offset(id.number)), layout))
        .fields;
  }

  bool run_until(const std::function<bool()>& condition) {
    return cluster_->get_simulator().run_until(condition, 120s);
  }

  bool is_converted() {
    const Superblock superblock = read_superblock();
    return superblock.has_format_2 && !superblock.is_converting;
  }

  // `reader` is the index of a running node.
  void expect_complete_conversion(size_t reader = 0) {
    ASSERT_TRUE(cluster_->wait_until([&] { return is_converted(); }, 120s));
    cluster_->advance_clock(3s);
    ASSERT_OK(cluster_->wait_until_stable());
    SimulatedNode& node = get_node(reader);
    EXPECT_EQ(node.get_status().disk_format, 2);
    EXPECT_EQ(node.get_status().conversion_percent, std::nullopt);
    EXPECT_TRUE(read_home_inode(kRootInode).has_format_2);
    const Superblock& layout = cluster_->get_superblock();
    for (const auto& [path, file] : files_) {
      SCOPED_TRACE(path);
      const InodeId parent = require_value(node.get_attributes(path.substr(0, path.rfind('/')))).id;
      ASSERT_TRUE(read_home_inode(parent).has_format_2);
      ASSERT_EQ(read_home_inode(file.id).last_parent, parent.number);
      ASSERT_TRUE(has_content(node.read_file(path), file.data));
      const GroupIndex group = layout.get_group_of(UnitKind::kRecord, file.id.number);
      ASSERT_OK(decode_group_header(read_home(get_header_copy_offset(layout, group)), layout));
    }
  }

  uint64_t generate_below(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }

  std::map<std::string, File> files_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FormatConversionTest, testing::Range<uint64_t>(1, 4));

TEST_P(FormatConversionTest, KeepsDataTimesAndAFullRootOnAFullVolume) {
  create_volume(2, 3, 64 * kMiB);
  File& sparse = files_.at("/0/0");
  ASSERT_OK(get_node(1).open_file("/0/0"));
  for (size_t index = 1; index < get_inode_root_capacity(cluster_->get_superblock()); ++index) {
    sparse.data.resize(2 * index * kBlockSize);
    ASSERT_OK(get_node(1).write_data(sparse.id, sparse.data.size(), "x"));
    sparse.data += "x";
  }
  const InodeId filler = require_value(get_node(0).create_file("/filler"));
  for (size_t size = kMiB; size >= kBlockSize;) {
    size /= get_node(0).append_data(filler, std::string(size, 'f')) ? 1 : 4;
  }
  InodeRecord expected = read_inode_record(sparse.id);
  ASSERT_EQ(expected.root.extents.size(), 18);
  const FreeSpace free_space = get_free_space(0);

  ASSERT_OK(enable_format_2(1));
  expect_complete_conversion();
  expected.fields.has_format_2 = expected.fields.is_converted = true;
  expected.fields.last_parent = require_value(get_node(0).get_attributes("/0")).id.number;
  EXPECT_EQ(read_inode_record(sparse.id), expected);
  EXPECT_EQ(get_free_space(0).block_count, free_space.block_count);
  EXPECT_TRUE(get_node(0).get_status().has_unverified_data);
}

TEST_P(FormatConversionTest, ResumesWithTheFeatureInOnlyTheBackupSuperblock) {
  create_volume(1, 1);
  Superblock backup = read_superblock();
  backup.has_format_2 = backup.is_converting = true;
  get_disk().write_image(backup.get_backup_offset().value_or(0), encode_superblock(backup));
  ASSERT_OK(enable_format_2(0));
  expect_complete_conversion();
}

TEST_P(FormatConversionTest, WaitsForAMemberThatHasMissedTheFeature) {
  create_volume(3, 2);
  const size_t coordinator = find_coordinator();
  const size_t index = (coordinator + 1) % kNodeCount;
  SimulatedNode& late_node = get_node(index);
  add_directory(late_node, "/late", 2);
  cluster_->set_links_blocked({coordinator}, {index}, true);
  PendingCall enabling(get_node(coordinator), get_node(coordinator).get_daemon().enable_format_2());
  cluster_->advance_clock(1500ms);
  ASSERT_EQ(late_node.get_status().disk_format, 1);
  EXPECT_EQ(get_node(coordinator).get_status().conversion_percent, 0);
  EXPECT_EQ(probes_.get_count("fs.inode_converted"), 0);
  EXPECT_FALSE(enabling.is_finished());
  cluster_->set_links_blocked({coordinator}, {index}, false);
  add_directory(late_node, "/late/new", 2);
  EXPECT_OK(enabling.wait_for_result());
  expect_complete_conversion();
}

TEST_P(FormatConversionTest, FindsTheDirectoriesInTheLogOfAFailedMember) {
  create_volume(3, 2);
  const size_t coordinator = find_coordinator();
  SimulatedNode& victim = get_node((coordinator + 1) % kNodeCount);
  add_directory(victim, "/0/logged", 2);
  victim.kill();
  ASSERT_OK(enable_format_2(coordinator));
  expect_complete_conversion(coordinator);
}

TEST_P(FormatConversionTest, ConvertsFilesThatMoveIntoConvertedDirectories) {
  constexpr size_t kDirectoryCount = 30;
  create_volume(kDirectoryCount, 10);
  ASSERT_OK(enable_format_2(2));
  ASSERT_TRUE(run_until([&] { return probes_.get_count("fs.inode_converted") > 30; }));
  size_t move_count = 0;
  for (; !is_converted(); ++move_count) {
    auto entry = files_.extract(
        std::next(files_.begin(), static_cast<ptrdiff_t>(generate_below(files_.size()))));
    const std::string target =
        fmt::format("/{}/moved-{}", generate_below(kDirectoryCount), move_count);
    ASSERT_OK(get_node(move_count % kNodeCount).rename_file(entry.key(), target));
    files_[target] = entry.mapped();
  }
  EXPECT_GT(move_count, 3);
  expect_complete_conversion();
}

TEST_P(FormatConversionTest, ConvertsEachFileOfALargeSharedDirectoryOnce) {
  create_volume(1, 1200);
  share_directory("/0");
  ASSERT_OK(enable_format_2(0));
  expect_complete_conversion();
  EXPECT_EQ(probes_.get_count("fs.inode_converted"), files_.size() + 2);
}

TEST_P(FormatConversionTest, ReportsProgressAndResumesAfterEachKindOfInterruption) {
  create_volume(600, 1);
  get_disk().set_latency(10ms, 1ms);
  ASSERT_OK(enable_format_2(1));
  const std::vector<std::function<void(SimulatedNode&)>> interruptions = {
      [&](SimulatedNode& node) { require_value(node.upgrade()); },
      [&](SimulatedNode& node) { require_value(node.stop()); },
      [&](SimulatedNode& node) { node.kill(); },
      [&](SimulatedNode&) { crash_and_restart_cluster(); }};
  uint32_t percent = 0;
  for (const auto& interrupt_conversion : interruptions) {
    SimulatedNode& observer = get_node((find_coordinator() + 1) % kNodeCount);
    ASSERT_TRUE(cluster_->wait_until(
        [&] { return observer.get_status().conversion_percent > percent; }, 60s));
    percent = observer.get_status().conversion_percent.value_or(0);
    interrupt_conversion(get_node(find_coordinator()));
    ASSERT_OK(cluster_->start_all_nodes());
    ASSERT_OK(cluster_->wait_until_stable());
  }
  get_disk().set_latency(200us, 200us);
  expect_complete_conversion();
  EXPECT_LT(probes_.get_count("fs.directory_converted"), 2 * files_.size());
}

// The seed selects every third write.
TEST_P(FormatConversionTest, SurvivesAPowerLossAfterAnyWrite) {
  for (uint64_t write_count = GetParam();; write_count += 3) {
    SCOPED_TRACE(write_count);
    create_volume(3, 2);
    const uint64_t final_count = get_disk().get_statistics().write_count + write_count;
    {
      const PendingCall enabling(get_node(1), get_node(1).get_daemon().enable_format_2());
      ASSERT_TRUE(
          run_until([&] { return get_disk().get_statistics().write_count >= final_count; }));
    }
    const bool is_last = is_converted();
    crash_and_restart_cluster();
    if (!read_superblock().has_format_2) {
      ASSERT_OK(enable_format_2(0));
    }
    ASSERT_NO_FATAL_FAILURE(expect_complete_conversion());
    ASSERT_OK(cluster_->run_fsck());
    if (is_last) {
      break;
    }
  }
}

TEST_P(FormatConversionTest, ContinuesIfItsNodeFailsBeforeItTellsTheOthers) {
  create_volume(3, 2);
  const size_t coordinator = find_coordinator();
  SimulatedNode& victim = get_node((coordinator + 1) % kNodeCount);
  {
    const PendingCall enabling(victim, victim.get_daemon().enable_format_2());
    ASSERT_TRUE(run_until([&] { return read_superblock().has_format_2; }));
  }
  victim.kill();
  expect_complete_conversion(coordinator);
}

TEST_P(FormatConversionTest, RestartsAfterItsCursorIsDamagedOrErasedByARepair) {
  create_volume(150, 1);
  get_disk().set_latency(10ms, 1ms);
  ASSERT_OK(enable_format_2(0));
  ASSERT_TRUE(
      cluster_->wait_until([&] { return get_node(0).get_status().conversion_percent > 0; }, 60s));
  const size_t coordinator = find_coordinator();
  ASSERT_OK(get_node(coordinator).stop());
  ASSERT_OK(cluster_->run_fsck());
  ASSERT_FALSE(is_converted());
  get_disk().set_latency(200us, 200us);
  damage_record(kSystemRecord);
  const bool repairs = GetParam() % 2 == 0;
  if (repairs) {
    SimulatedProcess& tool = cluster_->get_tool_process();
    const auto device = get_disk().open_device(tool);
    ASSERT_OK(cluster_->get_simulator().run_task(
        tool, repair_volume(tool.get_environment(), *device, {}, {})));
  }
  ASSERT_OK(cluster_->start_all_nodes());
  expect_complete_conversion();
  EXPECT_EQ(stop_and_check_volume().leaked_block_count, repairs ? 0 : 1);
}

TEST_P(FormatConversionTest, NoNodeReportsUnverifiedDataAfterAScrubHasAddedChecksums) {
  create_volume(3, 2);
  ASSERT_OK(enable_format_2(0));
  expect_complete_conversion();
  Scrubber& scrubber = get_node(1).get_daemon().find_incarnation()->get_filesystem().get_scrubber();
  ASSERT_OK(get_node(1).run_task(scrubber.start_scrub({.adds_checksums = true})));
  for (size_t index = 0; index < kNodeCount; ++index) {
    EXPECT_TRUE(cluster_->wait_until(
        [&] { return !get_node(index).get_status().has_unverified_data; }, 60s));
  }
}

TEST_P(FormatConversionTest, SkipsDamagedInodesAndDirectories) {
  create_volume(3, 2);
  const InodeId directory = require_value(get_node(0).get_attributes("/1")).id;
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_record(files_.at("/0/0").id.number);
  damage_record(read_home_inode(directory).index_record);
  for (const char* path : {"/0/0", "/1/0", "/1/1"}) {
    files_.erase(path);
  }
  ASSERT_OK(cluster_->start_all_nodes());
  ASSERT_OK(enable_format_2(0));
  expect_complete_conversion();
  EXPECT_FALSE(stop_and_check_volume().is_clean());
}

TEST_P(FormatConversionTest, SetsTheParentOfTheFilesAfterADamagedBucket) {
  constexpr size_t kFileCount = 600;
  create_volume(1, kFileCount);
  const InodeId directory = require_value(get_node(0).get_attributes("/0")).id;
  ASSERT_OK(cluster_->stop_all_nodes());
  const std::vector<Extent> buckets = read_directory_index(directory).root.extents;
  ASSERT_GT(buckets.size(), 2);
  damage_record(buckets.front().value);
  ASSERT_OK(cluster_->start_all_nodes());
  std::erase_if(files_, [&](const auto& item) { return !get_node(0).get_attributes(item.first); });
  ASSERT_GT(files_.size(), kFileCount / 2);
  ASSERT_OK(enable_format_2(0));
  expect_complete_conversion();
  EXPECT_FALSE(stop_and_check_volume().is_clean());
  for (const auto& [path, file] : files_) {
    ASSERT_EQ(read_home_inode(file.id).last_parent, directory.number) << path;
  }
}

}  // namespace
}  // namespace rollfs
