// `rollfs upgrade node` on real mounts.
#include <dirent.h>
#include <sys/file.h>
#include <sys/utsname.h>

#include <future>
#include <list>

#include "fuse/protocol/kernel_release.h"
#include "fuse/protocol/reply_writers.h"
#include "mount/cluster_fixture.h"
#include "mount/locking_process.h"
#include "mount/other_user.h"
#include "mount/write_load.h"
#include "node/control/control_client.h"
#include "support/shared_mapping.h"
#include "tools/cluster/process.h"
#include "tools/cluster/text_file.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

Path get_executable(pid_t process_id) {
  return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process_id));
}

bool is_page_cached(void* address) {
  unsigned char residency = 0;
  EXPECT_ERRNO(0, ::mincore(address, 1, &residency));
  return (residency & 1U) != 0;
}

class LiveUpgradeTest : public ClusterFixture {
 protected:
  [[nodiscard]] static CommandResult run_upgrade(const Path& mountpoint, const Path& binary) {
    return run_rollfs(fmt::format("upgrade node '{}' --binary '{}' --json", mountpoint.string(),
                                  binary.string()));
  }

  // Requires that a new daemon continues the same incarnation.
  [[nodiscard]] testing::AssertionResult upgrade_node(
      size_t index, const Path& binary = ROLLFS_EXECUTABLE) const {
    const nlohmann::json before = get_status(index);
    const CommandResult result = run_upgrade(get_path(index), binary);
    if (result.exit_status != 0) {
      return has_succeeded(result);
    }
    const nlohmann::json after = get_status(index);
    EXPECT_EQ(after.at("pid"), nlohmann::json::parse(result.output).at("pid"));
    EXPECT_NE(after.at("pid"), before.at("pid"));
    for (const char* key : {"node_id", "incarnation", "address", "name", "rejoin_count"}) {
      EXPECT_EQ(after.at(key), before.at(key)) << key;
    }
    return testing::AssertionSuccess();
  }

  [[nodiscard]] pid_t get_daemon_id(size_t index) const { return get_status(index).at("pid"); }
  [[nodiscard]] pid_t get_supervisor_id(size_t index) const {
    return ::getpgid(get_daemon_id(index));
  }

  [[nodiscard]] Path create_script(const std::string& commands) const {
    Path path = get_directory() / "successor.sh";
    write_file(path, "#!/bin/sh\n" + commands + "\n");
    EXPECT_ERRNO(0, ::chmod(path.c_str(), 0755));
    return path;
  }

  [[nodiscard]] Path create_fake_successor(const std::string& step_and_fault) const {
    return create_script(fmt::format("exec '{}' {} \"$@\"", ROLLFS_FAKE_SUCCESSOR, step_and_fault));
  }

  [[nodiscard]] bool wait_for_log_text(size_t index, const std::string& text) const {
    const Path log = get_directory() / fmt::format("logs/node-{}.log", index);
    return wait_until([&] { return read_file(log).find(text) != std::string::npos; },
                      kRecoveryTimeout);
  }

  [[nodiscard]] bool wait_for_process_count(size_t count) const {
    return wait_until([&] { return count_processes() == count; }, kRecoveryTimeout);
  }
};

