// MAP_SHARED across nodes.
#include "support/shared_mapping.h"

#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 3;
constexpr size_t kPageSize = 4096;
constexpr size_t kFileSize = 4 * kPageSize;

class SharedMappingTest : public ClusterFixture {
 protected:
  void SetUp() override {
    if (!can_map_shared()) {
      GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
    }
    ClusterFixture::SetUp();
    if (!IsSkipped()) {
      ASSERT_TRUE(start_cluster(kNodeCount, "--size 256M"));
      write_file(get_path(0, "file"), std::string(kFileSize, '.'));
    }
  }

  [[nodiscard]] FileDescriptor open_on_node(size_t index, int flags = O_RDWR) const {
    return open_file(get_path(index, "file"), flags);
  }

  [[nodiscard]] std::string read_prefix(size_t index, size_t size) const {
    return read_at(open_on_node(index, O_RDONLY), 0, size);
  }
};

TEST_F(SharedMappingTest, IsCoherentWithReadsWritesAndOtherMappings) {
  const FileDescriptor file = open_on_node(0, O_RDWR | O_APPEND);
  const SharedMapping first(file, kFileSize);
  const SharedMapping second(open_on_node(1), kFileSize);
  EXPECT_EQ(second.load_text(0, 4), "....");
  first.store_text(0, "a");
  EXPECT_EQ(read_at(file, 0, 4), "a...");
  first.store_text(1, "b");
  EXPECT_EQ(first.synchronize(), 0);
  EXPECT_EQ(second.load_text(0, 4), "ab..");

  first.store_text(2, "c");
  write_at(open_on_node(2), 3, "d");
  EXPECT_EQ(first.load_text(0, 4), "abcd");
  EXPECT_EQ(second.load_text(0, 4), "abcd");
  EXPECT_EQ(get_attributes(get_path(2, "file")).st_size, kFileSize);
}

TEST_F(SharedMappingTest, LaterRemoteWriteOverridesAStore) {
  const SharedMapping mapping(open_on_node(0), kFileSize);
  mapping.store_text(0, "aa");
  write_at(open_on_node(1), 1, "b");
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(read_prefix(2, 3), "ab.");
}

TEST_F(SharedMappingTest, UnmapPublishesStoresToPagesCachedBeforeTheOpen) {
  const FileDescriptor reader = open_on_node(0, O_RDONLY);
  void* address = ::mmap(nullptr, kFileSize, PROT_READ, MAP_SHARED, reader.get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  EXPECT_EQ(*static_cast<const char*>(address), '.');
  SharedMapping(open_on_node(0), kFileSize).store_text(0, "a");
  EXPECT_EQ(read_prefix(1, 2), "a.");
  EXPECT_EQ(*static_cast<const char*>(address), 'a');
  ::munmap(address, kFileSize);
}

TEST_F(SharedMappingTest, KeepsConcurrentStoresToDifferentBytesOfOnePage) {
  constexpr size_t kWriterCount = kNodeCount + 1;
  std::string expected = generate_data(1, kPageSize / 4);
  {
    std::vector<std::jthread> writers;
    writers.reserve(kWriterCount);
    for (size_t node = 0; node < kNodeCount; ++node) {
      writers.emplace_back([&, node] {
        const SharedMapping mapping(open_on_node(node), kFileSize);
        for (size_t offset = node; offset < expected.size(); offset += kWriterCount) {
          mapping.store_text(offset, expected.substr(offset, 1));
          std::this_thread::sleep_for(500us);  // Lets the others revoke the dirty page.
          EXPECT_EQ(offset % 5 == 0 ? mapping.synchronize() : 0, 0);
          EXPECT_EQ(mapping.load_text(offset, 1), expected.substr(offset, 1));
        }
        EXPECT_EQ(mapping.synchronize(), 0);
      });
    }
    writers.emplace_back([&] {
      const FileDescriptor file = open_on_node(0);
      for (size_t offset = kNodeCount; offset < expected.size(); offset += kWriterCount) {
        write_at(file, offset, expected.substr(offset, 1));
      }
    });
  }
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_TRUE(is_same_data(read_prefix(node, expected.size()), expected));
  }
}

TEST_F(SharedMappingTest, WriteBackDoesNotUndoATruncation) {
  for (const size_t truncating_node : {0, 1}) {
    write_file(get_path(0, "file"), std::string(kFileSize, '.'));
    const SharedMapping mapping(open_on_node(0), kFileSize);
    mapping.store_text(0, std::string(kFileSize, 'a'));
    ASSERT_SYSCALL(::truncate(get_path(truncating_node, "file").c_str(), 3));
    EXPECT_EQ(mapping.synchronize(), 0);
    EXPECT_EQ(read_file(get_path(2, "file")), "aaa");

    mapping.store_text(2, "bb");  // The second byte is past the end of the file.
    ASSERT_SYSCALL(::truncate(get_path(truncating_node, "file").c_str(), 5));
    EXPECT_EQ(mapping.synchronize(), 0);
    EXPECT_EQ(read_file(get_path(2, "file")), std::string("aab\0\0", 5));
  }
}

