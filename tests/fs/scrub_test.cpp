// The list of damaged files, the scrub and its repairs.
#include "fs/scrub_fixture.h"
#include "sim_cluster/bad_sector_device.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(ScrubTest, FailedReadNamesTheFileOnEveryNodeUntilItIsOverwritten) {
  start_cluster();
  ASSERT_OK(get_node(0).create_directory("/shot"));
  const InodeId id = write_and_open("/shot/frame", "pixels");
  flip_bit(find_data_offset(id, 0));
  EXPECT_THAT(list_damaged_paths(2), IsEmpty());
  EXPECT_EQ(get_error_code(get_node(1).read_file("/shot/frame")), kErrorCorrupt);
  EXPECT_THAT(list_damaged_paths(1), ElementsAre("/shot/frame"));
  EXPECT_THAT(list_damaged_paths(2), ElementsAre("/shot/frame"));

  crash_and_restart_cluster();
  ASSERT_OK(get_node(0).rename_file("/shot/frame", "/moved"));
  EXPECT_THAT(list_damaged_paths(0), ElementsAre("/moved"));
  ASSERT_OK(get_node(0).write_file("/moved", "restored"));
  EXPECT_THAT(list_damaged_paths(0), IsEmpty());
  EXPECT_THAT(list_damaged_paths(2), IsEmpty());
}

TEST_F(ScrubTest, ListsNoFileThatIsOverwrittenBeforeItsReportIsStored) {
  start_cluster({.node_count = 2});
  const InodeId id = write_and_open("/file", "data");
  flip_bit(find_data_offset(id, 0));
  ASSERT_OK(get_node(1).get_attributes(id));
  PendingCall read(get_node(1), get_node(1).get_mount().read(id, 0, 4));
  cluster_->advance_clock(50us);  // The read has its guard, and waits for the disk.
  ASSERT_OK(get_node(1).truncate_file(id, 0));
  ASSERT_EQ(get_error_code(read.wait_for_result()), kErrorCorrupt);
  EXPECT_THAT(list_damaged_paths(1), IsEmpty());
}

TEST_F(ScrubTest, RepairsAnErasedRootInode) {
  start_cluster({.node_count = 2});
  create_directory_with_files("", 3);
  ASSERT_OK(cluster_->stop_all_nodes());
  get_disk().write_image(cluster_->get_superblock().get_record_offset(kRootInode.number),
                         Bytes(512));
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_EQ(get_error_code(get_node(0).list_directory("")), kErrorCorrupt);
  run_scrub(1, {.repairs = true});
  EXPECT_EQ(count_renamed_files(0, "", 3), 0);
  expect_only_leaks();
}

TEST_F(ScrubTest, FindsEachKindOfDamageAndDropsRemovedFiles) {
  start_cluster({.node_count = 2});
  write_and_open("/intact", generate_data(kMiB, 1));
  const InodeId data = write_and_open("/data", generate_data(9 * kMiB, 2));
  const InodeId leaf = write_and_open("/leaf", generate_data(kMiB, 3));
  const InodeId inode = write_and_open("/inode", "inode");
  const InodeId xattrs = write_and_open("/xattrs", "");
  ASSERT_OK(get_node(0).run_task(get_node(0).get_mount().change_xattr(xattrs, {"user.a", "b"})));
  const InodeId directory = create_directory_with_files("/directory", 1);
  remount_all_nodes();
  EXPECT_EQ(run_scrub(0).checked_size, (11 * kMiB) + (2 * kBlockSize));
  EXPECT_THAT(list_damaged_paths(0), IsEmpty());

  flip_bit(find_data_offset(data, (9 * kMiB) - 1));
  flip_bit(read_inode_record(leaf).root.extents.at(0).value * kBlockSize);
  flip_bit(read_inode_record(xattrs).fields.xattr_block * kBlockSize);
  damage_record(read_directory_index(directory).root.extents.at(0).value);
  damage_record(inode.number);
  run_scrub(0);
  EXPECT_THAT(list_damaged_paths(1),
              UnorderedElementsAre("/data", "/leaf", "/inode", "/xattrs", "/directory"));

  EXPECT_EQ(get_error_code(get_node(1).rename_file("/inode", "/intact")), kErrorCorrupt);
  EXPECT_OK(get_node(1).rename_file("/intact", "/inode"));
  EXPECT_TRUE(has_content(get_node(0).read_file("/inode"), generate_data(kMiB, 1)));
  for (const char* path : {"/data", "/leaf", "/xattrs"}) {
    EXPECT_OK(get_node(1).unlink_file(path));
  }
  EXPECT_THAT(list_damaged_paths(1), ElementsAre("/directory"));
  expects_clean_volume_ = false;
}