TEST_F(LiveUpgradeTest, KeepsDescriptorsAndWorkingDirectories) {
  ASSERT_TRUE(start_cluster(2));
  const std::string data = generate_data(1, 300 * kKiB);
  const FileDescriptor named = open_file(get_path(0, "named"), O_RDWR | O_CREAT);
  write_at(named, 0, data);
  const FileDescriptor scratch = open_file(get_path(0, "scratch"), O_RDWR | O_CREAT);
  ASSERT_SYSCALL(::unlink(get_path(0, "scratch").c_str()));
  write_at(scratch, 0, data);
  write_file(get_path(1, "removed"), data);
  FileDescriptor removed = open_file(get_path(0, "removed"), O_RDONLY);
  ASSERT_SYSCALL(::unlink(get_path(1, "removed").c_str()));
  ASSERT_SYSCALL(::mkdir(get_path(0, "directory").c_str(), 0755));
  std::multiset<std::string> expected_names{".", ".."};
  for (int index = 0; index < 200; ++index) {
    const std::string name = std::to_string(index) + std::string(200, 'x');
    ASSERT_SYSCALL(::mknod((get_path(0, "directory") / name).c_str(), S_IFREG | 0644, 0));
    expected_names.insert(name);
  }
  const std::unique_ptr<DIR, decltype(&::closedir)> listing(
      ::opendir(get_path(0, "directory").c_str()), &::closedir);
  std::multiset<std::string> names{::readdir(listing.get())->d_name};
  const LockingProcess resident([&] { return get_errno(::fchdir(::dirfd(listing.get()))); });
  ASSERT_EQ(resident.wait_for_result(), 0);
  EXPECT_EQ(get_attributes(named).st_mode & ALLPERMS, 0644U);

  ASSERT_TRUE(upgrade_node(0));

  ASSERT_SYSCALL(::chmod(get_path(1, "named").c_str(), 0600));
  EXPECT_EQ(get_attributes(named).st_mode & ALLPERMS, 0600U);
  EXPECT_TRUE(is_same_data(read_all(scratch), data));
  EXPECT_TRUE(is_same_data(read_all(removed), data));
  write_at(named, data.size(), "end");
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "named")), data + "end"));
  while (const dirent* entry = ::readdir(listing.get())) {
    names.insert(entry->d_name);
  }
  EXPECT_EQ(names, expected_names);
  const Path working_directory = fmt::format("/proc/{}/cwd", resident.get_id());
  EXPECT_EQ(read_symlink(working_directory), get_path(0, "directory"));
  write_file(working_directory / "new", "text");
  ASSERT_SYSCALL(::rename(get_path(1, "directory").c_str(), get_path(1, "renamed").c_str()));
  EXPECT_EQ(get_open_error(get_path(0, "directory"), O_RDONLY), ENOENT);
  EXPECT_EQ(read_file(get_path(0, "renamed/new")), "text");
}

TEST_F(LiveUpgradeTest, PassesOnlyTheInodesInUseOfALargeTable) {
  if (utsname system{}; ::uname(&system) != 0 || ::strverscmp(&system.release[0], "6.18") < 0) {
    GTEST_SKIP() << "FUSE_NOTIFY_PRUNE requires Linux 6.18";
  }
  ASSERT_TRUE(start_cluster(1));
  constexpr int kFileCount = 3000;
  for (int index = 1; index <= kFileCount; ++index) {
    ASSERT_SYSCALL(::mknod(get_path(0, std::to_string(index)).c_str(), S_IFREG | 0644, 0));
  }
  const Path used_path = get_path(0, std::to_string(kFileCount));
  const FileDescriptor used_file = open_file(used_path, O_PATH);
  ASSERT_TRUE(upgrade_node(0));
  EXPECT_LT(get_status(0).at("cached_lock_count"), kFileCount);
  EXPECT_EQ(read_symlink(Path(fmt::format("/proc/self/fd/{}", used_file.get()))), used_path);
}

TEST_F(LiveUpgradeTest, FreesInheritedOrphansAtTheirLastClose) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(1, "file"), "text");
  FileDescriptor file = open_file(get_path(0, "file"), O_RDONLY);
  ASSERT_SYSCALL(::unlink(get_path(1, "file").c_str()));
  ASSERT_TRUE(upgrade_node(0));
  ASSERT_TRUE(upgrade_node(1));
  EXPECT_EQ(get_status(1).at("orphan_count"), 1);
  EXPECT_EQ(read_all(file), "text");
  file = {};
  EXPECT_TRUE(wait_until([&] { return get_status(1).at("orphan_count") == 0; }, kRecoveryTimeout));
}

