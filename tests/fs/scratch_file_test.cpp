// Files that are unlinked while open: when their data stays in the cache, and what they cost.
#include "fs/filesystem_fixture.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

class ScratchFileTest : public FilesystemTest {
 protected:
  InodeId create_unlinked_file(size_t node_index) {
    const InodeId file = require_value(get_node(node_index).create_file("/scratch"));
    require_value(get_node(node_index).unlink_file("/scratch"));
    return file;
  }

  // Makes the calls that the kernel makes for open, unlink, write, read and close.
  void use_scratch_file(size_t node_index, InodeId directory) {
    SimulatedNode& node = get_node(node_index);
    Filesystem& mount = node.get_mount();
    const std::string name = fmt::format("scratch-{}", scratch_count_++);
    ASSERT_EQ(get_error_code(node.run_task(mount.lookup(directory, name))), ENOENT);
    const InodeId file =
        require_value(node.run_task(mount.create(
                          directory, name, {.mode = S_IFREG | 0600, .is_opened_for_update = true})))
            .attributes.id;
    require_value(node.run_task(mount.lookup(directory, name)));
    require_value(node.run_task(mount.unlink(directory, name)));
    require_value(node.write_data(file, 0, data_));
    ASSERT_TRUE(has_content(node.read_data(file, 0, kMiB), data_));
    mount.drop_references(file, 2);
    cluster_->advance_clock(1ms);
  }

  void fence_and_rejoin(size_t node_index) {
    require_value(cluster_->fence_node(node_index));
    get_node(node_index).set_paused(false);
    require_value(cluster_->wait_until_stable());
  }

  std::string data_ = generate_data(40'000, 1);
  size_t scratch_count_ = 0;
};

class ScratchFileCostTest : public ScratchFileTest {
 protected:
  // The log entries of one create and one unlink, each of which is written twice.
  static constexpr size_t kMaxLogSizePerFile = 5 * kKiB;
};

TEST_F(ScratchFileCostTest, CostsNoLockMessageAndNoDataWriteInAPrivateDirectory) {
  start_cluster();
  ASSERT_OK(get_node(1).create_directory("/private"));
  const InodeId directory = require_value(get_node(1).open_file("/private"));
  for (size_t index = 0; index < 100; ++index) {
    use_scratch_file(1, directory);
  }
  cluster_->advance_clock(2s);

  const uint64_t message_count = count_lock_messages();
  const uint64_t written_size = get_written_size();
  for (size_t index = 0; index < 500; ++index) {
    use_scratch_file(1, directory);
  }
  cluster_->advance_clock(2s);
  EXPECT_EQ(count_lock_messages(), message_count);
  EXPECT_LT(get_written_size() - written_size, 500 * kMaxLogSizePerFile);
}

TEST_F(ScratchFileCostTest, CostsAtMostFiveLockMessagesInASharedDirectory) {
  constexpr size_t kNodeCount = 8;
  constexpr size_t kFileCount = 800;
  start_cluster({.node_count = kNodeCount});
  ASSERT_OK(get_node(0).create_directory("/shared"));
  InodeId directory;
  for (size_t index = 0; index < kNodeCount; ++index) {
    directory = require_value(get_node(index).open_file("/shared"));
  }
  for (size_t index = 0; index < 200; ++index) {
    use_scratch_file(index % kNodeCount, directory);
  }
  ASSERT_EQ(probes_.get_count("fs.directory_shared"), 1);

  const uint64_t message_count = count_lock_messages();
  const uint64_t written_size = get_written_size();
  for (size_t index = 0; index < kFileCount; ++index) {
    use_scratch_file(index % kNodeCount, directory);
  }
  EXPECT_LE(count_lock_messages() - message_count, 5 * kFileCount);
  EXPECT_LT(get_written_size() - written_size, kFileCount * kMaxLogSizePerFile);
}

TEST_F(ScratchFileCostTest, UnlinkIsDurableBeforeAWriteStaysInTheCache) {
  start_cluster();
  const FreeSpace empty_space = get_free_space(0);
  const InodeId file = require_value(get_node(0).create_file("/scratch"));
  ASSERT_OK(get_node(0).write_data(file, 0, "old"));
  ASSERT_OK(get_node(0).synchronize_file(file));
  ASSERT_OK(get_node(0).unlink_file("/scratch"));
  const uint64_t written_size = get_written_size();
  ASSERT_OK(get_node(0).write_data(file, 0, data_));
  EXPECT_LT(get_written_size() - written_size, data_.size());

  kill_node(0);
  EXPECT_EQ(get_error_code(get_node(1).read_file("/scratch")), ENOENT);
  EXPECT_TRUE(wait_for_free_space(1, empty_space));
}

TEST_F(ScratchFileTest, WriteIsDurableIfAnotherNodeHasTheFileOpen) {
  start_cluster();
  const InodeId file = require_value(get_node(0).create_file("/scratch"));
  require_value(get_node(1).open_file("/scratch"));
  ASSERT_OK(get_node(0).unlink_file("/scratch"));
  ASSERT_OK(get_node(0).write_data(file, 0, data_));
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_data(file, 0, kMiB), data_));
}

