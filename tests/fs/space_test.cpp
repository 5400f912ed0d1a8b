// A full volume: who gets ENOSPC, what still works, and that all space comes back.
#include <gtest/gtest-spi.h>

#include "format/quarantine.h"
#include "fs/filesystem_fixture.h"
#include "fs/space/space_manager.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

class SpaceTest : public FilesystemTest {
 protected:
  // A write needs this many blocks besides its data, so they can remain at ENOSPC.
  static constexpr uint64_t kUnusableBlockCount = SpaceManager::kMetadataBlockCount + 8;

  void SetUp() override {
    start_cluster({.disk = {.size = 64 * kMiB}});
    empty_space_ = get_free_space(0);
  }

  // Appends to `path` until not even one block fits. Returns the size of the file.
  uint64_t fill_volume(size_t node_index, std::string_view path) {
    SimulatedNode& node = get_node(node_index);
    const InodeId file = require_value(node.open_file(path));
    for (const size_t size : {kMiB, 16 * kBlockSize, kBlockSize}) {
      const std::string data(size, 'x');
      Result<> result;
      while (result) {
        result = node.append_data(file, data);
      }
      EXPECT_EQ(result.error().code, ENOSPC) << result.error().to_string();
    }
    const uint64_t size = require_value(node.get_attributes(file)).size;
    node.close_file(file);
    return size;
  }

  // It is a known issue that the pool of a failed node is available only after its quarantine.
  void expect_all_space_available(size_t node_index, std::string_view path) {
    const uint64_t min_count = empty_space_.block_count - kUnusableBlockCount;
    EXPECT_NONFATAL_FAILURE(EXPECT_GE(fill_volume(node_index, path) / kBlockSize, min_count),
                            "min_count");
    cluster_->advance_clock(kQuarantineDuration + 1min);
    EXPECT_GE(fill_volume(node_index, path) / kBlockSize, min_count);
  }

  FreeSpace empty_space_;
};

Task<Result<>> append_once(Filesystem& filesystem, InodeId file, ByteSpan data) {
  CO_TRY(co_await filesystem.write(file, 0, data, {.is_append = true}));
  co_return {};
}

Task<Result<>> append_until_failure(Filesystem& filesystem, InodeId file) {
  const Bytes data(16 * kBlockSize);
  while (true) {
    CO_TRY(co_await append_once(filesystem, file, data));
  }
}

class PoolRefillTest : public FilesystemTest {};

TEST_F(PoolRefillTest, ConcurrentWritersShareTheCommitOfAClaim) {
  constexpr Duration kLatency = 50ms;
  constexpr size_t kWriterCount = 24;
  start_cluster({.disk = {.size = 2 * kGiB, .latency = kLatency}});
  SimulatedNode& node = get_node(0);
  std::vector<InodeId> files(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    files[index] = require_value(node.create_file(fmt::format("/{}", index)));
  }
  const Bytes data(kMiB);
  const TimePoint start_time = node.get_loop().get_time();
  std::vector<Task<Result<>>> writes;
  writes.reserve(kWriterCount);
  for (const InodeId file : files) {
    writes.push_back(append_once(node.get_mount(), file, data));
  }
  ASSERT_OK(node.run_task(run_all(node.get_loop(), std::move(writes))));
  EXPECT_LT((node.get_loop().get_time() - start_time) / kLatency, kWriterCount / 2);
}

TEST_F(SpaceTest, WriteFailsOnlyWhenThePoolsOfAllNodesAreEmpty) {
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_OK(get_node(index).write_file(fmt::format("/{}", index), "x"));
  }
  EXPECT_GE(fill_volume(0, "/0") / kBlockSize, empty_space_.block_count - kUnusableBlockCount);
  EXPECT_GT(probes_.get_count("fs.space_recalled"), 0);
  EXPECT_LE(get_free_space(1).block_count, kUnusableBlockCount);
}

TEST_F(SpaceTest, BurstOfStatfsCallsSharesReadsAndShowsLocalChanges) {
  const auto count_disk_reads = [&] { return cluster_->get_disk().get_statistics().read_count; };
  const uint64_t read_count = count_disk_reads();
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(get_node(0).get_space_usage());
  }
  EXPECT_LT(count_disk_reads() - read_count, 10);

  const InodeId file = require_value(get_node(0).create_file("/file"));
  ASSERT_OK(get_node(0).append_data(file, std::string(kBlockSize, 'x')));
  const uint64_t free_count = require_value(get_node(0).get_space_usage()).free_blocks;
  ASSERT_OK(get_node(0).append_data(file, std::string(kBlockSize, 'x')));
  EXPECT_EQ(require_value(get_node(0).get_space_usage()).free_blocks, free_count - 1);
}

