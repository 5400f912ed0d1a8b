// What processes may do after their node has lost a file lock.
#include <sys/file.h>

#include "mount/locking_process.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

class LostFileLockTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount));
    write_file(get_path(0, "lock"), "");
    ASSERT_SYSCALL(::pipe(start_pipe_.data()));
  }
  void TearDown() override {
    std::ranges::for_each(start_pipe_, ::close);
    ClusterFixture::TearDown();
  }

  // In a child process of node 1.
  [[nodiscard]] int open_lock_file() const { return ::open(get_path(1, "lock").c_str(), O_RDWR); }
  [[nodiscard]] int change_volume() const {
    return get_errno(::mkdir(get_path(1, std::to_string(::getpid())).c_str(), S_IRWXU));
  }
  void wait_for_start() const {
    char byte = 0;
    std::ignore = ::read(start_pipe_[0], &byte, 1);
  }
  static int run_in_child(const std::function<int()>& function) {
    return LockingProcess(function).wait_for_result().value_or(ETIMEDOUT);
  }

  // Waits until a child holds the lock, and fences its node.
  void lose_lock() {
    const FileDescriptor file = open_file(get_path(0, "lock"), O_RDWR);
    ASSERT_TRUE(wait_until(
        [&] { return ::flock(file.get(), LOCK_SH | LOCK_NB) != 0 || ::flock(file.get(), LOCK_UN); },
        kRecoveryTimeout));
    ASSERT_TRUE(apply_node_action(1, "pause"));
    ASSERT_SYSCALL(::flock(file.get(), LOCK_EX));
    ASSERT_TRUE(apply_node_action(1, "resume"));
    ASSERT_TRUE(wait_for_members(1, kNodeCount));
  }
  void start_child() const { ASSERT_EQ(::write(start_pipe_[1], "", 1), 1); }

  // Returns the result of `function` in a process that has lost its lock on the descriptor.
  std::optional<int> run_after_loss(const std::function<int(int)>& function) {
    const LockingProcess holder([&] {
      const int descriptor = open_lock_file();
      ::flock(descriptor, LOCK_EX);
      wait_for_start();
      return function(descriptor);
    });
    lose_lock();
    handle_loss_();
    start_child();
    return holder.wait_for_result();
  }

  std::function<void()> handle_loss_ = [] {};

 private:
  std::array<int, 2> start_pipe_{};
};

TEST_F(LostFileLockTest, HolderCannotChangeAnotherFile) {
  EXPECT_EQ(run_after_loss([&](int) { return change_volume(); }), EIO);
}

TEST_F(LostFileLockTest, CloseReportsTheLossAndDoesNotLiftTheBarrier) {
  EXPECT_EQ(run_after_loss([&](int descriptor) {
              return get_errno(::close(descriptor)) == EIO ? change_volume() : EINVAL;
            }),
            EIO);
}

TEST_F(LostFileLockTest, ChildThatInheritsTheDescriptorCannotChangeTheVolume) {
  EXPECT_EQ(run_after_loss([&](int) {
              return run_in_child([&] { return open_lock_file() < 0 ? errno : change_volume(); });
            }),
            EIO);
}

TEST_F(LostFileLockTest, NewHolderAndItsChildrenCanChangeTheVolume) {
  handle_loss_ = [&] {
    EXPECT_EQ(run_in_child([&] { return change_volume(); }), 0);
    EXPECT_EQ(run_in_child([&] {
                return ::flock(open_lock_file(), LOCK_EX) != 0
                           ? errno
                           : run_in_child([&] { return change_volume(); }) + change_volume();
              }),
              0);
  };
  EXPECT_EQ(run_after_loss([&](int) { return change_volume(); }), EIO);
}

TEST_F(LostFileLockTest, HolderCannotStoreToAPageThatAnotherProcessHasRead) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
  }
  write_file(get_path(0, "data"), "old");
  const auto open_data = [&] { return open_file(get_path(1, "data"), O_RDWR); };
  const LockingProcess holder([&] {
    const FileDescriptor file = open_data();
    const SharedMapping mapping(file, 3);
    std::ignore = ::signal(SIGBUS, ::_exit);
    ::flock(open_lock_file(), LOCK_EX);
    wait_for_start();
    mapping.store_text(0, "new");
    return 0;
  });
  lose_lock();
  const SharedMapping mapping(open_data(), 3);
  EXPECT_EQ(mapping.load_text(0, 3), "old");
  start_child();
  EXPECT_EQ(holder.wait_for_result(), std::nullopt);
  EXPECT_EQ(read_file(get_path(0, "data")), "old");
}

TEST_F(LostFileLockTest, BarrierSurvivesALiveUpgrade) {
  handle_loss_ = [&] {
    EXPECT_TRUE(has_succeeded(run_rollfs(
        fmt::format("upgrade node '{}' --binary '{}'", get_path(1).string(), ROLLFS_EXECUTABLE))));
  };
  EXPECT_EQ(run_after_loss([&](int) { return change_volume(); }), EIO);
}

}  // namespace
}  // namespace rollfs