TEST_F(LiveUpgradeTest, KeepsMappingsAndTheirUnwrittenStores) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
  }
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "shared"), "0123456789");
  write_file(get_path(0, "private"), "before");
  const FileDescriptor shared_file = open_file(get_path(0, "shared"), O_RDWR);
  const SharedMapping mapping(shared_file, 10);
  const FileDescriptor private_file = open_file(get_path(0, "private"), O_RDONLY);
  auto* text =
      static_cast<char*>(::mmap(nullptr, 6, PROT_READ, MAP_PRIVATE, private_file.get(), 0));
  ASSERT_STREQ(text, "before");
  mapping.store_text(0, "AB");

  ASSERT_TRUE(upgrade_node(0));

  mapping.store_text(2, "CD");
  write_at(open_file(get_path(1, "shared"), O_WRONLY), 8, "YZ");
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(read_file(get_path(1, "shared")), "ABCD4567YZ");
  write_at(open_file(get_path(1, "private"), O_WRONLY), 0, "after!");
  EXPECT_STREQ(text, "after!");
  ASSERT_SYSCALL(::munmap(text, 6));
}

// The writes of node 1 drop the pages of the buffer while a READ waits for the new daemon.
TEST_F(LiveUpgradeTest, KeepsDataOfReadsIntoAMapping) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
  }
  constexpr size_t kUpgradeCount = 30;
  ASSERT_TRUE(start_cluster(2));
  const std::string digits = "0123456789";
  write_file(get_path(0, "source"), digits);
  write_file(get_path(0, "target"), "..");
  const std::jthread reader([&](const std::stop_token& stop_token) {
    const FileDescriptor source = open_file(get_path(0, "source"), O_RDONLY);
    const SharedMapping mapping(open_file(get_path(0, "target"), O_RDWR), 1);
    for (size_t offset = 0; !stop_token.stop_requested(); offset = (offset + 1) % digits.size()) {
      ASSERT_EQ(::pread(source.get(), mapping.get_address(), 1, static_cast<off_t>(offset)), 1);
      ASSERT_EQ(mapping.load_text(0, 1), digits.substr(offset, 1));
    }
  });
  const auto repeat_write = [](const std::stop_token& stop_token, const Path& path, size_t size) {
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
    while (!stop_token.stop_requested()) {
      write_at(file, 1, std::string(size, 'w'));
    }
  };
  const std::jthread remote_writer(repeat_write, get_path(1, "target"), 1);
  const std::jthread local_writer(repeat_write, get_path(0, "large"), kMiB);  // Extends the drain.
  for (size_t index = 0; index < kUpgradeCount; ++index) {
    ASSERT_TRUE(upgrade_node(0));
  }
}

TEST_F(LiveUpgradeTest, KeepsFileLocksAndBlockedLockCalls) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "file"), "");
  // The descriptors stay open here, so only the exit of the holder can release its lock.
  const FileDescriptor local = open_file(get_path(0, "file"), O_RDWR);
  const FileDescriptor remote = open_file(get_path(1, "file"), O_RDWR);
  std::optional<LockingProcess> holder;
  holder.emplace([&] { return set_lock(local, F_SETLK, F_WRLCK, 0, 1); });
  ASSERT_EQ(holder->wait_for_result(), 0);
  ASSERT_SYSCALL(::flock(local.get(), LOCK_EX));
  ASSERT_EQ(set_lock(remote, F_OFD_SETLK, F_WRLCK, 1, 1), 0);
  const LockingProcess waiter([&] { return set_lock(local, F_SETLKW, F_WRLCK, 1, 1); });
  const LockingProcess interrupted([&] {
    const struct sigaction action{{[](int) {}}};
    ::sigaction(SIGUSR1, &action, nullptr);
    return set_lock(local, F_SETLKW, F_WRLCK, 1, 1);
  });
  const LockingProcess remote_waiter([&] { return set_lock(remote, F_SETLKW, F_WRLCK, 0, 1); });
  ASSERT_TRUE(waiter.is_waiting() && interrupted.is_waiting() && remote_waiter.is_waiting());

  EXPECT_TRUE(has_failed_with(run_upgrade(get_path(0), create_fake_successor("restore refuse")),
                              "injected refusal"));
  ASSERT_TRUE(upgrade_node(0));
  ASSERT_TRUE(upgrade_node(0));

  EXPECT_TRUE(waiter.is_waiting() && remote_waiter.is_waiting());
  EXPECT_ERRNO(EWOULDBLOCK, ::flock(remote.get(), LOCK_SH | LOCK_NB));
  interrupted.send_signal(SIGUSR1);
  EXPECT_EQ(interrupted.wait_for_result(), EINTR);
  ASSERT_EQ(set_lock(remote, F_OFD_SETLK, F_UNLCK, 1, 1), 0);
  EXPECT_EQ(waiter.wait_for_result(), 0);
  holder.reset();
  EXPECT_EQ(remote_waiter.wait_for_result(), 0);
  ASSERT_SYSCALL(::flock(local.get(), LOCK_UN));
  EXPECT_ERRNO(0, ::flock(remote.get(), LOCK_SH));
}