TEST_F(SpaceTest, FullVolumeAllowsHolesAndRemovalOfXattrs) {
  SimulatedNode& node = get_node(1);
  SimulatedMount& mount = node.get_mount();
  const InodeId file = require_value(node.create_file("/filler"));
  ASSERT_OK(node.run_task(mount.change_xattr(file, {"user.a", "1"})));
  ASSERT_OK(node.run_task(mount.change_xattr(file, {"user.b", "2"})));
  fill_volume(0, "/filler");
  EXPECT_OK(node.run_task(mount.change_xattr(file, {.name = "user.a"})));
  EXPECT_OK(node.run_task(
      mount.change_range(file, {.offset = 1, .size = 2 * kMiB, .zeroes_data = true})));
  EXPECT_OK(get_node(2).write_file("/other", std::string(kMiB, 'y')));
}

TEST_F(SpaceTest, FailedWriteChangesNothing) {
  ASSERT_OK(get_node(0).write_file("/filler", ""));
  const InodeId file = require_value(get_node(1).create_file("/file"));
  ASSERT_OK(get_node(1).write_data(file, 0, "data"));
  fill_volume(0, "/filler");
  EXPECT_EQ(get_error_code(get_node(1).write_data(file, 0, std::string(kMiB, 'y'))), ENOSPC);
  EXPECT_TRUE(has_content(get_node(2).read_file("/file"), "data"));
}

TEST_F(SpaceTest, RemovalsWorkOnAFullVolumeAndReturnAllSpace) {
  ASSERT_OK(get_node(0).create_directory("/directory"));
  ASSERT_OK(get_node(0).write_file("/small", "data"));
  ASSERT_OK(get_node(0).write_file("/filler", ""));
  const uint64_t size = fill_volume(0, "/filler");

  ASSERT_OK(get_node(1).remove_directory("/directory"));
  const InodeId small = require_value(get_node(2).open_file("/small"));
  ASSERT_OK(get_node(2).truncate_file(small, 2));
  get_node(2).close_file(small);
  ASSERT_OK(get_node(1).unlink_file("/small"));
  ASSERT_OK(get_node(2).unlink_file("/filler"));
  EXPECT_GT(probes_.get_count("fs.group_reserve_used"), 0);
  ASSERT_TRUE(wait_for_free_space(0, empty_space_));

  ASSERT_OK(get_node(1).write_file("/filler", ""));
  EXPECT_GE(fill_volume(1, "/filler"), size);
}

TEST_F(SpaceTest, WritesCannotConsumeTheReserveThatRemovalsClaimed) {
  constexpr size_t kFileCount = 120;
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/empty{}", index), ""));
  }
  ASSERT_OK(get_node(0).write_file("/filler", ""));
  for (size_t index = 0; index < kFileCount; ++index) {
    if (index % 3 == 0) {
      ASSERT_LE(fill_volume(0, "/filler") / kBlockSize, empty_space_.block_count);
    }
    ASSERT_OK(get_node(0).unlink_file(fmt::format("/empty{}", index)));
  }
}

TEST_F(SpaceTest, CachedDataKeepsItsBlocksWhenAnotherNodeFillsTheVolume) {
  const std::string data = generate_data(2 * kMiB, 1);
  const InodeId file = require_value(get_node(1).create_file("/scratch"));
  ASSERT_OK(get_node(1).unlink_file("/scratch"));
  ASSERT_OK(get_node(1).write_data(file, 0, data));
  ASSERT_OK(get_node(0).write_file("/filler", ""));
  fill_volume(0, "/filler");

  ASSERT_OK(get_node(2).run_task(get_node(2).get_mount().add_reference(file)));
  EXPECT_TRUE(has_content(get_node(2).read_data(file, 0, SIZE_MAX), data));
}

TEST_F(SpaceTest, ConcurrentWriteBacksSucceedOnAFullVolume) {
  const std::string data = generate_data(128 * kKiB, 1);
  std::vector<InodeId> files;
  while (files.size() < 200) {
    files.push_back(require_value(get_node(1).create_file("/scratch")));
    ASSERT_OK(get_node(1).unlink_file("/scratch"));
    ASSERT_OK(get_node(1).write_data(files.back(), 0, data));
  }
  ASSERT_OK(get_node(0).write_file("/filler", ""));
  fill_volume(0, "/filler");

  std::deque<PendingCall<void>> calls;
  for (const InodeId file : files) {
    calls.emplace_back(get_node(2), get_node(2).get_mount().add_reference(file));
  }
  for (size_t index = 0; index < files.size(); ++index) {
    ASSERT_OK(calls[index].wait_for_result());
    ASSERT_TRUE(has_content(get_node(2).read_data(files[index], 0, kMiB), data));
  }
}