TEST_F(ScratchFileTest, CachedDataIsWrittenBackForAnotherNode) {
  start_cluster();
  const InodeId file = create_unlinked_file(0);
  ASSERT_OK(get_node(0).write_data(file, 0, data_));
  ASSERT_EQ(probes_.get_count("fs.cached_data_written_back"), 0);

  ASSERT_OK(get_node(1).run_task(get_node(1).get_mount().add_reference(file)));
  EXPECT_GT(probes_.get_count("fs.cached_data_written_back"), 0);
  ASSERT_OK(get_node(0).append_data(file, "tail"));
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_data(file, 0, kMiB), data_ + "tail"));
}

TEST_F(ScratchFileTest, FsyncWritesTheCachedData) {
  start_cluster();
  const InodeId file = create_unlinked_file(0);
  ASSERT_OK(get_node(0).write_data(file, 0, data_));
  const uint64_t written_size = get_written_size();
  ASSERT_OK(get_node(0).synchronize_file(file));
  EXPECT_GT(get_written_size() - written_size, data_.size());
  EXPECT_EQ(read_inode_record(file).fields.block_count, 10);
}

TEST_F(ScratchFileTest, CachedDataCountsAsUsedSpaceUntilItsNodeDies) {
  start_cluster();
  const FreeSpace empty_space = get_free_space(1);
  ASSERT_OK(get_node(0).write_data(create_unlinked_file(0), 0, data_));
  EXPECT_EQ(get_free_space(1).block_count, empty_space.block_count - 10);
  get_node(0).kill();
  EXPECT_TRUE(wait_for_free_space(1, empty_space));
}

TEST_F(ScratchFileTest, CachedDataAndItsTimeSurviveFencing) {
  start_cluster();
  const InodeId file = create_unlinked_file(0);
  ASSERT_OK(get_node(0).write_data(file, 0, data_));
  const Timestamp time = require_value(get_node(0).get_attributes(file)).modification_time;
  fence_and_rejoin(0);
  EXPECT_EQ(probes_.get_count("fs.cached_data_restored"), 1);
  EXPECT_TRUE(has_content(get_node(0).read_data(file, 0, kMiB), data_));
  EXPECT_EQ(require_value(get_node(0).get_attributes(file)).modification_time, time);
}