// The kernel withholds write-backs during a truncation, which waits for the other node's release.
TEST_F(SharedMappingTest, NodesWithDirtyPagesTruncateConcurrently) {
  constexpr size_t kRoundCount = 20;
  {
    std::vector<std::jthread> writers;
    writers.reserve(kNodeCount);
    for (size_t node = 0; node < kNodeCount; ++node) {
      writers.emplace_back([this, node] {
        const FileDescriptor file = open_on_node(node);
        const SharedMapping mapping(file, kPageSize);
        for (size_t round = 0; round < kRoundCount; ++round) {
          mapping.store_text((round * kNodeCount) + node, "a");
          EXPECT_ERRNO(0, ::ftruncate(file.get(), static_cast<off_t>(kPageSize + round)));
        }
        EXPECT_EQ(mapping.synchronize(), 0);
      });
    }
  }
  EXPECT_EQ(read_prefix(0, kRoundCount * kNodeCount), std::string(kRoundCount * kNodeCount, 'a'));
}

TEST_F(SharedMappingTest, SynchronizedStoresSurviveAKill) {
  const SharedMapping mapping(open_on_node(1), kFileSize);
  mapping.store_text(0, "durable");
  ASSERT_EQ(mapping.synchronize(), 0);
  mapping.store_text(7, "lost");
  ASSERT_TRUE(apply_node_action(1, "kill"));
  EXPECT_EQ(read_prefix(0, 7), "durable");
  EXPECT_NE(mapping.synchronize(), 0);
}

// The page lies beyond the size up to which a locked file is flushed periodically.
TEST_F(SharedMappingTest, StoresBeforeAnUnlockOrADowngradeSurviveAKill) {
  constexpr size_t kOffset = 5 * kMiB;
  for (const auto& [index, operation] : {std::pair(1, LOCK_UN), std::pair(2, LOCK_SH)}) {
    const FileDescriptor file = open_on_node(index);
    write_at(file, kOffset, "old");
    const SharedMapping mapping(file, kOffset + 3);
    ASSERT_SYSCALL(::flock(file.get(), LOCK_EX));
    const pid_t daemon_group = ::getpgid(get_status(index).at("pid"));
    ASSERT_GT(daemon_group, 1);
    ASSERT_NE(daemon_group, ::getpgrp());
    mapping.store_text(kOffset, "new");
    ASSERT_SYSCALL(::flock(file.get(), operation));
    // A child process would write the page back when it closes its copy of the descriptor.
    ASSERT_SYSCALL(::kill(-daemon_group, SIGKILL));
    EXPECT_EQ(read_at(open_on_node(0, O_RDONLY), kOffset, 3), "new") << "operation=" << operation;
  }
}

TEST_F(SharedMappingTest, TerminationWritesDirtyPages) {
  const SharedMapping mapping(open_on_node(1), kFileSize);
  mapping.store_text(0, "dirty");
  ASSERT_SYSCALL(::kill(get_status(1).at("pid"), SIGTERM));
  ASSERT_TRUE(wait_for_members(0, kNodeCount - 1));
  EXPECT_EQ(read_prefix(0, 5), "dirty");
}

TEST_F(SharedMappingTest, FencedNodeReportsItsLostStores) {
  const FileDescriptor file = open_on_node(1);  // Without one, this process would get SIGBUS.
  const SharedMapping mapping(file, kFileSize);
  mapping.store_text(0, "stale");
  ASSERT_TRUE(apply_node_action(1, "pause"));
  write_at(open_on_node(0), 0, "new");
  ASSERT_TRUE(apply_node_action(1, "resume"));
  ASSERT_TRUE(wait_for_members(1, kNodeCount));
  EXPECT_EQ(mapping.synchronize(), EIO);
  EXPECT_EQ(read_prefix(2, 5), "new..");

  const SharedMapping new_mapping(open_on_node(1), kFileSize);
  new_mapping.store_text(3, "er");
  EXPECT_EQ(new_mapping.synchronize(), 0);
  EXPECT_EQ(read_prefix(2, 5), "newer");
}

TEST_F(SharedMappingTest, UnlinkedFileStaysShared) {
  const SharedMapping first(open_on_node(0), kFileSize);
  const SharedMapping second(open_on_node(1), kFileSize);
  first.store_text(0, "a");
  ASSERT_SYSCALL(::unlink(get_path(2, "file").c_str()));
  second.store_text(1, "b");
  EXPECT_EQ(first.synchronize(), 0);
  EXPECT_EQ(second.synchronize(), 0);
  EXPECT_EQ(first.load_text(0, 3), "ab.");
  EXPECT_EQ(second.load_text(0, 3), "ab.");
}

TEST_F(SharedMappingTest, ExecutesAProgramWrittenThroughAMapping) {
  const std::string program = read_file("/bin/true");
  {
    const FileDescriptor file = open_file(get_path(0, "true"), O_RDWR | O_CREAT, 0755);
    ASSERT_SYSCALL(::ftruncate(file.get(), static_cast<off_t>(program.size())));
    SharedMapping(file, program.size()).store_text(0, program);
  }
  for (const size_t node : {1, 0}) {
    const Path path = get_path(node, "true");
    const pid_t child = ::fork();
    if (child == 0) {
      ::execl(path.c_str(), "true", nullptr);
      ::_exit(1);
    }
    int status = -1;
    ASSERT_SYSCALL(::waitpid(child, &status, 0));
    EXPECT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace rollfs
