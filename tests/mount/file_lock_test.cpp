// flock and fcntl locks across the mounts of a cluster.
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <thread>

#include "mount/locking_process.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

// Returns the lock that prevents a write lock from `start` to the end of the file.
struct flock get_conflict(const FileDescriptor& file, off_t start = 0) {
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start};
  EXPECT_ERRNO(0, ::fcntl(file.get(), F_GETLK, &lock));
  return lock;
}

class FileLockTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount));
    write_file(get_path(0, "file"), "0");
  }

  [[nodiscard]] FileDescriptor open_on_node(size_t node) const {
    return open_file(get_path(node, "file"), O_RDWR);
  }

  static bool wait_until_unlocked(const FileDescriptor& file) {
    return wait_until([&] { return get_conflict(file).l_type == F_UNLCK; }, kRecoveryTimeout);
  }
};

TEST_F(FileLockTest, RangesSplitMergeAndConvertAcrossNodes) {
  const FileDescriptor holder = open_on_node(0);
  const FileDescriptor other = open_on_node(1);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK, 0, 100), 0);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_RDLCK, 40, 20), 0);
  EXPECT_EQ(set_lock(other, F_SETLK, F_RDLCK, 39, 2), EAGAIN);
  EXPECT_EQ(set_lock(other, F_SETLK, F_RDLCK, 40, 20), 0);
  EXPECT_EQ(set_lock(holder, F_SETLK, F_WRLCK, 40, 20), EAGAIN);
  EXPECT_EQ(set_lock(other, F_SETLK, F_UNLCK), 0);
  EXPECT_EQ(set_lock(holder, F_SETLK, F_WRLCK, 40, 20), 0);
  const struct flock conflict = get_conflict(other, 50);
  EXPECT_EQ(std::tuple(conflict.l_type, conflict.l_start, conflict.l_len, conflict.l_pid),
            std::tuple(F_WRLCK, 0, 100, 0));
  EXPECT_EQ(get_conflict(other, 100).l_type, F_UNLCK);
  EXPECT_ERRNO(0, ::flock(other.get(), LOCK_EX | LOCK_NB));
}

TEST_F(FileLockTest, DescriptionLocksLastUntilTheLastClose) {
  FileDescriptor holder = open_on_node(0);
  ASSERT_EQ(
      LockingProcess([&] { return set_lock(holder, F_OFD_SETLK, F_WRLCK); }).wait_for_result(), 0);
  ASSERT_SYSCALL(::flock(holder.get(), LOCK_SH));
  FileDescriptor duplicate(::dup(holder.get()));
  holder = {};
  for (const size_t node : {0, 0, 1}) {
    const FileDescriptor other = open_on_node(node);
    EXPECT_EQ(set_lock(other, F_OFD_SETLK, F_RDLCK), EAGAIN);
    EXPECT_ERRNO(EAGAIN, ::flock(other.get(), LOCK_EX | LOCK_NB));
  }
  duplicate = {};
  const FileDescriptor other = open_on_node(1);
  EXPECT_EQ(set_lock(other, F_OFD_SETLKW, F_WRLCK), 0);
  EXPECT_ERRNO(0, ::flock(other.get(), LOCK_EX));
}

// Neither the close of a directory nor munmap() waits for the paused daemon.
TEST_F(FileLockTest, LastCloseReleasesTheLockDespiteABacklog) {
  std::optional<SharedMapping> last_reference;
  {
    const FileDescriptor holder = open_on_node(0);
    ASSERT_SYSCALL(::flock(holder.get(), LOCK_EX));
    last_reference.emplace(holder, 1);
  }
  const FileDescriptor other = open_on_node(1);
  EXPECT_ERRNO(EAGAIN, ::flock(other.get(), LOCK_EX | LOCK_NB));  // Moves the token to node 1.
  std::vector<FileDescriptor> directories(900);
  for (FileDescriptor& directory : directories) {
    directory = open_file(get_path(0), O_RDONLY | O_DIRECTORY);
  }
  ASSERT_TRUE(apply_node_action(0, "pause"));
  directories.clear();
  last_reference.reset();
  auto error = std::async(std::launch::async,
                          [&] { return get_errno(::flock(other.get(), LOCK_EX | LOCK_NB)); });
  ASSERT_TRUE(apply_node_action(0, "resume"));
  EXPECT_EQ(error.get(), 0);
}

TEST_F(FileLockTest, ClosingALaterDescriptorReleasesTheLocksOfTheProcess) {
  const FileDescriptor holder = open_on_node(0);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  std::ignore = open_on_node(0);
  EXPECT_EQ(get_conflict(open_on_node(1)).l_type, F_UNLCK);
}