TEST_F(SpaceTest, PoolOfAKilledNodeBecomesAvailable) {
  ASSERT_OK(get_node(1).write_file("/filler", "x"));
  kill_node(1);
  cluster_->advance_clock(1s);
  expect_all_space_available(0, "/filler");
}

TEST_F(SpaceTest, CreateFailsOnlyWhenEveryRecordIsUsed) {
  for (size_t index = 1; index < 3; ++index) {
    ASSERT_OK(get_node(index).write_file(fmt::format("/node{}", index), ""));
  }
  size_t file_count = 0;
  Result<> result;
  while ((result = get_node(0).write_file(fmt::format("/{}", file_count), ""))) {
    ++file_count;
  }
  EXPECT_EQ(result.error().code, ENOSPC);
  EXPECT_EQ(get_free_space(1).record_count, 0);

  ASSERT_OK(get_node(1).unlink_file("/node1"));
  cluster_->advance_clock(1s);
  EXPECT_OK(get_node(2).write_file("/node1", ""));
}

TEST_F(SpaceTest, CreateTakesTheSpareRecordsOfItsNodesPendingNames) {
  for (uint64_t seed = 2; seed < 10; ++seed) {
    start_cluster({.seed = seed, .disk = {.size = 64 * kMiB}});
    ASSERT_OK(get_node(1).write_file("/node1", ""));
    ASSERT_OK(get_node(2).write_file("/node2", ""));
    size_t file_count = 0;
    while (get_node(0).write_file(fmt::format("/{}", file_count), "")) {
      ++file_count;
    }
    cluster_->advance_clock(2s);
    EXPECT_EQ(get_error_code(get_node(0).write_file(fmt::format("/{}", file_count), "")), ENOSPC)
        << "seed " << seed;
  }
}

TEST_F(SpaceTest, FragmentsOfFreeSpaceAreUsable) {
  const std::array files = {require_value(get_node(0).create_file("/even")),
                            require_value(get_node(0).create_file("/odd"))};
  const std::string block(kBlockSize, 'x');
  for (size_t index = 0; index < 4000; ++index) {
    ASSERT_OK(get_node(0).append_data(files.at(index % 2), block));
  }
  ASSERT_OK(get_node(1).write_file("/filler", ""));
  fill_volume(1, "/filler");
  get_node(0).close_file(files[0]);
  ASSERT_OK(get_node(0).unlink_file("/even"));
  ASSERT_GE(get_free_space(2).block_count, 2000);
  fill_volume(2, "/filler");
  EXPECT_LE(get_free_space(2).block_count, kUnusableBlockCount);
}

TEST_F(SpaceTest, ConcurrentWritersFillTheVolumeAndReturnAllSpace) {
  std::deque<PendingCall<void>> writers;
  std::vector<InodeId> files;
  for (size_t index = 0; index < 6; ++index) {
    SimulatedNode& node = get_node(index % 3);
    ASSERT_OK(get_node(0).write_file(fmt::format("/{}", index), ""));
    files.push_back(require_value(node.open_file(fmt::format("/{}", index))));
    writers.emplace_back(node, append_until_failure(node.get_mount(), files.back()));
  }
  for (PendingCall<void>& writer : writers) {
    ASSERT_EQ(get_error_code(writer.wait_for_result()), ENOSPC);
  }
  EXPECT_LE(get_free_space(0).block_count, writers.size() * (kUnusableBlockCount + 16));
  for (size_t index = 0; index < files.size(); ++index) {
    get_node(index % 3).close_file(files[index]);
    ASSERT_OK(get_node(0).unlink_file(fmt::format("/{}", index)));
  }
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_F(SpaceTest, OverwritesReuseTheBlocksThatTheyFree) {
  const InodeId file = require_value(get_node(0).create_file("/file"));
  require_value(get_node(1).open_file("/file"));
  ASSERT_OK(get_node(0).write_data(file, 0, std::string(2 * kMiB, 'x')));
  ASSERT_OK(get_node(2).write_file("/filler", ""));
  fill_volume(2, "/filler");
  ASSERT_OK(get_node(0).truncate_file(file, 0));

  for (size_t round = 0; round < 20; ++round) {
    const std::string data = generate_data(800 * kKiB, round);
    ASSERT_OK(get_node(round % 2).write_data(file, 0, data));
    ASSERT_TRUE(has_content(get_node(1 - round % 2).read_data(file, 0, kMiB), data));
  }
}

TEST_F(SpaceTest, PoolFromBeforeACrashBecomesAvailableWhileItsNodeIsIdle) {
  ASSERT_OK(get_node(0).write_file("/0", "x"));
  cluster_->advance_clock(1s);
  crash_and_restart_cluster();
  cluster_->advance_clock(1s);
  expect_all_space_available(2, "/0");
}

}  // namespace
}  // namespace rollfs
