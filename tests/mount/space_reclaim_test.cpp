// The space and the inodes of deleted files return to every node, with nobody unmounting.
#include <sys/statvfs.h>

#include <atomic>
#include <thread>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

// Metadata that no file is charged for.
constexpr uint64_t kSizeTolerance = 2 * kMiB;

// Returns the size that du(1) reports for the files of `directory`.
uint64_t get_allocated_size(const Path& directory) {
  uint64_t size = 0;
  for (const std::string& name : list_directory(directory)) {
    size += get_attributes(directory / name).st_blocks * S_BLKSIZE;
  }
  return size;
}

uint64_t get_free_inode_count(const Path& path) {
  struct statvfs statistics{};
  EXPECT_ERRNO(0, ::statvfs(path.c_str(), &statistics));
  return statistics.f_ffree;
}

// Calls `function` with each index below `thread_count`, concurrently.
void run_threads(size_t thread_count, const std::function<void(size_t)>& function) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back(function, index);
  }
}

// Creates files in `directory` until a call fails, which must be with ENOSPC. Returns the number of
// complete files.
size_t fill_with_files(const Path& directory, size_t file_size) {
  constexpr size_t kThreadCount = 4;
  const std::string data = generate_data(1, file_size);
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> file_count = 0;
  run_threads(kThreadCount, [&](size_t) {
    while (true) {
      const Path path = directory / std::to_string(next_index++);
      const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644));
      if (file.get() < 0 || ::write(file.get(), data.data(), data.size()) < 0) {
        EXPECT_EQ(errno, ENOSPC);
        return;
      }
      ++file_count;
    }
  });
  return file_count;
}

class SpaceReclaimTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount, "--size 1G --disk-latency 0us --network-rtt 0us"));
    initial_free_size_ = get_free_size(get_path(0));
    initial_free_inode_count_ = get_free_inode_count(get_path(0));
  }

  // Waits until df(1) on every node reports `expected_size` more in use than at the start.
  [[nodiscard]] testing::AssertionResult wait_for_used_size(uint64_t expected_size) const {
    for (size_t node = 0; node < kNodeCount; ++node) {
      uint64_t used_size = 0;
      const auto is_expected = [&] {
        used_size = initial_free_size_ - get_free_size(get_path(node));
        return used_size >= expected_size && used_size <= expected_size + kSizeTolerance;
      };
      if (!wait_until(is_expected, kRecoveryTimeout)) {
        return testing::AssertionFailure() << "node " << node << " reports " << used_size
                                           << " bytes, expected " << expected_size;
      }
    }
    return testing::AssertionSuccess();
  }

  // Requires that all space and all inodes of the new volume are free again.
  void expect_empty_volume() {
    EXPECT_TRUE(list_directory(get_path(0)).empty());
    EXPECT_TRUE(wait_for_used_size(0));
    // The root directory gains a times record when it is first shared.
    EXPECT_TRUE(wait_until(
        [&] { return get_free_inode_count(get_path(0)) + 1 >= initial_free_inode_count_; },
        kRecoveryTimeout))
        << get_free_inode_count(get_path(0)) << " of " << initial_free_inode_count_;
  }

  [[nodiscard]] uint64_t get_initial_free_size() const { return initial_free_size_; }

 private:
  uint64_t initial_free_size_ = 0;
  uint64_t initial_free_inode_count_ = 0;
};

TEST_F(SpaceReclaimTest, WritesContinueThroughLocalAndRemoteUnlink) {
  constexpr size_t kRecordSize = 20'000;
  constexpr size_t kRecordCount = 200;
  for (const size_t unlinker : {0, 1}) {
    for (const size_t unlink_index : {size_t{0}, kRecordCount / 2}) {
      const FileDescriptor file = open_file(get_path(0, "file"), O_RDWR | O_CREAT | O_EXCL);
      const auto unlink_file = [&] {
        EXPECT_ERRNO(0, ::unlink(get_path(unlinker, "file").c_str()));
      };
      std::jthread concurrent_unlink;
      std::string expected;
      for (size_t index = 0; index < kRecordCount; ++index) {
        if (index == unlink_index) {
          concurrent_unlink = std::jthread(unlink_file);
        }
        // The unlink completes before the first write, or else before the last.
        if (concurrent_unlink.joinable() && (index == 0 || index == kRecordCount - 1)) {
          concurrent_unlink.join();
        }
        const std::string data = generate_data(index, kRecordSize);
        write_at(file, expected.size(), data);
        expected += data;
      }
      ASSERT_SYSCALL(::fsync(file.get()));
      EXPECT_EQ(get_attributes(file).st_nlink, 0);
      EXPECT_TRUE(is_same_data(read_all(file), expected));
    }
  }
  expect_empty_volume();
}

