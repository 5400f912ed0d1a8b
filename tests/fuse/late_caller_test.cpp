// Revocations while the thread that has to process a reply does not get a CPU.
#include <sched.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include "fuse/host/process_files.h"
#include "fuse/host/thread_status.h"
#include "fuse/mounted_session.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

// Restricts the calling thread to the last of its CPUs. Returns false if it has no other.
bool pin_to_last_cpu() {
  cpu_set_t cpus;
  if (::sched_getaffinity(0, sizeof(cpus), &cpus) != 0 || CPU_COUNT(&cpus) < 2) {
    return false;
  }
  for (size_t cpu = 0; CPU_COUNT(&cpus) > 1; ++cpu) {
    CPU_CLR(cpu, &cpus);
  }
  return ::sched_setaffinity(0, sizeof(cpus), &cpus) == 0;
}

bool monopolize_last_cpu() {
  const sched_param priority{.sched_priority = 1};
  return pin_to_last_cpu() && ::sched_setscheduler(0, SCHED_FIFO, &priority) == 0;
}

class LateCallerTest : public MountedSession {
 protected:
  void SetUp() override {
    if (!std::async(std::launch::async, monopolize_last_cpu).get()) {
      GTEST_SKIP() << "requires two CPUs and real-time scheduling";
    }
    MountedSession::SetUp();
  }

  bool exists(const std::string& name) { return open_file(name, O_PATH).is_valid(); }

  void wait_until_lookups_are_cached() {
    call_on_loop([&] { filesystem_.get_root().stable_since = SystemClock().get_time() - 1h; });
    size_t index = 0;
    ASSERT_TRUE(wait_until([&] {
      for (const size_t end = index + 200; index < end; ++index) {
        exists(std::to_string(index));
      }
      const uint64_t count = get_request_count(FUSE_LOOKUP);
      return !exists(std::to_string(index - 1)) && get_request_count(FUSE_LOOKUP) == count;
    }));
  }

  // Answers a LOOKUP of `name`, and runs `change` before the caller can process that reply.
  void overtake_lookup(const std::string& name, const std::function<Task<>()>& change) {
    overtake_open(start_open("lookup", name, O_PATH), change);
  }

  std::future<FileDescriptor> start_open(const std::string& operation, const std::string& name,
                                         int flags) {
    return start_blocked_call(operation, [=, this] {
      EXPECT_TRUE(pin_to_last_cpu());
      return open_file(name, flags);
    });
  }

  // The caller gets its CPU back when `change` has ended, or after `max_delay`.
  FileDescriptor overtake_open(std::future<FileDescriptor> caller,
                               const std::function<Task<>()>& change, Duration max_delay = 1h) {
    std::atomic<bool> is_spinning = false;
    std::jthread spinner([&](const std::stop_token& stop_token) {
      EXPECT_TRUE(monopolize_last_cpu());
      const TimePoint deadline = SystemClock().get_time() + max_delay;
      while (!stop_token.stop_requested() && SystemClock().get_time() < deadline) {
        is_spinning = true;
      }
    });
    EXPECT_TRUE(wait_until([&] { return is_spinning.load(); }));
    unblock_calls();
    await_on_loop(change);
    spinner = {};
    return caller.get();
  }

  Task<> extend_file(InodeId id, uint64_t size) {
    while (session_->get_backlog().count > 0) {
      co_await yield_to_loop();
    }
    filesystem_.get_file("file").data.resize(size);
    co_await session_->update_size(id, size, /*may_have_shrunk=*/false);
  }

  // Also leaves time for a call that `function` starts.
  Task<> run_after_replies(std::function<void()> function) {
    while (session_->get_backlog().count > 0) {
      co_await sleep_until(SystemClock().get_time() + 1ms);
    }
    function();
    co_await sleep_until(SystemClock().get_time() + 100ms);
  }

  Task<> recall_file(InodeId id, std::string name) {
    session_->recall_file(id);
    while (filesystem_.get_file(name).is_pinned) {
      co_await sleep_until(SystemClock().get_time() + 1ms);
    }
  }

  Task<> revoke_entries_and_run(std::function<void()> change) {
    co_await yield_to_loop();
    filesystem_.get_root().stable_since.reset();
    co_await session_->revoke_entries(kRootInode);
    change();
  }

