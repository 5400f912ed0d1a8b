// Reading below `.snapshots`.
#include "fs/snapshot/snapshot_id.h"
#include "fs/snapshot/snapshot_service.h"
#include "fs/snapshot_tree_fixture.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

using testing::ElementsAre;

class SnapshotReadTest : public SnapshotTreeFixture {
 protected:
  void SetUp() override { start_cluster(); }

  // Returns the file "/file" of the snapshot "old", which node 1 has open. Only that has its data.
  InodeId open_removed_file(const std::string& data) {
    require_value(get_node(0).write_file("/file", data));
    create_snapshot("old");
    require_value(get_node(0).unlink_file("/file"));
    return require_value(get_node(1).open_file("/.snapshots/old/file"));
  }

  // Gives the name, the records and the blocks of that snapshot to other files.
  void replace_snapshot(size_t destroying_index = 0) {
    destroy_snapshot("old", destroying_index);
    wait_for_cleanup();
    cluster_->advance_clock(3s);
    require_value(get_node(0).write_file("/file", generate_data(4 * kMiB, 99)));
    create_snapshot("old");
  }

  Duration measure_walk(size_t node_index, const std::string& path) {
    const TimePoint start_time = get_node(node_index).get_loop().get_time();
    require_value(read_tree(node_index, path));
    return get_node(node_index).get_loop().get_time() - start_time;
  }
};

class SnapshotReadRaceTest : public SnapshotReadTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override { start_cluster({.seed = GetParam()}); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotReadRaceTest, testing::Range<uint64_t>(1, 5));

TEST_F(SnapshotReadTest, ListIsUnlistedAndNamesEachSnapshot) {
  EXPECT_THAT(require_value(get_node(1).list_directory("/.snapshots")), ElementsAre());
  ASSERT_OK(get_node(0).write_file("/file", "data"));
  create_snapshot("first");
  create_snapshot("second");
  EXPECT_THAT(require_value(get_node(1).list_directory("/")), ElementsAre("file"));
  EXPECT_THAT(require_value(get_node(1).list_directory("/.snapshots")),
              ElementsAre("first", "second"));
  EXPECT_EQ(get_error_code(get_node(1).open_file("/.snapshots/third")), ENOENT);
  EXPECT_EQ(get_error_code(get_node(1).open_file("/.snapshots/first/.snapshots")), ENOENT);
  std::set<RecordNumber> numbers;
  for (const char* path : {"/file", "/.snapshots/first/file", "/.snapshots/second/file"}) {
    numbers.insert(require_value(get_node(1).get_attributes(path)).id.number);
  }
  EXPECT_EQ(numbers.size(), 3);
}

TEST_F(SnapshotReadTest, EveryChangeFailsWithErofs) {
  SimulatedNode& node = get_node(1);
  ASSERT_OK(node.create_directory("/empty"));
  ASSERT_OK(node.write_file("/file", "data"));
  record_snapshot("old");
  const InodeId id = require_value(node.open_file("/.snapshots/old/file"));
  const InodeId root = require_value(node.open_file("/.snapshots/old"));
  SimulatedMount& mount = node.get_mount();
  EXPECT_THAT(
      (std::vector{
          get_error_code(node.write_data(id, 0, "x")),
          get_error_code(node.truncate_file(id, 0)),
          get_error_code(node.run_task(mount.set_attributes(root, {.permissions = 0}))),
          get_error_code(node.run_task(mount.change_xattr(id, {"user.tag", "x"}))),
          get_error_code(node.run_task(mount.change_range(id, {0, 1, false, true}))),
          get_error_code(node.run_task(mount.create_temporary_file(root, {.mode = S_IFREG}))),
          get_error_code(node.create_file("/.snapshots/old/new")),
          get_error_code(node.create_directory("/.snapshots/new")),
          get_error_code(node.unlink_file("/.snapshots/old/file")),
          get_error_code(node.remove_directory("/.snapshots/old/empty")),
          get_error_code(node.remove_directory("/.snapshots/old")),
          get_error_code(node.remove_directory("/.snapshots")),
          get_error_code(node.link_file("/.snapshots/old/file", "/link")),
          get_error_code(node.link_file("/file", "/.snapshots/old/link")),
          get_error_code(node.rename_file("/.snapshots/old/file", "/moved")),
          get_error_code(node.rename_file("/file", "/.snapshots/old/moved")),
          get_error_code(node.rename_file("/.snapshots", "/moved")),
          get_error_code(node.rename_file("/empty", "/.snapshots")),
      }),
      testing::Each(EROFS));
  EXPECT_EQ(get_error_code(node.create_directory("/.snapshots")), EEXIST);
  EXPECT_OK(node.synchronize_file(id));
  expect_intact_snapshots(2);
}