TEST_F(SpaceReclaimTest, DfMatchesDuAfterFilesThatAllNodesReadAreDeleted) {
  constexpr size_t kFileCount = 4;
  const std::string data = generate_data(1, 24 * kMiB);
  for (size_t index = 0; index < kFileCount; ++index) {
    write_file(get_path(index % kNodeCount, std::to_string(index)), data);
  }
  run_threads(kNodeCount, [&](size_t node) {
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(is_same_data(read_file(get_path(node, std::to_string(index))), data));
    }
  });
  for (size_t index = 0; index < kFileCount; ++index) {
    const uint64_t allocated_size = get_allocated_size(get_path(2));
    EXPECT_EQ(allocated_size, (kFileCount - index) * data.size());
    EXPECT_TRUE(wait_for_used_size(allocated_size));
    ASSERT_SYSCALL(::unlink(get_path(1, std::to_string(index)).c_str()));
  }
  expect_empty_volume();
}

TEST_F(SpaceReclaimTest, RecoversAfterChurnOfTinyFiles) {
  constexpr size_t kFilesPerRound = 500;
  constexpr size_t kRoundCount = 4;
  ASSERT_SYSCALL(::mkdir(get_path(0, "churn").c_str(), 0755));
  // Each node deletes what its neighbor created in the previous round, between its own creations.
  for (size_t round = 0; round <= kRoundCount; ++round) {
    run_threads(kNodeCount, [&](size_t node) {
      for (size_t index = 0; index < kFilesPerRound; ++index) {
        if (round < kRoundCount) {
          write_file(get_path(node, fmt::format("churn/{}-{}-{}", round, node, index)),
                     generate_data(index, 1 + (index * 7)));
        }
        if (round > 0) {
          const std::string name =
              fmt::format("churn/{}-{}-{}", round - 1, (node + 1) % kNodeCount, index);
          ASSERT_SYSCALL(::unlink(get_path(node, name).c_str()));
        }
      }
    });
  }
  ASSERT_SYSCALL(::rmdir(get_path(1, "churn").c_str()));
  expect_empty_volume();
  EXPECT_GE((fill_with_files(get_path(2), kMiB) + 32) * kMiB, get_initial_free_size());
}

class MassDeletionTest : public SpaceReclaimTest,
                         public testing::WithParamInterface<std::string> {};

TEST_P(MassDeletionTest, FullVolumeRecoversAfterDeletingNodeIsInterrupted) {
  constexpr size_t kFileSize = 128 * kKiB;
  ASSERT_SYSCALL(::mkdir(get_path(0, "files").c_str(), 0755));
  const size_t file_count = fill_with_files(get_path(0, "files"), kFileSize);
  ASSERT_GE((file_count * kFileSize) + (32 * kMiB), get_initial_free_size());

  const std::multiset<std::string> names = list_directory(get_path(1, "files"));
  // The files whose write failed with ENOSPC are empty.
  std::map<std::string, size_t> sizes;
  for (const std::string& name : names) {
    sizes[name] = get_attributes(get_path(1, "files") / name).st_size;
  }
  std::atomic<size_t> deleted_count = 0;
  size_t synced_count = 0;
  std::atomic<bool> is_interrupting = false;
  {
    // Unlike a path, the descriptor cannot resolve to the directory beneath the mount.
    const FileDescriptor directory = open_file(get_path(1, "files"), O_RDONLY | O_DIRECTORY);
    const std::jthread deleter([&] {
      for (const std::string& name : names) {
        if (const int error = get_errno(::unlinkat(directory.get(), name.c_str(), 0))) {
          EXPECT_TRUE(is_interrupting) << "unlink of " << name << " failed with errno " << error;
          return;
        }
        ++deleted_count;
      }
    });
    ASSERT_TRUE(wait_until([&] { return deleted_count >= names.size() / 8; }, kRecoveryTimeout));
    synced_count = deleted_count;
    ASSERT_SYSCALL(::fsync(directory.get()));
    is_interrupting = true;
    ASSERT_TRUE(apply_node_action(1, GetParam()));
  }
  ASSERT_LT(deleted_count, names.size());

  // Unlinks become durable in order, and a kill can lose those after the last fsync. The one that
  // was running may or may not have happened.
  const std::multiset<std::string> remaining_names = list_directory(get_path(2, "files"));
  const size_t missing_count = names.size() - remaining_names.size();
  EXPECT_GE(missing_count, GetParam() == "kill" ? synced_count : deleted_count.load());
  EXPECT_LE(missing_count, deleted_count + 1);
  EXPECT_TRUE(std::equal(remaining_names.rbegin(), remaining_names.rend(), names.rbegin()));
  // A lost unlink is lost entirely, so its file is intact.
  const std::string data = generate_data(1, kFileSize);
  for (const std::string& name : remaining_names) {
    ASSERT_TRUE(read_file(get_path(2, "files") / name) == data.substr(0, sizes.at(name))) << name;
    ASSERT_SYSCALL(::unlink((get_path(2, "files") / name).c_str()));
  }
  ASSERT_SYSCALL(::rmdir(get_path(2, "files").c_str()));
  EXPECT_TRUE(wait_until(
      [&] { return get_free_size(get_path(0)) + kSizeTolerance >= get_initial_free_size(); },
      kRecoveryTimeout));
  ASSERT_TRUE(apply_node_action(1, "start"));
  expect_empty_volume();
}

INSTANTIATE_TEST_SUITE_P(NodeActions, MassDeletionTest, testing::Values("stop", "kill"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace rollfs
