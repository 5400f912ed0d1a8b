// Stores to shared mappings, as seen by other nodes and by the calls that do not read pages.
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "mount/cluster_fixture.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 3;
constexpr size_t kPageSize = 4096;
constexpr size_t kFileSize = 64 * kPageSize;

// Runs `function` in a child process.
pid_t start_process(const std::function<void()>& function) {
  const pid_t child = ::fork();
  if (child == 0) {
    std::ignore = ::signal(SIGBUS, SIG_DFL);  // A sanitizer handles it.
    function();
    ::_exit(0);
  }
  return child;
}

// Returns the signal that ended `child`, or 0.
int wait_for_signal(pid_t child) {
  int status = 0;
  EXPECT_EQ(::waitpid(child, &status, 0), child);
  return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
}

struct stat get_file_status(const FileDescriptor& file) {
  struct stat status{};
  EXPECT_EQ(::fstat(file.get(), &status), 0);
  return status;
}

std::pair<time_t, int64_t> get_modification_time(const struct stat& status) {
  return {status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

class MappingCoherenceTest : public ClusterFixture {
 protected:
  void SetUp() override {
    if (!can_map_shared()) {
      GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
    }
    ClusterFixture::SetUp();
    if (!IsSkipped()) {
      ASSERT_TRUE(start_cluster(kNodeCount, "--size 256M"));
      ASSERT_SYSCALL(::ftruncate(open_on_node(0, O_RDWR | O_CREAT).get(), kFileSize));
    }
  }

  [[nodiscard]] FileDescriptor open_on_node(size_t index, int flags = O_RDWR) const {
    return open_file(get_path(index, "file"), flags);
  }

  void fill_volume() const {
    const FileDescriptor filler = open_file(get_path(1, "filler"), O_WRONLY | O_CREAT);
    for (const size_t size : {size_t{kMiB}, kPageSize}) {
      const std::string data(size, 'f');
      while (::write(filler.get(), data.data(), data.size()) > 0) {
      }
    }
  }

  // After a loss of stores, each hole of the file would give EIO.
  void fill_file() const { write_at(open_on_node(0), 0, std::string(kFileSize, '\0')); }

  // The write returns once node 1 has been fenced.
  void fence_node_1() const {
    ASSERT_TRUE(apply_node_action(1, "pause"));
    write_at(open_on_node(0), 0, "new");
    ASSERT_TRUE(apply_node_action(1, "resume"));
    ASSERT_TRUE(wait_for_members(1, kNodeCount));
  }
};

TEST_F(MappingCoherenceTest, StoreIsVisibleEverywhereAtOnce) {
  const SharedMapping first(open_on_node(0), kFileSize);
  const SharedMapping second(open_on_node(1), kFileSize);
  const FileDescriptor reader = open_on_node(2, O_RDONLY);
  for (const std::string text : {"a", "b", "c"}) {
    first.store_text(0, text);
    EXPECT_EQ(second.load_text(0, 1), text);
    second.store_text(1, text);
    EXPECT_EQ(read_at(reader, 0, 2), text + text);
  }
}

TEST_F(MappingCoherenceTest, AtomicInstructionsSpanNodes) {
  constexpr uint64_t kIncrementCount = 300;
  {
    std::vector<std::jthread> threads;
    threads.reserve(kNodeCount);
    for (size_t node = 0; node < kNodeCount; ++node) {
      threads.emplace_back([this, node] {
        const SharedMapping mapping(open_on_node(node), kFileSize);
        const std::atomic_ref counter(*reinterpret_cast<uint64_t*>(mapping.get_address()));
        for (uint64_t count = 0; count < kIncrementCount; ++count) {
          ++counter;
          std::this_thread::sleep_for(200us);  // Lets the others recall the page.
        }
      });
    }
  }
  uint64_t counter = 0;
  ASSERT_EQ(::pread(open_on_node(0).get(), &counter, sizeof(counter), 0), sizeof(counter));
  EXPECT_EQ(counter, kNodeCount * kIncrementCount);
}

TEST_F(MappingCoherenceTest, SeekAndBlockCountIncludeStores) {
  for (const size_t node : {0, 1}) {
    const size_t offset = (10 - node) * kPageSize;
    const SharedMapping mapping(open_on_node(0), kFileSize);
    const FileDescriptor file = open_on_node(node, O_RDONLY);
    const blkcnt_t block_count = get_file_status(file).st_blocks;
    mapping.store_text(offset, "a");
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_DATA), offset);
    mapping.store_text(offset + (20 * kPageSize), "b");
    EXPECT_EQ(get_file_status(file).st_blocks, block_count + (2 * kPageSize / 512));
  }
}