TEST_F(SnapshotReadTest, FileHandleNamesItsSnapshot) {
  const InodeId id = open_removed_file("data");
  const InodeId root = require_value(get_node(1).open_file("/.snapshots/old"));
  SimulatedNode& node = get_node(2);
  ClusterFilesystem& filesystem = get_filesystem(2);
  EXPECT_EQ(require_value(node.run_task(filesystem.identify_inode(id.number))), id);
  EXPECT_EQ(require_value(node.run_task(filesystem.lookup_inode(id))).attributes.size, 4);
  EXPECT_EQ(require_value(node.run_task(filesystem.get_parent(root))), kSnapshotListInode);
  EXPECT_EQ(require_value(node.run_task(filesystem.get_parent(kSnapshotListInode))), kRootInode);
  const InodeId later = require_value(node.create_file("/later"));
  for (const RecordNumber record : {later.number, RecordNumber{2}, RecordNumber{1} << 37U}) {
    const RecordNumber number = make_snapshot_number(get_snapshot_epoch(id.number), record);
    EXPECT_EQ(get_error_code(node.run_task(filesystem.identify_inode(number))), ESTALE) << record;
  }
  replace_snapshot();
  EXPECT_EQ(get_error_code(node.run_task(filesystem.identify_inode(id.number))), ESTALE);
}

TEST_F(SnapshotReadTest, ReadsWhileAPausedWriterHasTheLocks) {
  create_files("/directory", 50, "old");
  record_snapshot("old");
  ASSERT_OK(get_node(1).list_directory("/.snapshots"));
  for (size_t index = 0; index < 51; ++index) {
    ASSERT_OK(get_node(2).write_file(fmt::format("/directory/{}", index), "new"));
  }
  ASSERT_OK(get_node(1).list_directory("/.snapshots"));
  get_node(2).set_paused(true);
  const uint64_t lock_count = get_node(1).get_status().locks.cached_lock_count;
  EXPECT_LT(measure_walk(1, "/.snapshots/old"), 500ms);
  expect_intact_snapshots(1);
  EXPECT_EQ(get_node(1).get_status().locks.cached_lock_count, lock_count);
  get_node(2).set_paused(false);
}

TEST_F(SnapshotReadTest, SharedDirectoryHasThePublishedTime) {
  ASSERT_OK(get_node(0).create_directory("/shared"));
  share_directory("/shared");
  ASSERT_OK(get_node(1).write_file("/shared/old", "old"));
  record_snapshot("old");
  ASSERT_OK(get_node(2).write_file("/shared/new", "new"));
  expect_intact_snapshots(0);
}

TEST_F(SnapshotReadTest, KernelMayCacheEntriesExceptThoseOfTheList) {
  const InodeId id = open_removed_file("data");
  const InodeId root = require_value(get_node(1).open_file("/.snapshots/old"));
  ClusterFilesystem& filesystem = get_filesystem(1);
  EXPECT_TRUE(filesystem.get_entries_stable_time(root));
  EXPECT_FALSE(filesystem.get_entries_stable_time(kSnapshotListInode));
  EXPECT_EQ(filesystem.try_reference_file(id.number),
            require_value(get_node(1).get_attributes(id)));
  destroy_snapshot("old");
  EXPECT_FALSE(filesystem.try_reference_file(id.number));
}

TEST_F(SnapshotReadTest, ListingWithAttributesWaitsOnlyForTheDisk) {
  create_files("/directory", 100);
  create_snapshot("old");
  SimulatedNode& node = get_node(1);
  const std::string path = "/.snapshots/old/directory";
  const InodeId directory = require_value(node.open_file(path));
  const std::vector<DirectoryEntry> entries =
      require_value(node.run_task(node.get_mount().read_directory(directory, 0, 200)));
  for (const DirectoryEntry& entry : std::span(entries).subspan(2, 4)) {
    ASSERT_OK(node.run_task(node.get_mount().lookup(directory, entry.name)));
  }
  const TimePoint start_time = node.get_loop().get_time();
  EXPECT_TRUE(
      require_value(node.run_task(then(get_filesystem(1).load_listed_files(directory, INT64_MAX),
                                       [](bool has_files) { return Result<bool>(has_files); }))));
  EXPECT_LT(node.get_loop().get_time() - start_time, 10ms);
  EXPECT_TRUE(get_filesystem(1).try_reference_file(entries.back().inode_number));
}