TEST_F(ScrubTest, FindsUnreadableSectorsOfDataAndInodes) {
  start_cluster({.node_count = 2});
  const InodeId inode = write_and_open("/inode", "inode");
  const InodeId data = write_and_open("/data", "data");
  remount_all_nodes();
  SectorFaults& faults = get_disk().get_sector_faults();
  faults.add_unreadable_sector(find_data_offset(data, 0));
  faults.add_unreadable_sector(cluster_->get_superblock().get_record_offset(inode.number));
  run_scrub(1);
  EXPECT_THAT(list_damaged_paths(1), UnorderedElementsAre("/inode", "/data"));
  EXPECT_FALSE(stop_and_check_volume().is_clean());
}

TEST_F(ScrubTest, ListsButDoesNotRepairWhatFailsWithAnotherError) {
  std::set<uint64_t> bad_offsets;
  start_cluster({.node_count = 2});
  const InodeId inode = create_directory_with_files("/inode", 1);
  const InodeId bucket = create_directory_with_files("/bucket", 1);
  const InodeId data = write_and_open("/data", "data");
  NodeOptions& options = get_node(1).get_options();
  options.open_disk = [&bad_offsets, open_disk = options.open_disk] {
    return add_bad_sectors(open_disk(), bad_offsets);
  };
  remount_all_nodes();
  const Superblock& superblock = cluster_->get_superblock();
  bad_offsets = {
      find_data_offset(data, 0), superblock.get_record_offset(inode.number),
      superblock.get_record_offset(read_directory_index(bucket).root.extents.at(0).value)};
  EXPECT_EQ(run_scrub(1, {.repairs = true}).repair_count, 0);
  // The entry without a path is that of the group, whose records the scrub could not all read.
  EXPECT_THAT(list_damaged_paths(1), UnorderedElementsAre("/inode", "/bucket", "/data", ""));
  bad_offsets.clear();
  run_scrub(1);
  EXPECT_THAT(list_damaged_paths(1), IsEmpty());
  EXPECT_EQ(count_renamed_files(0, "/bucket", 1), 0);
  ASSERT_OK(cluster_->stop_all_nodes());
}

TEST_F(ScrubTest, RestoresAnInodeFromItsLockValue) {
  start_cluster();
  const InodeId id = write_and_open("/file", "data");
  cluster_->advance_clock(3s);
  damage_record(id.number);
  run_scrub(2);
  EXPECT_THAT(list_damaged_paths(2), IsEmpty());
  remount_all_nodes();
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), "data"));
}

TEST_F(ScrubTest, KeepsItsRateAndStopsFromAnyNode) {
  start_cluster();
  write_and_open("/file", generate_data(20 * kMiB, 1));
  ASSERT_OK(start_scrub(1, {.rate = kMiB}));
  EXPECT_EQ(get_error_code(start_scrub(2)), EBUSY);
  cluster_->advance_clock(12s);
  EXPECT_THAT(read_state(0).checked_size,
              testing::AllOf(testing::Gt(7 * kMiB), testing::Lt(12 * kMiB)));
  ASSERT_OK(get_node(2).run_task(get_filesystem(2).get_scrubber().stop_scrub()));
  cluster_->advance_clock(2s);
  const uint64_t read_size = get_disk().get_statistics().read_bytes;
  cluster_->advance_clock(5s);
  EXPECT_LT(get_disk().get_statistics().read_bytes - read_size, kMiB);
  EXPECT_EQ(read_state(0).phase, ScrubPhase::kStopped);
  EXPECT_EQ(run_scrub(1).checked_size, 20 * kMiB);
}

