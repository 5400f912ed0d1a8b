// Mounts of a copy of the disk, and `rollfs freeze`.
#include <arpa/inet.h>
#include <poll.h>
#include <sys/mount.h>

#include <csignal>
#include <future>
#include <list>

#include "mount/clean_thread.h"
#include "mount/cluster_fixture.h"
#include "mount/write_load.h"
#include "runtime/network.h"
#include "support/shared_mapping.h"
#include "tools/cluster/cluster_directory.h"

namespace rollfs {
namespace {

using testing::HasSubstr;
using testing::Not;

// The connections of other tests take ports of 127.0.0.1, but not of this address.
constexpr const char* kMemberHost = "127.0.0.2";

FileDescriptor listen_on_loopback(uint16_t port) {
  FileDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{AF_INET, htons(port), {::inet_addr(kMemberHost)}};
  EXPECT_ERRNO(
      0, ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)));
  EXPECT_ERRNO(0, ::listen(listener.get(), SOMAXCONN));
  return listener;
}

// With durability=close, a file that the farm was writing at the instant of the copy gives EIO at
// its end. Only unpublished frames and logs can be such files.
bool is_interrupted_output(const Path& path) {
  const Path directory = path.parent_path();
  if (directory.filename() != "logs" && directory.parent_path().filename() != "work") {
    return false;
  }
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  char last_byte = 0;
  return get_errno(::pread(file.get(), &last_byte, 1, static_cast<off_t>(file_size(path)) - 1)) ==
         EIO;
}

// The copy is the disk of a second local cluster.
class BackupTest : public ClusterFixture {
 protected:
  void TearDown() override {
    if (exists(get_copy_directory())) {
      EXPECT_TRUE(has_succeeded(run_on_copy("down")));
    }
    ClusterFixture::TearDown();
  }

  [[nodiscard]] Path get_copy_directory() const { return get_directory() / "copy"; }
  [[nodiscard]] Path get_copy_path(const std::string& name = "") const {
    return get_copy_directory() / "mnt/0" / name;
  }

  [[nodiscard]] CommandResult run_on_copy(const std::string& command) const {
    return run_rollfs(fmt::format("cluster {} '{}'", command, get_copy_directory().string()));
  }

  [[nodiscard]] CommandResult mount_copy(const std::string& options = "snapshot") const {
    return run_on_copy("up --nodes 1 -o " + options);
  }

  // The stand-in executes no command meanwhile. An array copies no reservation.
  void copy_disk(bool keeps_reservations = false) const {
    const auto cluster =
        ClusterDirectory::open(get_directory(), ClusterDirectory::Access::kShared).value();
    auto copy = ClusterDirectory::open_or_create(get_copy_directory()).value();
    ASSERT_OK(copy.store_configuration(cluster.get_configuration()));
    const Service disk = cluster.get_disk_ports().front();
    disk.send_signal(read_process_table(), SIGSTOP);
    EXPECT_TRUE(wait_until([&] { return disk.is_paused(read_process_table()); }, kRecoveryTimeout));
    run_without_descriptors([&] {
      EXPECT_OK(run_process(
          {"/bin/cp", "-r", "--sparse=always", cluster.get_image_path(), copy.get_image_path()},
          copy.get_log_path("cp")));
    });
    disk.send_signal(read_process_table(), SIGCONT);
    if (!keeps_reservations) {
      // An empty table consists of its checksum, which is 0.
      write_file(copy.get_image_path() / "reservations", std::string(4, '\0'));
    }
  }

  // The snapshot mount only serves to start the disk, which the next mount_copy() stops.
  void repair_copy() const {
    ASSERT_TRUE(has_succeeded(mount_copy()));
    ASSERT_TRUE(has_succeeded(
        run_rollfs(fmt::format("cluster node '{}' 0 stop", get_copy_directory().string()))));
    const auto copy =
        ClusterDirectory::open(get_copy_directory(), ClusterDirectory::Access::kShared);
    EXPECT_TRUE(has_succeeded(run_rollfs("fsck --repair " + copy->get_disk_url().value())));
  }