// Each node also stores to its own bytes of one shared page, so invalidations are always running.
TEST_F(LiveUpgradeTest, UpgradesEveryNodeUnderLoad) {
  constexpr size_t kNodeCount = 3;
  ASSERT_TRUE(start_cluster(kNodeCount));
  write_file(get_path(0, "counters"), std::string(kNodeCount, '\0'));
  std::list<WriteLoad> loads;
  std::list<std::jthread> counters;
  std::string expected_counts(kNodeCount, '\0');
  for (size_t node = 0; node < kNodeCount; ++node) {
    loads.emplace_back(get_path(node), node);
    counters.emplace_back([&, node](const std::stop_token& stop_token) {
      const FileDescriptor file = open_file(get_path(node, "counters"), O_RDWR);
      while (can_map_shared() && !stop_token.stop_requested()) {
        const SharedMapping mapping(file, kNodeCount);
        ASSERT_EQ(mapping.get_address()[node]++, expected_counts[node]++);
        ASSERT_EQ(mapping.synchronize(), 0);
      }
    });
  }
  for (size_t step = 0; step < 3 * kNodeCount; ++step) {
    ASSERT_TRUE(upgrade_node(step % kNodeCount));
    ASSERT_TRUE(loads.front().wait_for_progress(5));
  }
  counters.clear();
  EXPECT_EQ(read_file(get_path(0, "counters")), expected_counts);
  for (WriteLoad& load : loads) {
    EXPECT_OK(load.stop());
    load.verify_durable_files(get_path(0));
  }
}

TEST_F(LiveUpgradeTest, LosesNoRequestOfAStream) {
  ASSERT_TRUE(start_cluster(1));
  std::atomic<size_t> round_count = 0;
  std::list<std::jthread> streams;
  while (streams.size() < 6) {
    streams.emplace_back([&, index = streams.size()](const std::stop_token& stop_token) {
      const FileDescriptor file = open_file(get_path(0, std::to_string(index)), O_RDWR | O_CREAT);
      while (!stop_token.stop_requested()) {
        const std::string data(kMiB / 2, static_cast<char>(++round_count));
        write_at(file, 0, data);
        ASSERT_TRUE(is_same_data(read_at(file, 0, data.size()), data));
      }
    });
  }
  for (int upgrade_count = 0; upgrade_count < 3; ++upgrade_count) {
    const size_t target_count = round_count + 200;
    ASSERT_TRUE(wait_until([&] { return round_count > target_count; }, kRecoveryTimeout));
    ASSERT_TRUE(upgrade_node(0));
  }
}

TEST_F(LiveUpgradeTest, BusyReplyWritersLoseNoReadInUpgradesAndCrashes) {
  if (ReplyWriters::choose_thread_count() == 0) {
    GTEST_SKIP() << "this machine has too few CPUs for reply writers";
  }
  ASSERT_TRUE(start_cluster(1));
  std::list<std::jthread> readers;
  while (readers.size() < 12) {
    const Path path = get_path(0, std::to_string(readers.size()));
    const std::string data(256 * kKiB, static_cast<char>('a' + readers.size()));
    write_file(path, data);
    readers.emplace_back([path, data](const std::stop_token& stop_token) {
      const FileDescriptor file = open_file(path, O_RDONLY);
      while (!stop_token.stop_requested()) {
        ASSERT_TRUE(is_same_data(read_at(file, 0, data.size()), data));
      }
    });
  }
  const auto has_busy_writers = [&] {
    const CommandResult result = run_on_mount(0, "status --json");
    return result.exit_status == 0 &&
           nlohmann::json::parse(result.output).at("counters").at("offloaded_replies") > 100;
  };
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(wait_until(has_busy_writers, kRecoveryTimeout));
    ASSERT_TRUE(upgrade_node(0));
  }
  ASSERT_TRUE(wait_until(has_busy_writers, kRecoveryTimeout));
  const pid_t daemon_id = get_daemon_id(0);
  ASSERT_SYSCALL(::kill(daemon_id, SIGKILL));
  ASSERT_TRUE(wait_until([&] { return ::kill(daemon_id, 0) != 0; }, kRecoveryTimeout));
  EXPECT_TRUE(wait_until(has_busy_writers, kRecoveryTimeout));
}