// With this cache, the larger writes bypass it and overlap cached ones.
TEST_F(ScratchFileTest, EverySequenceOfChangesSurvivesFencing) {
  constexpr uint64_t kMaxSize = 150'000;
  start_cluster({.mount = {.filesystem = {.cache_size = kMiB}}});
  SimulatedNode& node = get_node(0);
  Random& random = cluster_->get_simulator().get_random();
  for (uint64_t round = 0; round < 30; ++round) {
    const InodeId file = create_unlinked_file(0);
    std::string model;
    for (uint64_t step = 0; step < 12; ++step) {
      const uint64_t choice = random.generate_below(10);
      const uint64_t offset = random.generate_below(kMaxSize);
      const uint64_t size = 1 + random.generate_below(choice < 4 ? kMaxSize : 10'000);
      model.resize(choice == 0 ? offset : std::max(model.size(), offset + size));
      if (choice == 0) {
        ASSERT_OK(node.run_task(node.get_mount().set_attributes(file, {.size = offset})));
      } else if (choice == 1) {
        ASSERT_OK(node.run_task(node.get_mount().change_range(
            file, {.offset = offset, .size = size, .zeroes_data = true, .extends_file = true})));
        model.replace(offset, size, size, '\0');
      } else {
        model.replace(offset, size, generate_data(size, step));
        ASSERT_OK(node.write_data(file, offset, model.substr(offset, size)));
      }
    }
    fence_and_rejoin(0);
    ASSERT_TRUE(has_content(node.read_data(file, 0, kMiB), model)) << "round " << round;
    node.close_file(file);
    cluster_->advance_clock(6min);  // Ends the backoff of the rejoin.
  }
  EXPECT_GT(probes_.get_count("fs.cached_data_restored"), 10);
}

TEST_F(ScratchFileTest, CreationIsThrottledWhileTheReclaimLags) {
  constexpr size_t kFileCount = 1500;
  start_cluster({.node_count = 2});
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/{}", index), ""));
  }
  std::vector<InodeId> files;
  for (size_t index = 0; index < kFileCount; ++index) {
    files.push_back(require_value(get_node(1).open_file(fmt::format("/{}", index))));
    ASSERT_OK(get_node(0).unlink_file(fmt::format("/{}", index)));
    // The reclaim must read an extent node, which no lock value describes.
    for (uint64_t block = 0; block < 40; block += 2) {
      ASSERT_OK(get_node(1).write_data(files.back(), block * kBlockSize, "x"));
    }
  }
  cluster_->get_disk().set_latency(20ms, 1ms);
  for (const InodeId file : files) {
    get_node(1).close_file(file);
  }
  cluster_->advance_clock(10ms);
  ASSERT_OK(get_node(0).create_file("/new"));
  EXPECT_GT(probes_.get_count("fs.creation_throttled"), 0);
  EXPECT_LE(get_node(0).get_status().filesystem.orphan_count, 1024);
}

TEST_F(ScratchFileTest, SpillsToTheDiskAndKeepsTheCacheWithinItsSize) {
  constexpr uint64_t kCacheSize = 4 * kMiB;
  constexpr size_t kChunkSize = 100'000;
  constexpr size_t kChunkCount = 20;
  start_cluster({.node_count = 1, .mount = {.filesystem = {.cache_size = kCacheSize}}});
  SimulatedNode& node = get_node(0);
  const FreeSpace empty_space = get_free_space(0);
  std::vector<InodeId> files;
  while (files.size() < 8) {
    files.push_back(create_unlinked_file(0));
  }
  const uint64_t written_size = get_written_size();
  for (size_t chunk = 0; chunk < kChunkCount; ++chunk) {
    for (const InodeId file : files) {
      ASSERT_OK(node.append_data(file, generate_data(kChunkSize, file.number * 100 + chunk)));
      ASSERT_LE(node.get_status().filesystem.cached_data_size, kCacheSize);
    }
  }
  EXPECT_GT(get_written_size() - written_size,
            files.size() * kChunkCount * kChunkSize - kCacheSize);

  for (const InodeId file : files) {
    for (size_t chunk = 0; chunk < kChunkCount; ++chunk) {
      ASSERT_TRUE(has_content(node.read_data(file, chunk * kChunkSize, kChunkSize),
                              generate_data(kChunkSize, file.number * 100 + chunk)));
      ASSERT_LE(node.get_status().filesystem.cached_data_size, kCacheSize);
    }
    node.close_file(file);
  }
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
  EXPECT_EQ(node.get_status().filesystem.cached_data_size, 0);
}

}  // namespace
}  // namespace rollfs