TEST_F(SnapshotReadTest, WalkTakesNoLongerThanInTheLiveTree) {
  for (size_t index = 0; index < 6; ++index) {
    create_files(fmt::format("/{}", index), 200, "data");
  }
  ASSERT_OK(get_node(0).write_file("/large", generate_data(32 * kMiB, 1)));
  create_snapshot("old");
  ASSERT_OK(cluster_->stop_all_nodes());
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_LE(measure_walk(1, "/.snapshots/old"), measure_walk(2, "/") * 11 / 10);
}

TEST_F(SnapshotReadTest, DescriptorIsStaleAfterADestructionOnAnyNode) {
  for (const size_t destroying_index : {0, 1}) {
    const InodeId id = open_removed_file("data");
    EXPECT_TRUE(has_content(get_node(1).read_data(id, 0, 9), "data"));
    replace_snapshot(destroying_index);
    EXPECT_EQ(get_error_code(get_node(1).read_data(id, 0, 9)), ESTALE);
    EXPECT_EQ(get_error_code(get_node(1).get_attributes(id)), ESTALE);
    EXPECT_THAT(get_node(1).get_mount().get_kernel_cache_calls().invalidated_pages,
                testing::Contains(id));
    EXPECT_EQ(require_value(get_node(1).get_attributes("/.snapshots/old/file")).size, 4 * kMiB);
    destroy_snapshot("old");
  }
}

TEST_F(SnapshotReadTest, DescriptorSurvivesAnUpgradeARejoinAndADaemonCrash) {
  const InodeId id = open_removed_file("data");
  ASSERT_OK(get_node(1).upgrade());
  EXPECT_TRUE(has_content(get_node(1).read_data(id, 0, 9), "data"));
  ASSERT_OK(cluster_->fence_node(1));
  get_node(1).set_paused(false);
  EXPECT_TRUE(has_content(get_node(1).read_data(id, 0, 9), "data"));
  get_node(1).crash_daemon();
  EXPECT_TRUE(has_content(get_node(1).read_data(id, 0, 9), "data"));
  ASSERT_OK(cluster_->wait_until_stable());
  create_snapshot("other");
  get_node(1).get_mount().get_kernel_cache_calls() = {};
  destroy_snapshot("other");
  EXPECT_TRUE(has_content(get_node(1).read_data(id, 0, 9), "data"));
  EXPECT_THAT(get_node(1).get_mount().get_kernel_cache_calls().invalidated_pages, ElementsAre());
}

TEST_F(SnapshotReadTest, DamagedDataFailsTheRead) {
  const InodeId live = write_and_open("/file", generate_data(2 * kBlockSize, 1));
  const uint64_t offset = find_data_offset(live, kBlockSize);
  create_snapshot("old");
  ASSERT_OK(get_node(0).write_file("/file", "new"));
  flip_bit(offset);
  EXPECT_EQ(get_error_code(get_node(2).read_file("/.snapshots/old/file")), kErrorCorrupt);
  EXPECT_TRUE(has_content(get_node(2).read_file("/file"), "new"));
}

TEST_F(SnapshotReadTest, HonorsAnUnfinishedHole) {
  std::string data = generate_data((6 * kBlockSize) - 1, 1);
  const InodeId live = write_and_open("/file", data);
  create_snapshot("old");
  const Superblock& superblock = cluster_->get_superblock();
  const uint64_t offset = superblock.get_record_offset(live.number);
  InodeRecord record = read_inode_record(live);
  record.fields.hole_begin = 2;
  record.fields.hole_end = 4;
  const Bytes original = get_disk().read_image(offset, superblock.sector_size);
  Bytes sector(superblock.sector_size);
  encode_metadata({MetadataType::kInode, 1, encode_inode(record.fields, record.root)},
                  superblock.volume_id, offset, sector);
  get_disk().write_image(offset, sector);

  SimulatedNode& node = get_node(2);
  const InodeId id = require_value(node.open_file("/.snapshots/old/file"));
  data.replace(2 * kBlockSize, 2 * kBlockSize, 2 * kBlockSize, '\0');
  for (size_t start = 0; start < data.size(); start += 3000) {
    EXPECT_TRUE(has_content(node.read_data(id, start, 12'000), data.substr(start, 12'000)));
  }
  const auto seek = [&](uint64_t start, SeekTarget target) {
    return require_value(node.run_task(node.get_mount().seek(id, start, target)));
  };
  EXPECT_EQ(seek(1, SeekTarget::kHole), 2 * kBlockSize);
  EXPECT_EQ(seek(3 * kBlockSize, SeekTarget::kHole), 3 * kBlockSize);
  EXPECT_EQ(seek(2 * kBlockSize, SeekTarget::kData), 4 * kBlockSize);
  EXPECT_EQ(seek(4 * kBlockSize, SeekTarget::kHole), data.size());
  get_disk().write_image(offset, original);
}