  [[nodiscard]] auto list_copy_write_times() const {
    std::map<Path, int64_t> times;
    for (const auto& entry : std::filesystem::directory_iterator(get_copy_directory() / "image")) {
      times[entry.path()] = entry.last_write_time().time_since_epoch().count();
    }
    return times;
  }

  // Returns once the mkdir has had the time to finish.
  [[nodiscard]] static std::future<int> start_delayed_change(const Path& path) {
    auto result =
        std::async(std::launch::async, [path] { return get_errno(::mkdir(path.c_str(), 0755)); });
    EXPECT_EQ(result.wait_for(300ms), std::future_status::timeout);
    return result;
  }
};

TEST_F(BackupTest, SnapshotUnderTheMainJobHasEverySynchronizedFile) {
  constexpr size_t kNodeCount = 4;
  ASSERT_TRUE(start_cluster(kNodeCount, "--size 64G -o cache_size=32M,durability=close"));
  auto farm = std::async(
      std::launch::async, run_rollfs,
      fmt::format("bench farm --mounts '{0}/0,{0}/1,{0}/2,{0}/3' --rate 100 --scale 0.005 "
                  "--duration 15s --seed 1 --json",
                  (get_directory() / "mnt").string()));
  const auto has_published_frame = [&] {
    return std::ranges::any_of(list_directory(get_path(0)), [&](const std::string& name) {
      return exists(get_path(0, name) / "shot") &&
             !list_directory(get_path(0, name) / "shot").empty();
    });
  };
  ASSERT_TRUE(wait_until(has_published_frame, kRecoveryTimeout));
  std::list<WriteLoad> loads;
  for (size_t index = 0; index < kNodeCount; ++index) {
    loads.emplace_back(get_path(index), index);
  }
  for (const WriteLoad& load : loads) {
    ASSERT_TRUE(load.wait_for_progress());
  }
  for (WriteLoad& load : loads) {
    ASSERT_OK(load.stop());
  }
  copy_disk();
  EXPECT_EQ(farm.wait_for(0s), std::future_status::timeout);
  write_file(get_path(0, "later"), "data");
  const auto write_times = list_copy_write_times();

  ASSERT_TRUE(has_succeeded(mount_copy()));
  for (const WriteLoad& load : loads) {
    load.verify_durable_files(get_copy_path());
  }
  for (const auto& entry : std::filesystem::recursive_directory_iterator(get_copy_path())) {
    if (entry.is_regular_file() && !is_interrupted_output(entry.path())) {
      EXPECT_EQ(read_file(entry.path()).size(), entry.file_size());
    }
  }
  EXPECT_FALSE(exists(get_copy_path("later")));
  EXPECT_THAT(read_file(get_copy_directory() / "logs/node-0.log"),
              testing::ContainsRegex("replayed the log of slot [0-9]+: [1-9]"));
  EXPECT_TRUE(has_succeeded(farm.get()));
  EXPECT_TRUE(has_succeeded(run_on_copy("down")));
  EXPECT_EQ(list_copy_write_times(), write_times);
  for (size_t index = 0; index < kNodeCount; ++index) {
    EXPECT_THAT(read_file(get_directory() / fmt::format("logs/node-{}.log", index)),
                Not(HasSubstr("refused to admit")));
  }
}