TEST_F(LiveUpgradeTest, ReplacesSupervisorWhichKeepsItsDuties) {
  ASSERT_TRUE(start_cluster(1));
  const Path binary = get_directory() / "rollfs-copy";
  copy_file(Path(ROLLFS_EXECUTABLE), binary);
  const pid_t supervisor = get_supervisor_id(0);
  const size_t process_count = count_processes();
  write_file(get_path(0, "file"), "text");
  const FileDescriptor file = open_file(get_path(0, "file"), O_RDONLY);
  auto* text = static_cast<char*>(::mmap(nullptr, 4, PROT_READ, MAP_PRIVATE, file.get(), 0));
  ASSERT_STREQ(text, "text");

  ASSERT_TRUE(upgrade_node(0, binary));

  const pid_t daemon = get_daemon_id(0);
  EXPECT_EQ(get_supervisor_id(0), supervisor);
  EXPECT_EQ(get_executable(daemon), binary);
  EXPECT_TRUE(wait_until([&] { return get_executable(supervisor) == binary; }, kRecoveryTimeout));
  EXPECT_TRUE(wait_for_process_count(process_count));
  ASSERT_STREQ(text, "text");
  ASSERT_SYSCALL(::kill(daemon, SIGSTOP));
  EXPECT_TRUE(wait_until([&] { return !is_page_cached(text); }, kRecoveryTimeout));
  ASSERT_SYSCALL(::kill(daemon, SIGKILL));
  EXPECT_TRUE(
      wait_for_log_text(0, fmt::format("the daemon (pid {}) was ended by signal 9", daemon)));
  EXPECT_EQ(read_all(file), "text");
  EXPECT_EQ(get_supervisor_id(0), supervisor);
  EXPECT_EQ(get_executable(get_daemon_id(0)), binary);
  ASSERT_SYSCALL(::munmap(text, 4));
}

TEST_F(LiveUpgradeTest, BackgroundMountKeepsLogFileOptionsAndTerminationSignal) {
  ASSERT_TRUE(start_cluster(1));
  const Path mountpoint = get_directory() / "background";
  const Path log = get_directory() / "background.log";
  create_directory(mountpoint);
  ASSERT_TRUE(
      has_succeeded(run_rollfs(fmt::format("mount {} '{}' --log-file '{}' -o name=kept-label",
                                           get_disk_url(), mountpoint.string(), log.string()))));
  const CommandResult result = run_upgrade(mountpoint, ROLLFS_EXECUTABLE);
  EXPECT_TRUE(has_succeeded(result));
  EXPECT_THAT(run_rollfs(fmt::format("status '{}'", mountpoint.string())).output,
              testing::HasSubstr("kept-label"));
  const pid_t daemon = nlohmann::json::parse(result.output).at("pid");
  ASSERT_SYSCALL(::kill(::getpgid(daemon), SIGTERM));
  EXPECT_TRUE(wait_until([&] { return count_mounts() == 1; }, kRecoveryTimeout));
  EXPECT_THAT(read_file(log), testing::ContainsRegex("took over from.*leaving the cluster"));
}

TEST_F(LiveUpgradeTest, KeepsInjectedPartition) {
  ASSERT_TRUE(start_cluster(2));
  const size_t isolated = 1 - find_coordinator(2);
  ASSERT_TRUE(apply_node_action(isolated, "isolate"));
  ASSERT_TRUE(has_succeeded(run_upgrade(get_path(isolated), ROLLFS_EXECUTABLE)));
  EXPECT_TRUE(wait_for_members(1 - isolated, 1));
  ASSERT_TRUE(has_succeeded(run_cluster_command("heal")));
  EXPECT_TRUE(wait_for_members(isolated, 2));
}

