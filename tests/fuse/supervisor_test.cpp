#include "daemon/supervisor/supervisor.h"

#include <sys/mount.h>
#include <sys/wait.h>

#include <fstream>
#include <future>

#include "daemon/supervisor/background_process.h"
#include "fuse/manual_lease.h"
#include "fuse/memory_filesystem.h"
#include "fuse/posix_calls.h"
#include "fuse/session/session.h"
#include "support/mount_namespace.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

constexpr Duration kLeaseDuration = 1s;

Task<> renew_lease(EventLoop& loop, ManualLease& lease) {
  while (true) {
    lease.set_expiry(loop.get_time() + kLeaseDuration);
    co_await sleep_for(loop, kLeaseDuration / 10);
  }
}

Task<Result<>> serve_filesystem(Reactor& reactor, const DaemonContext& context,
                                MemoryFilesystem& filesystem, FuseSession& session) {
  EventLoop& loop = reactor.get_environment().loop;
  ManualLease lease;
  TaskScope tasks(loop);
  tasks.spawn_inline(renew_lease(loop, lease));
  tasks.spawn(session.attach_filesystem(filesystem));
  context.report_ready();
  co_return co_await session.serve_requests(lease);
}

// Serves the file "pid", which holds the process identifier of the daemon. SIGTERM kills it.
Result<> run_memory_daemon(const DaemonContext& context) {
  const sigset_t signals = get_termination_signals();
  ::sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  MemoryFilesystem filesystem;
  filesystem.add_file(kRootInode, "pid", {.mode = S_IFREG | 0444}).data =
      std::to_string(::getpid());
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  const std::unique_ptr<FuseSession> session =
      TRY(FuseSession::create(*reactor, context.channel, context.shared_state, {}));
  return reactor->run(serve_filesystem(*reactor, context, filesystem, *session));
}

// Dies while another thread is blocked in an invalidation, behind a page READ that it never
// answers.
Result<> run_daemon_that_dies_blocked(const DaemonContext& context) {
  MemoryFilesystem filesystem;
  filesystem.add_file(kRootInode, "file", {.mode = S_IFREG | 0444}).data = "data";
  filesystem.block_calls("read");
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  const std::unique_ptr<FuseSession> session =
      TRY(FuseSession::create(*reactor, context.channel, context.shared_state, {}));
  std::thread([&] {
    const auto is_read_blocked = [&] {
      std::promise<bool> result;
      reactor->post([&] { result.set_value(filesystem.get_blocked_call_count() > 0); });
      return result.get_future().get();
    };
    CHECK(wait_until(is_read_blocked));
    std::thread([&] { context.channel.invalidate_pages(FUSE_ROOT_ID + 1, {}); }).detach();
    std::this_thread::sleep_for(100ms);
    ::kill(::getpid(), SIGKILL);
  }).detach();
  return reactor->run(serve_filesystem(*reactor, context, filesystem, *session));
}

class SupervisorTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!can_mount()) {
      GTEST_SKIP() << "mounting requires root and /dev/fuse";
    }
    mountpoint_ = create_mountpoint();
    log_path_ = mountpoint_.string() + ".log";
    // The supervisor is a child of the test, and reports its pid through this pipe.
    std::array<int, 2> pipe{};
    ASSERT_EQ(::pipe2(pipe.data(), O_CLOEXEC), 0);
    pid_reader_ = FileDescriptor(pipe[0]);
    pid_writer_ = FileDescriptor(pipe[1]);
  }

  void TearDown() override {
    if (mountpoint_.empty()) {
      return;
    }
    ::umount2(mountpoint_.c_str(), MNT_FORCE | MNT_DETACH);
    if (supervisor_ != 0) {
      ::kill(-supervisor_, SIGKILL);
      wait_for_supervisor();
    }
    std::filesystem::remove(mountpoint_);
    std::filesystem::remove(log_path_);
  }

  Result<> start_mount(const std::function<Result<>(const DaemonContext&)>& run_daemon) {
    Result<> result = start_background_process(log_path_, [&](const auto& report_ready) {
      const pid_t pid = ::getpid();
      CHECK(::write(pid_writer_.get(), &pid, sizeof(pid)) == sizeof(pid));
      return run_supervisor({.source = "memory", .mountpoint = mountpoint_},
                            {.run_daemon = run_daemon, .handle_ready = report_ready});
    });
    CHECK(::read(pid_reader_.get(), &supervisor_, sizeof(pid_t)) == sizeof(pid_t));
    return result;
  }

  // Returns the wait status, or -1 after a timeout.
  int wait_for_supervisor() {
    int status = -1;
    if (wait_until([&] { return ::waitpid(supervisor_, &status, WNOHANG) == supervisor_; })) {
      supervisor_ = 0;
    }
    return status;
  }

  [[nodiscard]] FileDescriptor open_file(const std::string& name, int flags = O_RDONLY) const {
    return FileDescriptor(::open((mountpoint_ / name).c_str(), flags | O_CLOEXEC, 0644));
  }

  static std::string read_file(const std::filesystem::path& path) {
    std::ostringstream text;
    text << std::ifstream(path).rdbuf();
    return text.str();
  }

  [[nodiscard]] bool is_mounted() const {
    return read_file("/proc/self/mounts").find("memory " + mountpoint_.string() + " fuse.rollfs") !=
           std::string::npos;
  }

  std::filesystem::path mountpoint_;
  std::filesystem::path log_path_;
  pid_t supervisor_ = 0;

 private:
  FileDescriptor pid_reader_;
  FileDescriptor pid_writer_;
};