TEST_F(BackupTest, SnapshotConnectsToNoMember) {
  ASSERT_TRUE(start_cluster(2, fmt::format("-o listen={}:0", kMemberHost)));
  write_file(get_path(1, "file"), "data");
  const nlohmann::json members = get_status(1 - find_coordinator(2)).at("members");
  copy_disk(/*keeps_reservations=*/true);
  stop_and_check_cluster();
  std::vector<FileDescriptor> listeners;
  for (const nlohmann::json& member : members) {
    const std::string address = member.at("address");
    ASSERT_THAT(address, HasSubstr(kMemberHost));
    listeners.push_back(listen_on_loopback(parse_address(address)->port));
  }
  ASSERT_EQ(listeners.size(), 2);

  ASSERT_TRUE(has_succeeded(mount_copy()));
  EXPECT_EQ(read_file(get_copy_path("file")), "data");
  EXPECT_TRUE(has_succeeded(run_on_copy("down")));
  for (const FileDescriptor& listener : listeners) {
    pollfd event{listener.get(), POLLIN};
    EXPECT_EQ(::poll(&event, 1, 0), 0);
  }
}

TEST_F(BackupTest, SnapshotRefusesChangesAndSurvivesACrash) {
  ASSERT_TRUE(start_cluster(1));
  write_file(get_path(0, "file"), "data");
  ASSERT_TRUE(apply_node_action(0, "stop"));
  ASSERT_TRUE(apply_node_action(0, "start -o snapshot,rw"));
  EXPECT_EQ(get_open_error(get_path(0, "file"), O_WRONLY), EROFS);
  EXPECT_TRUE(has_failed_with(run_on_mount(0, "upgrade node --binary " ROLLFS_EXECUTABLE),
                              "a snapshot has no live upgrade"));
  ASSERT_TRUE(apply_node_action(0, "crash"));
  ASSERT_SYSCALL(::mount(nullptr, get_path(0).c_str(), nullptr, MS_REMOUNT, nullptr));
  EXPECT_ERRNO(EROFS, ::unlink(get_path(0, "file").c_str()));
  EXPECT_EQ(read_file(get_path(0, "file")), "data");
}

TEST_F(BackupTest, SnapshotNeedsADiskThatNoNodeChanges) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "file"), "old");
  ASSERT_TRUE(apply_node_action(1, "stop"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("node", "1 start -o snapshot"),
                              "needs a copy of the disk"));

  ASSERT_TRUE(apply_node_action(0, "stop"));
  ASSERT_TRUE(apply_node_action(1, "start -o snapshot"));
  EXPECT_EQ(get_attributes(get_path(1, "file")).st_size, 3);
  ASSERT_TRUE(apply_node_action(0, "start"));
  write_file(get_path(0, "file"), "changed");
  ASSERT_TRUE(apply_node_action(0, "stop"));
  // The read that finds the change waits until the node has opened the disk again.
  std::array<char, 16> buffer{};
  EXPECT_EQ(::read(open_file(get_path(1, "file"), O_RDONLY).get(), buffer.data(), buffer.size()),
            7);
  ASSERT_TRUE(wait_until([&] { return get_status(1).at("rejoin_count") == 1; }, kRecoveryTimeout));
  EXPECT_EQ(read_file(get_path(1, "file")), "changed");
}

class PlainMountOfCopyTest : public BackupTest, public testing::WithParamInterface<bool> {};

TEST_P(PlainMountOfCopyTest, IsRefusedUntilARepair) {
  ASSERT_TRUE(start_cluster(1));
  write_file(get_path(0, "file"), "data");
  copy_disk(/*keeps_reservations=*/GetParam());
  const nlohmann::json epoch = get_status(0).at("view_epoch");
  EXPECT_TRUE(has_failed_with(mount_copy("rw"), "the disk is a copy.*-o snapshot"));

  repair_copy();
  ASSERT_TRUE(has_succeeded(mount_copy("rw")));
  EXPECT_EQ(read_file(get_copy_path("file")), "data");
  write_file(get_copy_path("file"), "changed");
  EXPECT_EQ(read_file(get_path(0, "file")), "data");
  EXPECT_EQ(get_status(0).at("view_epoch"), epoch);
}

INSTANTIATE_TEST_SUITE_P(KeepsReservations, PlainMountOfCopyTest, testing::Bool());

using FreezeTest = BackupTest;