TEST_F(MappingCoherenceTest, ModificationTimeChangesOnlyAfterAStore) {
  constexpr std::array<timespec, 2> kTimes{timespec{1000, 0}, timespec{1000, 0}};
  const FileDescriptor file = open_on_node(0);
  {
    const SharedMapping mapping(file, kFileSize);
    auto time = get_modification_time(get_file_status(file));
    for (const char* text : {"a", "b"}) {
      mapping.store_text(0, text);
      EXPECT_GT(get_modification_time(get_file_status(file)), time);
      time = get_modification_time(get_file_status(file));
      EXPECT_EQ(mapping.load_text(0, 1), text);
      EXPECT_EQ(mapping.synchronize(), 0);
      EXPECT_EQ(get_modification_time(get_attributes(get_path(1, "file"))), time);
    }
    mapping.store_text(0, "c");
    ASSERT_SYSCALL(::futimens(file.get(), kTimes.data()));
  }
  EXPECT_EQ(get_attributes(get_path(1, "file")).st_mtime, 1000);
}

// A page that is read during a write() must not undo it later.
TEST_F(MappingCoherenceTest, StoresAndWritesShareAPageOnOneNode) {
  constexpr size_t kWriteCount = 500;
  const FileDescriptor file = open_on_node(0);
  const SharedMapping mapping(file, kFileSize);
  {
    const std::jthread storer([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        mapping.store_text(kPageSize - 1, "s");
      }
    });
    for (size_t offset = 0; offset < kWriteCount; ++offset) {
      write_at(file, offset, "w");
    }
  }
  EXPECT_EQ(read_at(open_on_node(1), 0, kWriteCount), std::string(kWriteCount, 'w'));
}

TEST_F(MappingCoherenceTest, CopyKeepsStoresBesideItsTargetRange) {
  constexpr off_t kCopyCount = 500;
  write_file(get_path(0, "source"), "c");
  const FileDescriptor source = open_file(get_path(0, "source"), O_RDONLY);
  const FileDescriptor file = open_on_node(0);
  const SharedMapping mapping(file, kFileSize);
  const std::atomic_ref counter(
      *reinterpret_cast<uint64_t*>(mapping.get_address() + kPageSize - 8));
  uint64_t increment_count = ++counter;
  {
    const std::jthread storer([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++increment_count) {
        ++counter;
      }
    });
    for (off_t offset = 0; offset < kCopyCount;) {
      off_t source_offset = 0;
      ASSERT_EQ(::copy_file_range(source.get(), &source_offset, file.get(), &offset, 1, 0), 1);
    }
  }
  EXPECT_EQ(counter.load(), increment_count);
  EXPECT_EQ(mapping.load_text(0, kCopyCount), std::string(kCopyCount, 'c'));
}

// A flush must not wait for a truncation that waits for a node whose write waits for the flush.
TEST_F(MappingCoherenceTest, MixedCallsOnAllNodesKeepEveryStore) {
  constexpr uint64_t kRoundCount = 60;
  {
    std::vector<std::jthread> threads;
    for (size_t node = 0; node < kNodeCount; ++node) {
      threads.emplace_back([this, node] {
        const SharedMapping mapping(open_on_node(node), kPageSize);
        const std::atomic_ref counter(*reinterpret_cast<uint64_t*>(mapping.get_address()));
        for (uint64_t round = 0; round < 4 * kRoundCount; ++round) {
          ++counter;
          std::this_thread::sleep_for(500us);
        }
      });
      threads.emplace_back([this, node] {
        const FileDescriptor file = open_on_node(node);
        for (uint64_t round = 0; round < kRoundCount; ++round) {
          write_at(file, 8 + (round * kNodeCount) + node, "w");
        }
      });
      threads.emplace_back([this, node] {
        const FileDescriptor file = open_on_node(node);
        for (uint64_t round = 0; round < kRoundCount; ++round) {
          EXPECT_ERRNO(0, ::ftruncate(file.get(),
                                      static_cast<off_t>(kPageSize + (round % 7 * 1000) + node)));
          EXPECT_GE(get_attributes(get_path(node, "file")).st_size, kPageSize);
        }
      });
    }
  }
  const FileDescriptor file = open_on_node(0);
  uint64_t counter = 0;
  ASSERT_EQ(::pread(file.get(), &counter, sizeof(counter), 0), sizeof(counter));
  EXPECT_EQ(counter, 4 * kRoundCount * kNodeCount);
  EXPECT_EQ(read_at(file, 8, kRoundCount * kNodeCount), std::string(kRoundCount * kNodeCount, 'w'));
}

