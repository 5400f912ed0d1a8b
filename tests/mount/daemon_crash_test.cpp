// A mount whose daemon is killed, and replaced by its supervisor.
#include <linux/kcmp.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <future>

#include "base/scope_exit.h"
#include "fuse/protocol/kernel_release.h"
#include "fuse/state/recovery_memory.h"
#include "mount/locking_process.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

class DaemonCrashTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 2;

  void crash_daemon() const {
    ASSERT_TRUE(apply_node_action(1, "crash"));
    ASSERT_TRUE(wait_for_members(1, kNodeCount));
  }

  void upgrade_node(const std::string& binary = ROLLFS_EXECUTABLE) const {
    ASSERT_TRUE(has_succeeded(
        run_rollfs(fmt::format("upgrade node '{}' --binary '{}'", get_path(1).string(), binary))));
  }

  // Returns the errno, or 0.
  static int get_read_error(const FileDescriptor& file) {
    char byte = 0;
    return get_errno(::pread(file.get(), &byte, 1, 0));
  }

  [[nodiscard]] bool wait_for_pending_requests(size_t count) const {
    return wait_until(
        [&] {
          const CommandResult metrics = run_rollfs("metrics " + get_path(1).string());
          return testing::Matches(testing::ContainsRegex(
              fmt::format("\nrollfs_pending_requests[^\n]* {}\n", count)))(metrics.output);
        },
        kRecoveryTimeout);
  }

  [[nodiscard]] bool wait_until_no_orphan_is_left() const {
    return wait_until(
        [&] {
          return get_status(0).at("orphan_count") == 0 && get_status(1).at("orphan_count") == 0;
        },
        kRecoveryTimeout);
  }

  // Returns 0 if the daemon of node 1 has only its main thread.
  // Returns one that shares the descriptors of the daemon.
  [[nodiscard]] pid_t find_worker_thread() const {
    const auto process_id = get_status(1).at("pid").get<pid_t>();
    for (const std::string& name : list_directory(fmt::format("/proc/{}/task", process_id))) {
      if (const pid_t thread_id = std::stoi(name);
          thread_id != process_id &&
          ::syscall(SYS_kcmp, process_id, thread_id, KCMP_FILES, 0, 0) == 0) {
        return thread_id;
      }
    }
    return 0;
  }

  [[nodiscard]] RecoveryMemory::Pointer map_recovery_memory() const {
    const Path descriptors = fmt::format("/proc/{}/fd", get_status(1).at("pid").get<pid_t>());
    for (const Path& path : std::filesystem::directory_iterator(descriptors)) {
      if (std::error_code error;
          std::filesystem::read_symlink(path, error).string().starts_with("/memfd:rollfs-shared")) {
        return RecoveryMemory::map_file(open_file(path, O_RDWR).get()).value();
      }
    }
    return nullptr;
  }

  // Crashes the daemon during a read and an append, which wait for a lock of the paused node 0.
  // Returns the errno of each.
  std::pair<int, int> crash_during_calls() {
    write_file(get_path(1, "input"), "old");
    write_file(get_path(1, "log"), "");
    const FileDescriptor input = open_file(get_path(1, "input"), O_RDONLY);
    const FileDescriptor log = open_file(get_path(1, "log"), O_WRONLY | O_APPEND);
    for (const auto& [name, text] : {std::pair("input", "new"), std::pair("log", "first")}) {
      const FileDescriptor writer = open_file(get_path(0, name), O_WRONLY);
      write_at(writer, 0, "one");  // The first write can be pushed to the other node.
      write_at(writer, 0, text);
    }
    EXPECT_TRUE(apply_node_action(0, "pause"));
    auto read = std::async(std::launch::async, [&] { return get_read_error(input); });
    auto append =
        std::async(std::launch::async, [&] { return get_errno(::write(log.get(), "+", 1)); });
    EXPECT_TRUE(wait_for_pending_requests(2));
    EXPECT_TRUE(apply_node_action(1, "crash"));
    EXPECT_TRUE(apply_node_action(0, "resume"));
    const std::pair result(read.get(), append.get());
    EXPECT_EQ(read_all(input), "new");
    EXPECT_THAT(read_file(get_path(0, "log")),
                testing::AnyOf(result.second == 0 ? "first+" : "first", "first+"));
    return result;
  }
};