TEST_F(ScrubTest, RemovesDamagedAttributesOnlyWithRepair) {
  start_cluster({.node_count = 2, .has_acls = true});
  const InodeId id = write_and_open("/file", "data");
  ASSERT_OK(get_node(0).run_task(get_node(0).get_mount().change_xattr(id, {"user.a", "b"})));
  remount_all_nodes();
  flip_bit(read_inode_record(id).fields.xattr_block * kBlockSize);
  EXPECT_EQ(get_error_code(get_node(1).write_file("/file", "new")), kErrorCorrupt);
  EXPECT_THAT(list_damaged_paths(1), ElementsAre("/file"));
  EXPECT_EQ(run_scrub(0).repair_count, 0);
  EXPECT_EQ(run_scrub(0, {.repairs = true}).repair_count, 1);
  EXPECT_THAT(list_damaged_paths(0), IsEmpty());
  EXPECT_EQ(require_value(get_node(1).get_attributes("/file")).mode, S_IFREG | 0600);
  EXPECT_OK(get_node(1).write_file("/file", "new"));
}

class SeededScrubTest : public ScrubTest, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t generate_below(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededScrubTest, testing::Range<uint64_t>(0, 12));

TEST_P(SeededScrubTest, ResumesWhereItsNodeHasEnded) {
  start_cluster({.seed = GetParam()});
  for (int index = 0; index < 20; ++index) {
    write_and_open(fmt::format("/{}", index), generate_data(kMiB, index));
  }
  flip_bit(find_data_offset(write_and_open("/last", "last"), 0));
  const size_t runner = GetParam() / 4;
  const size_t observer = (runner + 1) % 3;
  ASSERT_OK(start_scrub(runner, {.rate = 2 * kMiB}));
  cluster_->advance_clock(8s + (generate_below(1000) * 1ms));
  const uint64_t checked_size = read_state(observer).checked_size;
  ASSERT_THAT(checked_size, testing::AllOf(testing::Gt(8 * kMiB), testing::Lt(20 * kMiB)));
  if (GetParam() % 4 == 0) {
    kill_node(runner);
  } else if (GetParam() % 4 == 1) {
    crash_and_restart_cluster();
  } else {
    ASSERT_OK(GetParam() % 4 == 2 ? get_node(runner).stop() : get_node(runner).upgrade());
  }
  EXPECT_TRUE(
      cluster_->wait_until([&] { return read_state(observer).checked_size != checked_size; }, 30s));
  EXPECT_GT(read_state(observer).checked_size, checked_size);
  const ScrubState state = wait_for_scrub(observer);
  EXPECT_EQ(state.checked_size, (20 * kMiB) + kBlockSize);
  EXPECT_EQ(state.checked_inode_count, 22);
  EXPECT_THAT(list_damaged_paths(observer), ElementsAre("/last"));
}