// One of the nodes masters the lock, and gets the writes of the others forwarded.
TEST_F(MappingCoherenceTest, StoresDoNotUndoForwardedWrites) {
  constexpr size_t kWriteCount = 200;
  for (size_t node = 0; node < kNodeCount; ++node) {
    const char letter = static_cast<char>('a' + node);
    const SharedMapping mapping(open_on_node(node), kFileSize);
    {
      const std::jthread storer([&](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(100us)) {
          mapping.store_text(kPageSize - 1, "s");
        }
      });
      const std::array files{open_on_node((node + 1) % kNodeCount, O_WRONLY),
                             open_on_node((node + 2) % kNodeCount, O_WRONLY)};
      for (size_t offset = 0; offset < kWriteCount; ++offset) {
        write_at(files.at(offset % files.size()), offset, std::string(1, letter));
      }
    }
    EXPECT_EQ(mapping.load_text(0, kWriteCount), std::string(kWriteCount, letter));
  }
}

TEST_F(MappingCoherenceTest, StoresToPagesThatWereReadSurviveAFullVolume) {
  const std::string expected(kFileSize, 'a');
  const SharedMapping mapping(open_on_node(0), kFileSize);
  mapping.store_text(0, expected);
  fill_volume();
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_TRUE(is_same_data(read_file(get_path(2, "file")), expected));

  mapping.store_text(0, std::string(kFileSize, 'b'));  // An overwrite needs no space.
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_TRUE(is_same_data(read_file(get_path(2, "file")), std::string(kFileSize, 'b')));
}

TEST_F(MappingCoherenceTest, StoreToAHoleOfAFullVolumeRaisesASignal) {
  constexpr size_t kSize = 16 * kMiB;
  const FileDescriptor file = open_on_node(0);
  ASSERT_SYSCALL(::ftruncate(file.get(), kSize));
  fill_volume();
  const SharedMapping mapping(file, kSize);
  EXPECT_EQ(wait_for_signal(start_process([&] { std::fill_n(mapping.get_address(), kSize, 'a'); })),
            SIGBUS);
  EXPECT_EQ(mapping.synchronize(), 0);  // Every store that was executed is kept.
}

TEST_F(MappingCoherenceTest, LostStoresFailTheNextAccessAndTheClose) {
  fill_file();
  const FileDescriptor file = open_on_node(1);
  const SharedMapping mapping(file, kFileSize);
  mapping.store_text(0, "stale");
  fence_node_1();
  EXPECT_EQ(read_at(open_on_node(2), 0, 4), std::string("new\0", 4));
  // A system call reports a failed page fault as EFAULT.
  const FileDescriptor copy = open_file(get_path(2, "copy"), O_WRONLY | O_CREAT);
  EXPECT_ERRNO(EFAULT, ::write(copy.get(), mapping.get_address(), 1));
  EXPECT_ERRNO(EIO, ::close(::dup(file.get())));  // As in a child process.
  EXPECT_ERRNO(EIO, ::close(::dup(file.get())));
  EXPECT_EQ(mapping.synchronize(), EIO);
  EXPECT_ERRNO(0, ::close(::dup(file.get())));
  EXPECT_EQ(mapping.load_text(0, 3), "new");
}

// Each job ignores the failure of its close().
TEST_F(MappingCoherenceTest, LostStoresFailEachWayToPublishTheFile) {
  fill_file();
  const std::array names{"file", "reopened", "renamed"};
  std::deque<FileDescriptor> files;
  std::deque<SharedMapping> mappings;
  for (const char* name : names) {
    files.push_back(open_file(get_path(1, name), O_RDWR | O_CREAT));
    ASSERT_SYSCALL(::ftruncate(files.back().get(), kFileSize));
    mappings.emplace_back(files.back(), kFileSize).store_text(0, "stale");
  }
  fence_node_1();
  mappings.clear();
  EXPECT_ERRNO(EIO, ::fsync(files.front().get()));
  files.clear();
  EXPECT_ERRNO(EIO, ::fsync(open_file(get_path(1, "reopened"), O_RDWR).get()));
  EXPECT_ERRNO(EIO, ::rename(get_path(1, "renamed").c_str(), get_path(1, "frame").c_str()));
}

TEST_F(MappingCoherenceTest, LostStoresSignalAProcessWithoutADescriptor) {
  fill_file();
  const pid_t child = start_process([&] {
    const SharedMapping mapping(open_on_node(1), kFileSize);
    mapping.store_text(0, "stale");
    std::ignore = ::raise(SIGSTOP);
    std::this_thread::sleep_for(kRecoveryTimeout);
    ::_exit(0);
  });
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, WUNTRACED), child);
  ASSERT_SYSCALL(::kill(child, SIGCONT));
  fence_node_1();
  EXPECT_EQ(wait_for_signal(child), SIGBUS);
  EXPECT_ERRNO(EIO, ::rename(get_path(1, "file").c_str(), get_path(1, "published").c_str()));
}

}  // namespace
}  // namespace rollfs