class PostponedUpgradeTest : public LiveUpgradeTest {
 protected:
  // Starts an upgrade of node 0 while one of its reads waits for the paused node 1.
  void start_postponed_upgrade() {
    ASSERT_TRUE(start_cluster(2));
    write_file(get_path(0, "file"), "old");
    file_ = open_file(get_path(0, "file"), O_RDONLY);
    FileDescriptor writer = open_file(get_path(1, "file"), O_WRONLY);
    write_at(writer, 0, "one");  // The first write can be pushed to the reader.
    write_at(writer, 0, "new");
    writer = {};
    daemon_ = get_daemon_id(0);
    process_count_ = count_processes();
    ASSERT_TRUE(apply_node_action(1, "pause"));
    read_ = std::async(std::launch::async, [this] {
      std::string text(3, '\0');
      return ::pread(file_.get(), text.data(), text.size(), 0) == 3 ? text : "error";
    });
    ASSERT_EQ(read_.wait_for(kWaitObservationPeriod), std::future_status::timeout);
    upgrade_ = std::async(std::launch::async, run_upgrade, get_path(0), ROLLFS_EXECUTABLE);
    ASSERT_TRUE(wait_for_log_text(0, "the upgrade is postponed: a request has been running"));
  }

  void TearDown() override {
    file_ = {};
    LiveUpgradeTest::TearDown();
  }

  FileDescriptor file_;
  pid_t daemon_ = 0;
  size_t process_count_ = 0;
  std::future<std::string> read_;
  std::future<CommandResult> upgrade_;
};

TEST_F(PostponedUpgradeTest, SucceedsOnceTheBlockedRequestHasFinished) {
  ASSERT_NO_FATAL_FAILURE(start_postponed_upgrade());
  EXPECT_TRUE(has_failed_with(run_upgrade(get_path(0), ROLLFS_EXECUTABLE),
                              "another upgrade is in progress"));
  ASSERT_TRUE(apply_node_action(1, "resume"));
  EXPECT_EQ(read_.get(), "new");
  const CommandResult result = upgrade_.get();
  ASSERT_TRUE(has_succeeded(result));
  EXPECT_GT(nlohmann::json::parse(result.output).at("attempt_count"), 1);
}

TEST_F(PostponedUpgradeTest, SuccessorExitsWhenTheDaemonDies) {
  ASSERT_NO_FATAL_FAILURE(start_postponed_upgrade());
  ASSERT_SYSCALL(::kill(daemon_, SIGKILL));
  ASSERT_TRUE(apply_node_action(1, "resume"));
  EXPECT_EQ(read_.get(), is_kernel_at_least("6.9") ? "new" : "error");
  EXPECT_TRUE(has_failed_with(upgrade_.get(), "ended during the upgrade"));
  EXPECT_TRUE(wait_for_process_count(process_count_));
  EXPECT_EQ(read_file(get_path(0, "file")), "new");
}

TEST_F(PostponedUpgradeTest, TerminationSignalCancelsIt) {
  ASSERT_NO_FATAL_FAILURE(start_postponed_upgrade());
  ASSERT_SYSCALL(::kill(daemon_, SIGTERM));
  EXPECT_TRUE(has_failed_with(upgrade_.get(), "ended during the upgrade|told to leave"));
  ASSERT_TRUE(apply_node_action(1, "resume"));
  EXPECT_EQ(read_.get(), "new");
  EXPECT_TRUE(wait_until([&] { return count_mounts() == 1; }, kRecoveryTimeout));
}

TEST_F(LiveUpgradeTest, DeathOfSuspendedDaemonLosesNothing) {
  ASSERT_TRUE(start_cluster(2));
  WriteLoad load(get_path(0), 1);
  ASSERT_TRUE(load.wait_for_progress());
  const uint64_t epoch = get_status(1).at("view_epoch");
  EXPECT_TRUE(
      has_failed_with(run_upgrade(get_path(0), create_fake_successor("restore kill_daemon")),
                      "ended during the upgrade"));
  // One view can evict the dead daemon and admit its replacement.
  const auto is_recovered = [&] {
    const nlohmann::json status = get_status(1);
    return status.at("state") == "serving" && status.at("recoveries").empty() &&
           std::ranges::count_if(status.at("members"), [&](const nlohmann::json& member) {
             return member.at("incarnation").get<uint64_t>() <= epoch;
           }) == 1;
  };
  ASSERT_TRUE(wait_until(is_recovered, kRecoveryTimeout));
  std::ignore = load.stop();  // It fails if a change was in flight.
  load.verify_durable_files(get_path(1));
  load.verify_durable_files(get_path(0));
}