// A paused scrub continues with pointers to blocks and records that have new owners.
TEST_P(SeededScrubTest, ReportsNothingForFilesThatChangeMeanwhile) {
  start_cluster({.seed = GetParam(), .disk = {.size = 64 * kMiB}});
  create_directory_with_files("/directory", 30);
  share_directory("/directory");
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK(
        get_node(0).write_file(fmt::format("/directory/{}", index), generate_data(500'000, index)));
  }
  for (int round = 0; round < 10; ++round) {
    ASSERT_OK(start_scrub(2, {.repairs = true, .rate = kMiB}));
    ASSERT_TRUE(cluster_->wait_until([&] { return read_state(2).checked_size > 0; }, 60s));
    get_disk().set_latency(100ms, 50ms);  // The workers now wait for the disk instead of the rate.
    cluster_->advance_clock(500ms);
    get_disk().set_latency(200us, 200us);
    get_disk().pause_commands(500ms, get_node(2).get_host());
    for (int step = 0; step < 30; ++step) {
      SimulatedNode& node = get_node(generate_below(2));
      const std::string path = fmt::format("/directory/{}", generate_below(8));
      if (generate_below(3) == 0) {
        std::ignore = node.unlink_file(path);
      } else {
        ASSERT_OK(node.write_file(path, generate_data(400'000 + generate_below(200'000), step)));
      }
      ASSERT_OK(node.run_task(node.get_daemon().flush_data()));
    }
    EXPECT_EQ(wait_for_scrub(2).repair_count, 0);
  }
  EXPECT_EQ(probes_.get_count("fs.damage_recorded"), 0);
  EXPECT_GT(probes_.get_count("fs.check_repeated_under_lock"), 0);
}

TEST_P(SeededScrubTest, RepairsEachStructureOfADirectory) {
  constexpr size_t kFileCount = 450;
  start_cluster({.seed = GetParam()});
  const std::string path = GetParam() < 6 ? "" : "/directory";
  const InodeId id = create_directory_with_files(path, kFileCount);
  share_directory(path);
  const DirectoryIndexRecord index = read_directory_index(id);
  ASSERT_EQ(index.root.level, 1);
  const RecordNumber bucket = read_leaf_extents(index.root, TreeKind::kDirectory).at(3).value;
  const RecordNumber index_record = read_inode_record(id).fields.index_record;
  const BlockNumber bucket_block =
      require_value(decode_bucket(read_record(bucket), cluster_->get_superblock())).block;
  ASSERT_OK(cluster_->stop_all_nodes());
  const auto get_offset =
      std::bind_front(&Superblock::get_record_offset, cluster_->get_superblock());
  const size_t structure = GetParam() % 6;
  flip_bit(std::array{get_offset(id.number), get_offset(index_record),
                      get_offset(index.fields.times_record),
                      index.root.extents.at(0).value * kBlockSize, get_offset(bucket),
                      bucket_block * kBlockSize}
               .at(structure) +
           generate_below(64));
  ASSERT_OK(cluster_->start_all_nodes());
  std::ignore = get_node(0).list_directory(path);

  run_scrub(1);
  EXPECT_THAT(list_damaged_paths(2), ElementsAre(path.empty() ? "/" : path));
  run_scrub(1, {.repairs = true});
  EXPECT_THAT(list_damaged_paths(2), IsEmpty());
  const size_t renamed_count = count_renamed_files(0, path, kFileCount);
  EXPECT_EQ(renamed_count > 0, structure >= 4);
  EXPECT_LT(renamed_count, 20);
  share_directory(path);
  for (size_t number = 0; number < 300; ++number) {
    ASSERT_OK(get_node(number % 3).write_file(fmt::format("{}/new{:0200}", path, number), ""));
  }
  expect_only_leaks();
}

TEST_P(SeededScrubTest, RepairThatACrashInterruptsLosesNoFile) {
  start_cluster({.seed = GetParam()});
  const InodeId id = create_directory_with_files("/directory", 15);
  remount_all_nodes();
  damage_record(read_directory_index(id).root.extents.at(0).value);
  get_disk().set_latency(20ms, 1ms);  // The new names span several commits.
  ASSERT_OK(start_scrub(1, {.repairs = true}));
  ASSERT_TRUE(
      cluster_->wait_until([&] { return probes_.get_count("fs.directory_rebuilt") > 0; }, 60s));
  cluster_->advance_clock(GetParam() * 25ms);
  kill_node(1);
  wait_for_scrub(0);
  EXPECT_EQ(count_renamed_files(2, "/directory", 15), 15);
  expect_only_leaks();
}

TEST_F(ScrubTest, RepairTakesADamagedBucketFromTheCache) {
  start_cluster();
  const InodeId id = create_directory_with_files("/directory", 5);
  damage_record(read_directory_index(id).root.extents.at(0).value);
  EXPECT_EQ(run_scrub(0, {.repairs = true}).repair_count, 1);
  EXPECT_EQ(count_renamed_files(1, "/directory", 5), 0);
  expect_only_leaks();
}

TEST_F(ScrubTest, RepairKeepsSubdirectoriesAndNeverUndercountsLinks) {
  start_cluster();
  const InodeId id = create_directory_with_files("/directory", 0);
  const InodeId subdirectory = create_directory_with_files("/directory/subdirectory", 2);
  const InodeId file = write_and_open("/kept", "data");
  ASSERT_OK(get_node(0).link_file("/kept", "/directory/removed"));
  ASSERT_OK(get_node(0).unlink_file("/directory/removed"));
  remount_all_nodes();
  damage_record(read_directory_index(id).root.extents.at(0).value);
  run_scrub(0, {.repairs = true});
  EXPECT_EQ(count_renamed_files(1, fmt::format("/directory/#{}", subdirectory.number), 2), 0);
  EXPECT_THAT(require_value(get_node(1).list_directory("/directory")),
              ElementsAre(fmt::format("#{}", subdirectory.number)));
  EXPECT_EQ(require_value(get_node(1).get_attributes("/kept")).id, file);
  EXPECT_EQ(require_value(get_node(1).get_attributes("/kept")).link_count, 1);
  EXPECT_TRUE(has_content(get_node(2).read_file("/kept"), "data"));
  expect_only_leaks();
}

}  // namespace
}  // namespace rollfs