TEST_F(FreezeTest, MakesCachedDataDurableAndDelaysOnlyChanges) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "the kernel lacks shared mappings";
  }
  ASSERT_TRUE(start_cluster(3, "--size 64G -o durability=close"));
  create_directory(get_path(0, "directory"));
  write_file(get_path(1, "mapped"), "before");
  const SharedMapping mapping(open_file(get_path(1, "mapped"), O_RDWR), 4 * kKiB);
  mapping.store_text(0, "stored");
  write_file(get_path(2, "written"), "data");
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "freeze --timeout 300s")));

  auto change = start_delayed_change(get_path(2, "directory/new"));
  copy_disk();
  EXPECT_EQ(read_file(get_path(0, "written")), "data");
  EXPECT_GT(get_status(1).at("remaining_freeze_ms"), 0);
  EXPECT_TRUE(has_failed_with(run_on_mount(1, "freeze"), "already frozen"));
  EXPECT_TRUE(has_failed_with(run_on_mount(1, "upgrade node --binary " ROLLFS_EXECUTABLE),
                              "the volume is frozen"));
  EXPECT_EQ(change.wait_for(0s), std::future_status::timeout);
  EXPECT_TRUE(has_succeeded(run_on_mount(1, "thaw")));
  EXPECT_EQ(change.get(), 0);

  ASSERT_TRUE(has_succeeded(mount_copy()));
  EXPECT_EQ(read_file(get_copy_path("mapped")), "stored");
  EXPECT_EQ(read_file(get_copy_path("written")), "data");
  EXPECT_FALSE(exists(get_copy_path("directory/new")));
}

TEST_F(FreezeTest, OutlivesItsRequesterAndIncludesNewDaemons) {
  ASSERT_TRUE(start_cluster(3));
  const size_t coordinator = find_coordinator(3);
  const size_t requester = (coordinator + 1) % 3;
  const size_t crashed = (coordinator + 2) % 3;
  ASSERT_TRUE(has_succeeded(run_on_mount(requester, "freeze --timeout 300s")));
  std::vector<std::future<int>> changes;
  changes.push_back(start_delayed_change(get_path(coordinator, "a")));
  EXPECT_TRUE(apply_node_action(requester, "kill"));
  EXPECT_TRUE(wait_for_members(coordinator, 2));
  EXPECT_TRUE(apply_node_action(requester, "start"));
  changes.push_back(start_delayed_change(get_path(requester, "b")));
  EXPECT_TRUE(apply_node_action(crashed, "crash"));
  EXPECT_THAT(list_directory(get_path(crashed)), testing::IsEmpty());
  changes.push_back(start_delayed_change(get_path(crashed, "c")));

  std::ignore = run_on_mount(crashed, "thaw");  // Fails if a new daemon has yet to flush.
  for (std::future<int>& change : changes) {
    EXPECT_EQ(change.wait_for(kRecoveryTimeout), std::future_status::ready);
    EXPECT_EQ(change.get(), 0);
  }
}

TEST_F(FreezeTest, EndsAtItsTimeoutAfterTheDeathOfItsRequester) {
  ASSERT_TRUE(start_cluster(2));
  const size_t requester = find_coordinator(2);
  WriteLoad load(get_path(1 - requester), 1);
  ASSERT_TRUE(load.wait_for_progress());
  EXPECT_TRUE(
      has_failed_with(run_on_mount(requester, "freeze --timeout 601s"), "between 1s and 600s"));
  ASSERT_TRUE(has_succeeded(run_on_mount(requester, "freeze --timeout 8s")));
  ASSERT_TRUE(apply_node_action(requester, "kill"));
  EXPECT_TRUE(load.wait_for_progress());
  ASSERT_OK(load.stop());
  ASSERT_TRUE(wait_for_members(1 - requester, 1));
  EXPECT_TRUE(has_failed_with(run_on_mount(1 - requester, "thaw"), "had timed out: node-"));
}

}  // namespace
}  // namespace rollfs