TEST_F(SupervisorTest, ExitsAfterALazyUnmountOnceTheLastFileIsClosed) {
  ASSERT_OK(start_mount(run_memory_daemon));
  EXPECT_TRUE(is_mounted());
  FileDescriptor file = open_file("pid");
  ASSERT_EQ(::umount2(mountpoint_.c_str(), MNT_DETACH), 0);
  EXPECT_GT(std::stoi(read_text(file)), 0);
  file = {};
  EXPECT_EQ(wait_for_supervisor(), 0);
}

TEST_F(SupervisorTest, FailedStartReportsTheCauseAndLeavesNoMount) {
  const Result<> result = start_mount(
      [](const DaemonContext&) -> Result<> { return make_error(EINVAL, "not a rollfs volume"); });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "not a rollfs volume");
  EXPECT_FALSE(is_mounted());
}

TEST_F(SupervisorTest, RefusesAMountpointThatIsMissingOrInUse) {
  EXPECT_EQ(get_error_code(KernelMount::create({.mountpoint = mountpoint_ / "missing"})), ENOENT);
  ASSERT_OK(start_mount(run_memory_daemon));
  EXPECT_EQ(get_error_code(KernelMount::create({.mountpoint = mountpoint_})), EBUSY);
}

TEST_F(SupervisorTest, ForwardsTerminationAndUnmounts) {
  ASSERT_OK(start_mount(run_memory_daemon));
  const FileDescriptor file = open_file("pid");
  ASSERT_EQ(::kill(supervisor_, SIGTERM), 0);
  EXPECT_NE(wait_for_supervisor(), -1);
  EXPECT_THAT(read_file(log_path_), HasSubstr("signal 15"));
  EXPECT_FALSE(is_mounted());
  EXPECT_EQ(read_text(file), "<ENOTCONN>");
}

TEST_F(SupervisorTest, DropsPagesAndFailsCallsAfterTheDaemonIsKilled) {
  ASSERT_OK(start_mount(run_memory_daemon));
  const FileDescriptor file = open_file("pid");
  const PrivateMapping mapping(file, 1);
  ASSERT_NE(mapping.read_byte(0), 0);
  ASSERT_EQ(::kill(std::stoi(read_text(file)), SIGKILL), 0);
  EXPECT_EQ(wait_for_supervisor(), W_EXITCODE(1, 0));
  EXPECT_THAT(read_file(log_path_), HasSubstr("signal 9"));
  EXPECT_TRUE(is_mounted());
  EXPECT_FALSE(mapping.is_first_page_cached());
  EXPECT_EQ(read_text(file), "<ENOTCONN>");
}

TEST_F(SupervisorTest, AbortsTheConnectionOfADaemonThatCannotExit) {
  ASSERT_OK(start_mount(run_daemon_that_dies_blocked));
  const FileDescriptor file = open_file("file");
  ASSERT_EQ(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_WILLNEED), 0);
  EXPECT_EQ(wait_for_supervisor(), W_EXITCODE(1, 0));
  EXPECT_THAT(read_file(log_path_), HasSubstr("signal 9"));
}

TEST_F(SupervisorTest, DropsPagesWhenTheLeaseOfAStoppedDaemonExpires) {
  ASSERT_OK(start_mount(run_memory_daemon));
  const FileDescriptor file = open_file("pid");
  const std::string pid = read_text(file);
  const PrivateMapping mapping(file, 1);
  ASSERT_EQ(mapping.read_byte(0), pid[0]);
  ASSERT_EQ(::kill(std::stoi(pid), SIGSTOP), 0);
  EXPECT_TRUE(wait_until([&] { return !mapping.is_first_page_cached(); }));
  ASSERT_EQ(::kill(std::stoi(pid), SIGCONT), 0);
  EXPECT_EQ(mapping.read_byte(0), pid[0]);
}

}  // namespace
}  // namespace rollfs