TEST_F(DaemonCrashTest, KeepsDescriptorsAndBindMounts) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  const std::string long_name(200, 'n');
  std::filesystem::create_directory(get_path(1, "shot"));
  const FileDescriptor file = open_file(get_path(1, "shot/" + long_name), O_RDWR | O_CREAT);
  write_at(file, 0, "before");
  const FileDescriptor directory = open_file(get_path(1, "shot"), O_RDONLY);
  const Path bind_mount = get_directory() / "bind";
  std::filesystem::create_directory(bind_mount);
  ASSERT_SYSCALL(::mount(get_path(1, "shot").c_str(), bind_mount.c_str(), "", MS_BIND, nullptr));
  const ScopeExit unmount([&] { ::umount2(bind_mount.c_str(), MNT_DETACH); });

  for (const std::string text : {"second", "third version"}) {
    ASSERT_NO_FATAL_FAILURE(crash_daemon());
    write_file(get_path(0, "shot/" + long_name), text);
    EXPECT_EQ(read_all(file), text);
    EXPECT_EQ(read_file(bind_mount / long_name), text);
    EXPECT_ERRNO(0, ::faccessat(directory.get(), long_name.c_str(), F_OK, 0));
    write_at(file, 0, "X");
    EXPECT_EQ(read_file(get_path(0, "shot/" + long_name)).front(), 'X');
  }
}

TEST_F(DaemonCrashTest, RestartsTheOnlyNode) {
  ASSERT_TRUE(start_cluster(1));
  write_file(get_path(0, "file"), "text");
  const FileDescriptor file = open_file(get_path(0, "file"), O_RDONLY);
  ASSERT_TRUE(apply_node_action(0, "crash"));
  EXPECT_EQ(read_all(file), "text");
}

TEST_F(DaemonCrashTest, RepeatsAReadAndAChange) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  const int expected_error = is_kernel_at_least("6.9") ? 0 : EIO;
  EXPECT_EQ(crash_during_calls(), std::pair(expected_error, expected_error));
}

TEST_F(DaemonCrashTest, FailsCallsInFlightOnAKernelWithoutResend) {
  ::setenv("ROLLFS_TEST_WITHOUT_RESEND", "1", 1);  // NOLINT(concurrency-mt-unsafe)
  const ScopeExit restore([] { ::unsetenv("ROLLFS_TEST_WITHOUT_RESEND"); });  // NOLINT(*-mt-unsafe)
  ASSERT_TRUE(start_cluster(kNodeCount));
  EXPECT_EQ(crash_during_calls(), std::pair(EIO, EIO));
  ASSERT_TRUE(wait_for_members(1, kNodeCount));
  ASSERT_NO_FATAL_FAILURE(upgrade_node());
  ASSERT_NO_FATAL_FAILURE(crash_daemon());
  EXPECT_EQ(read_file(get_path(1, "input")), "new");
}

TEST_F(DaemonCrashTest, NeverAppliesAnAppendTwice) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  const FileDescriptor log = open_file(get_path(1, "log"), O_WRONLY | O_CREAT | O_APPEND);
  std::vector<uint64_t> acknowledged;
  {
    const std::jthread writer([&](const std::stop_token& stop) {
      for (uint64_t number = 0; !stop.stop_requested(); ++number) {
        if (::write(log.get(), &number, sizeof(number)) == sizeof(number)) {
          acknowledged.push_back(number);
        }
      }
    });
    for (int round = 0; round < 3; ++round) {
      ASSERT_NO_FATAL_FAILURE(crash_daemon());
    }
  }
  const std::string bytes = read_file(get_path(0, "log"));
  std::vector<uint64_t> numbers(bytes.size() / sizeof(uint64_t));
  std::memcpy(numbers.data(), bytes.data(), numbers.size() * sizeof(uint64_t));
  EXPECT_EQ(std::ranges::adjacent_find(numbers, std::greater_equal()), numbers.end());
  EXPECT_TRUE(std::ranges::includes(numbers, acknowledged));
  EXPECT_FALSE(acknowledged.empty());
}

TEST_F(DaemonCrashTest, KeepsTheDataOfUnlinkedFiles) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  // Node 0 keeps this unlinked file from being freed.
  const FileDescriptor durable = open_file(get_path(1, "durable"), O_RDWR | O_CREAT);
  const FileDescriptor holder = open_file(get_path(0, "durable"), O_RDONLY);
  ASSERT_SYSCALL(::unlink(get_path(1, "durable").c_str()));
  write_at(durable, 0, "data");
  ASSERT_SYSCALL(::fsync(durable.get()));
  const FileDescriptor scratch = open_file(get_path(1), O_RDWR | O_TMPFILE);
  write_at(scratch, 0, "old");
  ASSERT_SYSCALL(::fsync(scratch.get()));
  write_at(scratch, 0, "new");

  ASSERT_NO_FATAL_FAILURE(crash_daemon());

  EXPECT_EQ(read_all(durable), "data");
  EXPECT_EQ(read_all(scratch), "new");
}

