// Signals to a process that waits for a request.
#include <sys/wait.h>

#include <csignal>

#include "fuse/host/fatal_signal.h"
#include "fuse/mounted_session.h"
#include "fuse/state/write_back_barrier.h"

namespace rollfs {
namespace {

std::string make_status(uint64_t pending, std::string_view other_field = "SigQ:\t0/1") {
  return fmt::format("Name:\tjob\nShdPnd:\t{:016x}\n{}\n", pending, other_field);
}

TEST(FatalSignalTest, OnlyASignalThatEndsTheProcessIsFatal) {
  constexpr uint64_t kTerminate = 1U << (SIGTERM - 1U);
  constexpr uint64_t kKill = 1U << (SIGKILL - 1U);
  EXPECT_TRUE(shows_fatal_signal(make_status(kTerminate)));
  EXPECT_TRUE(shows_fatal_signal(make_status(0, "SigPnd:\t0000000000000100")));
  EXPECT_TRUE(shows_fatal_signal(make_status(kKill, "TracerPid:\t7")));
  EXPECT_FALSE(shows_fatal_signal(make_status(kTerminate, "TracerPid:\t7")));
  for (const std::string field : {"SigBlk", "SigIgn", "SigCgt"}) {
    EXPECT_FALSE(shows_fatal_signal(make_status(kTerminate, field + ":\t0000000000004000")));
  }
  EXPECT_FALSE(shows_fatal_signal(make_status(1U << (SIGTSTP - 1U))));
  EXPECT_FALSE(shows_fatal_signal(make_status(0)));
  EXPECT_FALSE(has_fatal_signal(0));
}

class KilledCallerTest : public MountedSession {
 protected:
  void SetUp() override {
    MountedSession::SetUp();
    if (!IsSkipped()) {
      file_ = open_file("file", O_RDWR | O_CREAT);
    }
  }

  void TearDown() override {
    file_ = {};
    MountedSession::TearDown();
  }

  // Starts a process that handles SIGUSR1 without SA_RESTART, and exits with the errno of `call`.
  // Returns once its request with `opcode` has arrived.
  pid_t start_caller(fuse_opcode opcode, const std::function<ssize_t()>& call) {
    const uint64_t count = get_request_count(opcode);
    const pid_t process_id = ::fork();
    if (process_id == 0) {
      struct sigaction action{};
      action.sa_handler = [](int /*signal*/) {};
      ::sigaction(SIGUSR1, &action, nullptr);
      std::signal(SIGINT, SIG_DFL);  // A background job of a shell ignores it.
      ::_exit(get_errno(call()));
    }
    EXPECT_TRUE(wait_until([&] { return get_request_count(opcode) > count; }));
    return process_id;
  }

  pid_t start_writer() {
    return start_caller(FUSE_WRITE, [&] { return ::write(file_.get(), "data", 4); });
  }

  void interrupt_caller(pid_t process_id) {
    ASSERT_EQ(::kill(process_id, SIGUSR1), 0);
    ASSERT_TRUE(wait_until([&] { return get_request_count(FUSE_INTERRUPT) == 1; }));
  }

  // Returns -1 if the process does not end.
  static int wait_for_status(pid_t process_id) {
    int status = -1;
    wait_until([&] { return ::waitpid(process_id, &status, WNOHANG) == process_id; });
    return status;
  }

  static void expect_death(pid_t process_id, int signal) {
    ASSERT_EQ(::kill(process_id, signal), 0);
    EXPECT_EQ(wait_for_status(process_id), signal);
  }

  [[nodiscard]] SessionOptions get_options() const override { return {.request_timeout = {}}; }

  FileDescriptor file_;
};

TEST_F(KilledCallerTest, WaitingChangeEndsWithoutEffect) {
  set_lease_expiry({});
  expect_death(start_writer(), SIGKILL);
  set_lease_expiry(TimePoint::max());
  EXPECT_EQ(read_text(file_), "");
}

TEST_F(KilledCallerTest, RunningReadEnds) {
  call_on_loop([&] { filesystem_.block_calls("read"); });
  char byte = 0;
  expect_death(start_caller(FUSE_READ, [&] { return ::pread(file_.get(), &byte, 1, 0); }), SIGINT);
}

TEST_F(KilledCallerTest, RunningChangeEndsWithTheLease) {
  call_on_loop([&] { filesystem_.block_calls("write"); });
  const pid_t writer = start_writer();
  ASSERT_EQ(::kill(writer, SIGKILL), 0);
  ASSERT_TRUE(wait_until([&] { return get_probe_count("fuse.caller_killed") >= 2; }));
  EXPECT_EQ(::waitpid(writer, nullptr, WNOHANG), 0);
  set_lease_expiry({});
  EXPECT_EQ(wait_for_status(writer), SIGKILL);
}

// The kernel sends no second INTERRUPT, and does not turn this signal into SIGKILL.
TEST_F(KilledCallerTest, FatalSignalAfterAHandledOneEndsTheWait) {
  set_lease_expiry({});
  const pid_t writer = start_writer();
  interrupt_caller(writer);
  expect_death(writer, SIGTERM);
}

TEST_F(KilledCallerTest, HandledSignalGivesNoError) {
  set_lease_expiry({});
  const pid_t writer = start_writer();
  interrupt_caller(writer);
  // The death of this process proves that the session has examined the first one.
  char byte = 0;
  const pid_t reader = start_caller(FUSE_READ, [&] { return ::pread(file_.get(), &byte, 1, 0); });
  ASSERT_EQ(::kill(reader, SIGKILL), 0);
  EXPECT_TRUE(wait_until([&] { return get_probe_count("fuse.caller_killed") > 0; }));
  if (has_copied_write_backs()) {  // Then its close() needs the inode lock, which the writer holds.
    set_lease_expiry(TimePoint::max());
  }
  EXPECT_EQ(wait_for_status(reader), SIGKILL);
  set_lease_expiry(TimePoint::max());
  EXPECT_EQ(wait_for_status(writer), 0);
  EXPECT_EQ(read_text(file_), "data");
}

TEST_F(KilledCallerTest, NonBlockingLockCallEnds) {
  struct flock lock{.l_type = F_WRLCK};
  // The session has no lock manager, so the call waits.
  expect_death(start_caller(FUSE_SETLK, [&] { return ::fcntl(file_.get(), F_SETLK, &lock); }),
               SIGKILL);
}

}  // namespace
}  // namespace rollfs