TEST_F(LiveUpgradeTest, KeepsServingAfterEachFailureOfTheNewBinary) {
  ASSERT_TRUE(start_cluster(2));
  const pid_t daemon = get_daemon_id(0);
  const size_t process_count = count_processes();
  const Path children_path = fmt::format("/proc/{0}/task/{0}/children", daemon);
  const std::string children = read_text_file(children_path).value_or("");
  const FileDescriptor scratch = open_file(get_path(0), O_RDWR | O_TMPFILE);
  write_at(scratch, 0, "cached");
  WriteLoad load(get_path(0), 1);
  const auto expect_failure = [&](const Path& binary, const std::string& cause) {
    EXPECT_TRUE(has_failed_with(run_upgrade(get_path(0), binary), cause + ".*keeps serving"));
    EXPECT_EQ(get_daemon_id(0), daemon) << cause;
    EXPECT_EQ(read_text_file(children_path).value_or(""), children);
    EXPECT_TRUE(load.wait_for_progress(2)) << cause;
  };
  expect_failure(get_directory() / "missing", "cannot execute it: No such file");
  expect_failure(get_directory() / "logs/disk.log", "cannot execute it: Permission denied");
  expect_failure("/bin/false", "it exited with status 1 before its greeting");
  expect_failure(create_script("echo 'this is not a handover message' >&3"), "no valid message");
  expect_failure(create_script(fmt::format("'{}' \"$@\"; true", ROLLFS_EXECUTABLE)),
                 "must use exec");
  expect_failure(create_fake_successor("hello incompatible"),
                 R"(9\.9\.9 is incompatible: .*formats \[99\], but rollfs .* supports \[2)");
  for (const std::string step : {"hello", "preflight", "drain", "restore"}) {
    expect_failure(create_fake_successor(step + " crash"), "it was ended by signal 6");
    expect_failure(create_fake_successor(step + " refuse"), "it refused: injected refusal");
  }
  expect_failure(create_fake_successor("restore hang"),
                 "stopped responding before it had restored the state");
  copy_file(Path(ROLLFS_EXECUTABLE), get_path(0, "rollfs"));
  expect_failure(get_path(0, "rollfs"), "the binary is stored in");

  EXPECT_TRUE(wait_for_process_count(process_count));
  EXPECT_TRUE(upgrade_node(0));
  EXPECT_EQ(read_all(scratch), "cached");
  EXPECT_OK(load.stop());
  load.verify_durable_files(get_path(1));
}

TEST_F(LiveUpgradeTest, RunsNoBinaryForAnotherUser) {
  ASSERT_TRUE(start_cluster(1));
  const Path marker = get_directory() / "marker";
  const nlohmann::json request = {{"command", "upgrade_node"},
                                  {"binary", create_script("touch " + marker.string()).string()}};
  const LockingProcess caller([&] {
    return ::setuid(kUser) == 0 ? get_error_code(call_daemon(get_path(0), request)) : errno;
  });
  EXPECT_EQ(caller.wait_for_result(), EACCES);
  EXPECT_FALSE(exists(marker));
  EXPECT_EQ(get_error_code(call_daemon(get_path(0), request)), ECANCELED);
  EXPECT_TRUE(exists(marker));
}

TEST_F(LiveUpgradeTest, KillsHangingScriptWithItsChildren) {
  ASSERT_TRUE(start_cluster(1));
  const size_t process_count = count_processes();
  const Path script = create_script("tail -f \"$0\" >/dev/null; true");
  EXPECT_TRUE(has_failed_with(run_upgrade(get_path(0), script),
                              "stopped responding before its greeting, and was killed"));
  EXPECT_TRUE(wait_for_process_count(process_count));
  EXPECT_TRUE(upgrade_node(0));
}

}  // namespace
}  // namespace rollfs