  Task<> revoke_name_and_remove(InodeId id, std::string name) {
    co_await yield_to_loop();
    co_await session_->revoke_name(id);
    filesystem_.remove_file(kRootInode, name);
  }
};

TEST(ProgressDetectorTest, WorkerThatInspectsItselfHasProcessedItsReply) {
  EXPECT_TRUE(
      ProgressDetector().add_sample(read_thread_activity(::gettid()).value_or(ThreadActivity())));
}

// The kernel stores the mode of a SETATTR reply even after that of a later reply.
TEST_F(LateCallerTest, PermissionCheckFollowsAnEarlierChangeOfAttributes) {
  const InodeId id = create_remotely("file", "", S_IFREG | 0777);
  const FileDescriptor file = open_file("file", O_PATH);
  auto caller = start_blocked_call("set_attributes", [&] {
    EXPECT_TRUE(pin_to_last_cpu());
    EXPECT_EQ(::fchownat(file.get(), "", 0, 0, AT_EMPTY_PATH), 0);
    return FileDescriptor();
  });
  std::future<int> error;
  const auto check_new_mode = [&] {
    session_->invalidate_attributes(id);
    filesystem_.get_file("file").attributes.mode = S_IFREG | 0666;
    error = std::async(std::launch::async,
                       [&] { return get_errno(::faccessat(file.get(), "", X_OK, AT_EMPTY_PATH)); });
  };
  overtake_open(std::move(caller), [&] { return run_after_replies(check_new_mode); });
  EXPECT_EQ(error.get(), EACCES);
  struct statx status{};
  ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MODE, &status), 0);
  EXPECT_EQ(status.stx_mode, S_IFREG | 0666);
}

TEST_F(LateCallerTest, AbsentNameIsFoundAfterItsCreation) {
  wait_until_lookups_are_cached();
  overtake_lookup("frame", [&] {
    return revoke_entries_and_run(
        [&] { filesystem_.add_file(kRootInode, "frame", {.mode = S_IFREG}); });
  });
  EXPECT_TRUE(exists("frame"));
}

// The kernel stores the size of a CREATE reply even if a notification has overtaken it.
TEST_F(LateCallerTest, CreateThatFindsAnOpenFileKeepsALaterSize) {
  const InodeId id = create_remotely("file", "old");
  const FileDescriptor reader = open_file("file", O_RDONLY);
  auto caller = start_open("create", "link", O_RDONLY | O_CREAT);
  call_on_loop([&] { filesystem_.get_root().entries["link"] = id; });
  const FileDescriptor file =
      overtake_open(std::move(caller), [&] { return extend_file(id, 9); }, 200ms);
  EXPECT_EQ(get_cached_status(fmt::format("/proc/self/fd/{}", file.get())).size, 9);
}

// Otherwise nodes that take turns with the file could make the caller read the page forever.
TEST_F(LateCallerTest, RecalledPageStaysUntilItsCallerHasUsedIt) {
  const InodeId id = create_remotely("file", "text");
  const FileDescriptor file = open_file("file", O_RDWR);
  auto caller = start_blocked_call("read", [&] {
    EXPECT_TRUE(pin_to_last_cpu());
    FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
    EXPECT_EQ(::sendfile(output.get(), file.get(), nullptr, 4), 4);
    return output;
  });
  overtake_open(std::move(caller), [&] { return recall_file(id, "file"); }, 100ms);
  EXPECT_EQ(get_request_count(FUSE_READ), 1);
}

// The kernel revalidates a dentry without the lock of its directory.
TEST_F(LateCallerTest, RevalidatedNameOfAFileIsGoneAfterItsRemoval) {
  create_remotely("file");
  const FileDescriptor file = open_file("file");
  wait_until_lookups_are_cached();
  overtake_lookup("file", [&] {
    return revoke_entries_and_run([&] { filesystem_.remove_file(kRootInode, "file"); });
  });
  EXPECT_FALSE(exists("file"));
}

TEST_F(LateCallerTest, RevalidatedNameOfADirectoryIsGoneAfterItsRemoval) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777);
  const FileDescriptor directory = open_file("directory", O_PATH);
  await_on_loop([&] { return session_->revoke_name(id); });
  overtake_lookup("directory", [&] { return revoke_name_and_remove(id, "directory"); });
  EXPECT_FALSE(exists("directory"));
}

}  // namespace
}  // namespace rollfs