TEST_F(DaemonCrashTest, ReportsLostStoresAcrossTwoCrashes) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "MAP_SHARED needs Linux 6.6";
  }
  ASSERT_TRUE(start_cluster(kNodeCount));
  write_file(get_path(1, "file"), "old");
  const FileDescriptor file = open_file(get_path(1, "file"), O_RDWR);
  const SharedMapping mapping(file, 3);
  mapping.store_text(0, "new");

  ASSERT_NO_FATAL_FAILURE(crash_daemon());
  EXPECT_EQ(read_file(get_path(0, "file")), "old");
  ASSERT_NO_FATAL_FAILURE(upgrade_node());
  ASSERT_NO_FATAL_FAILURE(crash_daemon());

  EXPECT_EQ(mapping.synchronize(), EIO);
  EXPECT_EQ(mapping.load_text(0, 3), "old");
  ASSERT_NO_FATAL_FAILURE(crash_daemon());
  EXPECT_EQ(mapping.synchronize(), 0);
}

TEST_F(DaemonCrashTest, BarsTheHolderOfALostLock) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  const FileDescriptor unlocked = open_file(get_path(1, "unlocked"), O_RDWR | O_CREAT);
  ASSERT_EQ(set_lock(unlocked, F_SETLK, F_WRLCK), 0);
  ASSERT_EQ(set_lock(unlocked, F_SETLK, F_UNLCK), 0);
  write_file(get_path(0, "lock"), "");
  const LockingProcess holder([&] {
    const int descriptor = ::open(get_path(1, "lock").c_str(), O_RDWR);
    ::flock(descriptor, LOCK_EX);
    ::raise(SIGSTOP);
    char byte = 0;
    const bool has_failed = get_errno(::read(descriptor, &byte, 1)) == EIO;
    const bool has_reported = get_errno(::close(descriptor)) == EIO;
    ::raise(SIGSTOP);
    return has_failed && has_reported ? get_errno(::mkdir(get_path(1, "new").c_str(), S_IRWXU))
                                      : EINVAL;
  });
  // The lock and then the verdict each pass through an upgrade and a crash.
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(::waitpid(holder.get_id(), nullptr, WUNTRACED), holder.get_id());
    ASSERT_NO_FATAL_FAILURE(upgrade_node());
    ASSERT_NO_FATAL_FAILURE(crash_daemon());
    holder.send_signal(SIGCONT);
  }
  EXPECT_EQ(holder.wait_for_result(), EIO);
  EXPECT_EQ(get_read_error(unlocked), 0);
  EXPECT_ERRNO(0, ::mkdir(get_path(1, "other").c_str(), S_IRWXU));
  EXPECT_ERRNO(0, ::flock(open_file(get_path(0, "lock"), O_RDWR).get(), LOCK_EX | LOCK_NB));
}

TEST_F(DaemonCrashTest, KeepsOpenFilesAndFreesIdleOnes) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  for (const std::string& name : {std::string("open"), std::string("idle"), std::string(99, 'i')}) {
    write_file(get_path(0, name), "data");
    get_attributes(get_path(1, name));
  }
  FileDescriptor file = open_file(get_path(1, "open"), O_RDONLY);
  ASSERT_NO_FATAL_FAILURE(crash_daemon());

  for (const std::string& name : list_directory(get_path(0))) {
    ASSERT_SYSCALL(::unlink(get_path(0, name).c_str()));
  }
  EXPECT_TRUE(wait_until([&] { return get_status(0).at("orphan_count") == 1; }, kRecoveryTimeout));
  EXPECT_EQ(read_all(file), "data");
  file = {};
  EXPECT_TRUE(wait_until_no_orphan_is_left());
}

// As if the daemon had died before it processed a RELEASE and a FORGET.
TEST_F(DaemonCrashTest, FreesAFileWhoseCountsTheCrashHasLeftTooHigh) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  write_file(get_path(0, "file"), "data");
  const ino_t number = get_attributes(get_path(1, "file")).st_ino;
  const RecoveryMemory::Pointer memory = map_recovery_memory();
  const std::span inodes = std::span(memory->inodes).first(memory->inode_limit);
  const auto inode = std::ranges::find(inodes, number, [](auto& state) { return state.id.number; });
  ASSERT_NE(inode, inodes.end());
  ++inode->lookup_count;
  inode->open_count = inode->read_write_count = inode->writable_count = 1;
  ASSERT_NO_FATAL_FAILURE(crash_daemon());
  ASSERT_NO_FATAL_FAILURE(upgrade_node());

  ASSERT_SYSCALL(::unlink(get_path(0, "file").c_str()));
  EXPECT_TRUE(wait_until_no_orphan_is_left());
}