TEST_F(SnapshotReadTest, StaysWithinTheCacheSizeWith256Snapshots) {
  constexpr uint64_t kCacheSize = 4 * kMiB;
  get_node(1).get_daemon().set_filesystem_options({.cache_size = kCacheSize});
  create_files("/directory", 40, "data");
  for (size_t index = 0; index < kMaxSnapshotCount; ++index) {
    create_snapshot(std::to_string(index));
  }
  EXPECT_EQ(require_value(read_tree(1, "/.snapshots")).size(), 1 + (42 * kMaxSnapshotCount));
  const FilesystemStatistics statistics = get_node(1).get_status().filesystem;
  EXPECT_GT(statistics.cached_metadata_size, kCacheSize / 20);
  EXPECT_LE(statistics.cached_metadata_size + statistics.cached_data_size, kCacheSize);
}

TEST_P(SnapshotReadRaceTest, DestructionOvertakesNoRead) {
  const std::string data = generate_data(kMiB, 1);
  const InodeId id = open_removed_file(data);
  get_disk().set_path_latency(generate_below(400) * 1ms, get_node(1).get_host());
  PendingCall read(get_node(1), get_node(1).get_mount().read(id, 0, kMiB));
  cluster_->advance_clock(100us);
  destroy_snapshot("old");
  EXPECT_TRUE(read.is_finished());
  EXPECT_EQ(get_total_size(require_value(read.wait_for_result())), kMiB);
  EXPECT_EQ(get_error_code(get_node(1).read_data(id, 0, 9)), ESTALE);
}

TEST_P(SnapshotReadRaceTest, FencedReaderGetsNoDataOfAnotherFile) {
  const InodeId id = open_removed_file(generate_data(kMiB, 1));
  PendingCall read(get_node(1), get_node(1).get_mount().read(id, 0, kMiB));
  cluster_->advance_clock(generate_below(300) * 1us);
  ASSERT_FALSE(read.is_finished());
  ASSERT_OK(cluster_->fence_node(1));
  replace_snapshot();
  get_node(1).set_paused(false);
  EXPECT_EQ(get_error_code(read.wait_for_result()), ESTALE);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_EQ(require_value(get_node(1).get_attributes("/.snapshots/old/file")).size, 4 * kMiB);
}

// At some latency, the prune of the second copy falls between the reads of its link and of itself.
TEST_F(SnapshotReadTest, FollowsAChainThatIsBeingPruned) {
  SimulatedNode& node = get_node(1);
  get_disk().set_latency(5ms, 0ms);
  for (Duration latency = 1ms; latency < 100ms; latency = latency * 5 / 4) {
    for (const char* name : {"first", "second", "third"}) {
      ASSERT_OK(get_node(0).write_file("/file", name));
      create_snapshot(name);
    }
    ASSERT_OK(get_node(0).write_file("/file", "live"));
    wait_for_cleanup();
    const InodeId root = require_value(node.open_file("/.snapshots/first"));
    ASSERT_OK(node.list_directory("/.snapshots/first"));
    destroy_snapshot("second");
    get_disk().set_path_latency(latency, node.get_host());
    const Entry entry = require_value(node.run_task(node.get_mount().lookup(root, "file")));
    EXPECT_TRUE(has_content(node.read_data(entry.attributes.id, 0, 9), "first"));
    get_disk().set_path_latency(0ms, node.get_host());
    destroy_snapshot("first");
    destroy_snapshot("third");
  }
  EXPECT_GT(probes_.get_count("fs.snapshot_read_repeated"), 0);
}

// The nodes move the locks of the changed records, which writes those home before a checkpoint.
TEST_P(SnapshotReadRaceTest, ColdReaderFindsTheCopyOfEachRecordAtHome) {
  change_tree(60);
  for (size_t index = 0; index < 8; ++index) {
    const std::string name = std::to_string(index);
    record_snapshot(name);
    change_tree(15);
    ASSERT_TRUE(is_same_tree(read_tree(index % 3, "/.snapshots/" + name), images_[name]));
  }
  EXPECT_EQ(probes_.get_count("fs.snapshot_read_repeated"), 0);
  crash_and_restart_cluster();
  expect_intact_snapshots(1);
}

}  // namespace
}  // namespace rollfs