TEST_F(FileLockTest, ClosingADuplicateReleasesTheLocksOfTheProcess) {
  const FileDescriptor holder = open_on_node(0);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  ASSERT_SYSCALL(::close(::dup(holder.get())));
  EXPECT_EQ(get_conflict(open_on_node(1)).l_type, F_UNLCK);
}

TEST_F(FileLockTest, ClosingAnEarlierDescriptorReleasesTheLocksOfTheProcess) {
  FileDescriptor earlier = open_file(get_path(0, "file"), O_RDONLY);
  const FileDescriptor holder = open_on_node(0);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  earlier = {};
  EXPECT_EQ(get_conflict(open_on_node(1)).l_type, F_UNLCK);
}

TEST_F(FileLockTest, LateReleaseOfAnEarlierDescriptorKeepsNewerLocks) {
  FileDescriptor earlier = open_on_node(0);
  ASSERT_EQ(set_lock(earlier, F_SETLK, F_WRLCK), 0);
  std::optional<LockingProcess> inheritor([] { return 0; });
  earlier = {};
  const FileDescriptor later = open_on_node(0);
  ASSERT_EQ(set_lock(later, F_SETLK, F_WRLCK), 0);
  inheritor.reset();
  EXPECT_EQ(get_conflict(open_on_node(1)).l_type, F_WRLCK);
}

TEST_F(FileLockTest, ExitReleasesLocksOnAnInheritedDescriptor) {
  const FileDescriptor shared = open_on_node(0);
  std::optional<LockingProcess> holder([&] { return set_lock(shared, F_SETLK, F_WRLCK); });
  ASSERT_EQ(holder->wait_for_result(), 0);
  EXPECT_EQ(get_conflict(shared).l_pid, holder->get_id());
  holder.reset();
  EXPECT_TRUE(wait_until_unlocked(open_on_node(1)));
}

TEST_F(FileLockTest, LocksSerializeIncrementsFromAllNodes) {
  constexpr size_t kIncrementCount = 20;
  const auto increment_counter = [&](size_t node, bool uses_flock) {
    for (size_t count = 0; count < kIncrementCount; ++count) {
      const FileDescriptor file = open_on_node(node);
      ASSERT_EQ(uses_flock ? get_errno(::flock(file.get(), LOCK_EX))
                           : set_lock(file, F_OFD_SETLKW, F_WRLCK),
                0);
      write_at(file, 0, std::to_string(std::stoul(read_all(file)) + 1));
    }
  };
  for (const bool uses_flock : {false, true}) {
    std::vector<std::jthread> threads;
    threads.reserve(2 * kNodeCount);
    for (size_t index = 0; index < 2 * kNodeCount; ++index) {
      threads.emplace_back(increment_counter, index % kNodeCount, uses_flock);
    }
  }
  EXPECT_EQ(read_file(get_path(0, "file")), std::to_string(4 * kNodeCount * kIncrementCount));
}

TEST_F(FileLockTest, DeadlockFailsOneOfTheCalls) {
  const auto wait_for_byte = [](const FileDescriptor& file, off_t offset) {
    const int result = set_lock(file, F_SETLKW, F_WRLCK, offset, 1);
    return result + set_lock(file, F_SETLK, F_UNLCK);
  };
  for (const size_t child_node : {0, 1}) {
    const FileDescriptor file = open_on_node(0);
    const FileDescriptor other = open_on_node(child_node);
    ASSERT_EQ(set_lock(file, F_SETLK, F_WRLCK, 0, 1), 0);
    const LockingProcess child([&] {
      return set_lock(other, F_SETLK, F_WRLCK, 1, 1) != 0 ? -1 : wait_for_byte(other, 0);
    });
    ASSERT_TRUE(wait_until([&] { return get_conflict(file).l_type == F_WRLCK; }, kRecoveryTimeout));
    const int result = wait_for_byte(file, 1);
    EXPECT_THAT((std::array{result, child.wait_for_result().value_or(-1)}),
                testing::UnorderedElementsAre(0, EDEADLK));
  }
}

TEST_F(FileLockTest, SignalInterruptsAWait) {
  const FileDescriptor holder = open_on_node(0);
  const FileDescriptor other = open_on_node(1);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  const LockingProcess interrupted([&] {
    struct sigaction action{};
    action.sa_handler = [](int) {};
    ::sigaction(SIGURG, &action, nullptr);
    return set_lock(other, F_SETLKW, F_WRLCK);
  });
  {
    const LockingProcess killed([&] { return set_lock(other, F_SETLKW, F_WRLCK); });
    EXPECT_TRUE(killed.is_waiting());
    EXPECT_EQ(read_all(other), "0");
  }
  std::optional<int> result;
  for (int count = 0; count < 100 && !result; ++count) {
    interrupted.send_signal(SIGURG);
    result = interrupted.wait_for_result(kWaitObservationPeriod);
  }
  EXPECT_EQ(result, EINTR);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_UNLCK), 0);
  EXPECT_EQ(set_lock(open_on_node(2), F_SETLK, F_WRLCK), 0);
}