// One thread waits for a write-back that the truncation withholds, and has no port. The test stops
// the exit of another, which keeps the port that the rejoin needs, but waits for no call.
TEST_F(DaemonCrashTest, ReplacesADaemonWithAThreadThatIsBlockedInTheKernel) {
  if (!can_map_shared() || !is_kernel_at_least("6.16")) {
    GTEST_SKIP() << "an invalidation waits for a withheld write-back only since Linux 6.16";
  }
  ASSERT_TRUE(start_cluster(kNodeCount));
  const std::string address = get_status(1).at("address");
  ASSERT_TRUE(apply_node_action(1, "stop"));
  ASSERT_TRUE(apply_node_action(1, "start -o hard,listen=" + address));
  write_file(get_path(1, "file"), "old");
  const FileDescriptor file = open_file(get_path(1, "file"), O_RDWR);
  const SharedMapping mapping(file, 3);
  mapping.store_text(0, "new");
  ASSERT_TRUE(has_succeeded(run_cluster_command("pause-disk", "--node 1 --duration 8s")));
  auto truncation =
      std::async(std::launch::async, [&] { return get_errno(::ftruncate(file.get(), 2)); });
  EXPECT_TRUE(wait_for_pending_requests(1));
  EXPECT_EQ(truncation.wait_for(kWaitObservationPeriod), std::future_status::timeout);
  const pid_t thread_id = find_worker_thread();
  ASSERT_SYSCALL(::ptrace(PTRACE_SEIZE, thread_id, nullptr, PTRACE_O_TRACEEXIT));

  auto restart = std::async(std::launch::async, [&] { return apply_node_action(1, "crash"); });

  ASSERT_SYSCALL(::waitpid(thread_id, nullptr, __WALL));
  EXPECT_EQ(truncation.wait_for(13s), std::future_status::timeout);
  ASSERT_SYSCALL(::ptrace(PTRACE_DETACH, thread_id, nullptr, nullptr));
  EXPECT_TRUE(restart.get());
  ASSERT_TRUE(wait_for_members(1, kNodeCount));
  EXPECT_EQ(truncation.get(), 0);
  EXPECT_EQ(mapping.synchronize(), EIO);
  EXPECT_THAT(read_file(get_path(1, "file")), "ol");
}

TEST_F(DaemonCrashTest, RestartsAMountThatBeganUnderThePreviousRelease) {
  ASSERT_TRUE(start_cluster(kNodeCount,
                            fmt::format("--size 64G --binary '{}'", ROLLFS_PREVIOUS_EXECUTABLE)));
  const FileDescriptor file = open_file(get_path(1, "file"), O_RDWR | O_CREAT);
  for (const std::string text : {"first", "second"}) {
    write_at(file, 0, text);
    ASSERT_NO_FATAL_FAILURE(upgrade_node());
    ASSERT_NO_FATAL_FAILURE(crash_daemon());
    EXPECT_EQ(read_all(file), text);
    ASSERT_NO_FATAL_FAILURE(upgrade_node(ROLLFS_PREVIOUS_EXECUTABLE));
  }
  EXPECT_EQ(read_all(file), "second");
}

TEST_F(DaemonCrashTest, TerminationSignalEndsANodeThatWaitsToRejoin) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  ASSERT_TRUE(apply_node_action(1, "crash"));
  EXPECT_EQ(get_status(1).at("last_error"), "the daemon crashed");
  EXPECT_TRUE(apply_node_action(1, "stop"));
  EXPECT_EQ(count_mounts(), 1);
  EXPECT_TRUE(wait_for_members(0, 1));
  EXPECT_THAT(run_rollfs("top --count 1 --interval 100ms " + get_path(0).string()).output,
              HasSubstr("1 lost or unmounted: node-1"));
}

TEST_F(DaemonCrashTest, CommandsAcceptAnyPathWithinAMount) {
  ASSERT_TRUE(start_cluster(kNodeCount));
  std::filesystem::create_directory(get_path(1, "shot"));
  write_file(get_path(1, "shot/frame"), "");
  const Path bind_mount = get_directory() / "bind";
  std::filesystem::create_directory(bind_mount);
  ASSERT_SYSCALL(::mount(get_path(1, "shot").c_str(), bind_mount.c_str(), "", MS_BIND, nullptr));
  const ScopeExit unmount([&] { ::umount2(bind_mount.c_str(), MNT_DETACH); });
  for (const Path& path : {get_path(1, "shot"), get_path(1, "shot/frame"), bind_mount}) {
    const CommandResult status = run_rollfs("status --json " + path.string());
    ASSERT_TRUE(has_succeeded(status));
    EXPECT_EQ(nlohmann::json::parse(status.output).at("pid"), get_status(1).at("pid"));
    for (const char* command : {"top --count 1 --interval 100ms", "locks", "upgrade status"}) {
      EXPECT_TRUE(has_succeeded(run_rollfs(fmt::format("{} {}", command, path.string()))));
    }
  }
  EXPECT_TRUE(has_failed_with(run_rollfs("status " + get_directory().string()), "not within"));
}

}  // namespace
}  // namespace rollfs