TEST_F(FileLockTest, SpaceReturnsAfterTheHolderOfADeletedFileIsKilled) {
  constexpr uint64_t kFileSize = 32 * kMiB;
  const uint64_t threshold = get_free_size(get_path(2)) - (kFileSize / 2);
  write_file(get_path(0, "file"), generate_data(1, kFileSize));
  FileDescriptor file;  // Only the child opens it.
  std::optional<LockingProcess> holder([&] {
    file = open_on_node(1);
    return set_lock(file, F_SETLK, F_WRLCK) + get_errno(::flock(file.get(), LOCK_EX));
  });
  ASSERT_EQ(holder->wait_for_result(), 0);
  EXPECT_EQ(get_conflict(open_on_node(2)).l_type, F_WRLCK);
  ASSERT_SYSCALL(::unlink(get_path(0, "file").c_str()));
  ASSERT_TRUE(wait_until([&] { return get_free_size(get_path(2)) < threshold; }, kRecoveryTimeout));
  holder.reset();
  EXPECT_TRUE(wait_until([&] { return get_free_size(get_path(2)) > threshold; }, kRecoveryTimeout));
}

TEST_F(FileLockTest, WaiterSucceedsAfterTheHoldersNodeIsKilled) {
  const FileDescriptor holder = open_on_node(0);
  const FileDescriptor other = open_on_node(1);
  ASSERT_SYSCALL(::flock(holder.get(), LOCK_EX));
  write_at(holder, 0, "1");
  const LockingProcess waiter([&] { return get_errno(::flock(other.get(), LOCK_EX)); });
  EXPECT_TRUE(waiter.is_waiting());
  ASSERT_TRUE(apply_node_action(0, "kill"));
  EXPECT_EQ(waiter.wait_for_result(), 0);
  EXPECT_EQ(read_all(other), "1");
}

TEST_F(FileLockTest, WaiterDoesNotDelayTheStopOfItsNode) {
  const FileDescriptor holder = open_on_node(0);
  const FileDescriptor other = open_on_node(1);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(set_lock(other, F_SETLK, F_WRLCK, 1, 1), 0);
  const LockingProcess waiter([&] { return set_lock(other, F_SETLKW, F_WRLCK, 0, 1); });
  EXPECT_TRUE(waiter.is_waiting());
  ASSERT_TRUE(apply_node_action(1, "stop"));
  EXPECT_EQ(waiter.wait_for_result(), ECONNABORTED);  // The unmount is forced.
  EXPECT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
}

TEST_F(FileLockTest, TerminationOfTheDaemonFailsAWaiter) {
  const FileDescriptor holder = open_on_node(0);
  const FileDescriptor other = open_on_node(1);
  ASSERT_SYSCALL(::flock(holder.get(), LOCK_EX));
  const LockingProcess waiter([&] { return get_errno(::flock(other.get(), LOCK_EX)); });
  EXPECT_TRUE(waiter.is_waiting());
  ASSERT_SYSCALL(::kill(get_status(1).at("pid").get<pid_t>(), SIGTERM));
  EXPECT_EQ(waiter.wait_for_result(), ENOTCONN);
  EXPECT_TRUE(wait_for_members(0, kNodeCount - 1));
}

TEST_F(FileLockTest, RejoinFailsDescriptorsWithLostLocksAndKeepsWaiters) {
  write_file(get_path(0, "other"), "");
  const FileDescriptor blocker = open_file(get_path(2, "other"), O_RDWR);
  const FileDescriptor blocked = open_file(get_path(1, "other"), O_RDWR);
  ASSERT_SYSCALL(::flock(blocker.get(), LOCK_EX));
  const LockingProcess waiter([&] { return get_errno(::flock(blocked.get(), LOCK_EX)); });
  const FileDescriptor holder = open_on_node(1);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  EXPECT_TRUE(waiter.is_waiting());

  ASSERT_TRUE(apply_node_action(1, "pause"));
  EXPECT_EQ(set_lock(open_on_node(0), F_SETLKW, F_WRLCK), 0);
  ASSERT_TRUE(apply_node_action(1, "resume"));
  ASSERT_TRUE(wait_for_members(1, kNodeCount));
  EXPECT_ERRNO(EIO, ::write(holder.get(), "1", 1));
  EXPECT_EQ(set_lock(holder, F_SETLK, F_UNLCK), EIO);
  EXPECT_EQ(set_lock(open_on_node(1), F_SETLKW, F_WRLCK), 0);

  EXPECT_TRUE(waiter.is_waiting());
  ASSERT_SYSCALL(::flock(blocker.get(), LOCK_UN));
  EXPECT_EQ(waiter.wait_for_result(), 0);
}

}  // namespace
}  // namespace rollfs
