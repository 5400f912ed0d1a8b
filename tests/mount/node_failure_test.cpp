// Fencing, flapping nodes and the smallest cluster.
#include <future>

#include "disk/control_client.h"
#include "mount/cluster_fixture.h"
#include "mount/write_load.h"
#include "runtime/reactor.h"
#include "tools/cluster/fuse_mounts.h"

namespace rollfs {
namespace {

Task<Result<>> read_statistics(DiskControlClient& client, DiskStatistics& statistics) {
  statistics = CO_TRY(co_await client.get_statistics());
  co_return {};
}

class NodeFailureTest : public ClusterFixture {
 protected:
  [[nodiscard]] DiskStatistics get_disk_statistics() const {
    const std::unique_ptr<Reactor> reactor = Reactor::create().value();
    DiskControlClient client(reactor->get_environment(), get_disk_url());
    DiskStatistics statistics;
    EXPECT_OK(reactor->run(read_statistics(client, statistics)));
    return statistics;
  }

  // Returns the statistics once the queued writes of the paused nodes have executed.
  [[nodiscard]] DiskStatistics wait_for_idle_disk() const {
    DiskStatistics statistics = get_disk_statistics();
    while (wait_until([&] { return get_disk_statistics().write_count > statistics.write_count; },
                      300ms)) {
      statistics = get_disk_statistics();
    }
    return statistics;
  }

  // `victim` is lost through `fault_action`, and returns through `repair_action`.
  void verify_loss_of_one_of_two_nodes(size_t victim, const std::string& fault_action,
                                       const std::string& repair_action) {
    const size_t survivor = 1 - victim;
    WriteLoad victim_load(get_path(victim), /*seed=*/next_seed_++);
    WriteLoad survivor_load(get_path(survivor), /*seed=*/next_seed_++);
    EXPECT_TRUE(victim_load.wait_for_progress());

    EXPECT_TRUE(apply_node_action(victim, fault_action));
    EXPECT_TRUE(wait_for_members(survivor, 1));
    EXPECT_TRUE(survivor_load.wait_for_progress());
    victim_load.verify_durable_files(get_path(survivor));

    EXPECT_TRUE(apply_node_action(victim, repair_action));
    EXPECT_TRUE(wait_for_members(survivor, 2));
    EXPECT_OK(survivor_load.stop());
    survivor_load.verify_durable_files(get_path(victim));
  }

 private:
  uint64_t next_seed_ = 0;
};

TEST_F(NodeFailureTest, ForcedUnmountLeavesNoStaleAttributes) {
  ASSERT_TRUE(start_cluster(2));
  const FileDescriptor writer = open_file(get_path(1, "file"), O_RDWR | O_CREAT);
  const FileDescriptor reader = open_file(get_path(0, "file"), O_RDONLY);
  ASSERT_EQ(get_attributes(reader).st_size, 0);
  const Path mountpoint = get_directory() / "mnt/0";
  abort_fuse_connection(mountpoint, read_fuse_mount_table()->at(mountpoint));
  const Path log = get_directory() / "logs/node-0.log";
  ASSERT_TRUE(
      wait_until([&] { return read_file(log).find("leaving the cluster") != std::string::npos; },
                 kRecoveryTimeout));
  write_at(writer, 0, "data");
  struct stat attributes{};
  EXPECT_ERRNO(ENOTCONN, ::fstat(reader.get(), &attributes));
}

TEST_F(NodeFailureTest, TwoNodesSurviveKillOfEither) {
  ASSERT_TRUE(start_cluster(2));
  const size_t coordinator = find_coordinator(2);
  verify_loss_of_one_of_two_nodes(1 - coordinator, "kill", "start");
  verify_loss_of_one_of_two_nodes(coordinator, "kill", "start");
}

TEST_F(NodeFailureTest, TwoNodesSurvivePauseOfEither) {
  ASSERT_TRUE(start_cluster(2));
  const size_t coordinator = find_coordinator(2);
  verify_loss_of_one_of_two_nodes(1 - coordinator, "pause", "resume");
  verify_loss_of_one_of_two_nodes(coordinator, "pause", "resume");
}

TEST_F(NodeFailureTest, FencedNodeWritesNothingAfterItResumes) {
  constexpr size_t kSurvivor = 0;
  constexpr size_t kVictim = 1;
  ASSERT_TRUE(start_cluster(2, "--size 64G -o writeback"));
  WriteLoad load(get_path(kVictim), /*seed=*/0);
  EXPECT_TRUE(load.wait_for_progress());
  write_file(get_path(kVictim, "file"), "not yet written back");

  EXPECT_TRUE(apply_node_action(kVictim, "pause"));
  EXPECT_TRUE(wait_for_members(kSurvivor, 1));
  write_file(get_path(kSurvivor, "file"), "new data");
  // From here on, only the victim could write.
  EXPECT_TRUE(apply_node_action(kSurvivor, "pause"));
  const DiskStatistics before = wait_for_idle_disk();
  const std::filesystem::path log_path = get_directory() / "logs/node-1.log";
  const size_t log_size = read_file(log_path).size();
  EXPECT_TRUE(apply_node_action(kVictim, "resume"));
  EXPECT_TRUE(
      wait_until([&] { return get_status(kVictim).at("state") == "joining"; }, kRecoveryTimeout));
  const DiskStatistics after = get_disk_statistics();
  EXPECT_EQ(after.write_count, before.write_count);
  EXPECT_EQ(after.discard_count, before.discard_count);
  // Either the disk rejects a write, or the node learns of its eviction before it sends one: from
  // its missing key, or from a view that has waited in its socket.
  if (after.fenced_command_count == before.fenced_command_count) {
    const auto has_noticed_eviction = [&] {
      const std::string log = read_file(log_path).substr(log_size);
      return log.find("reservation key") != std::string::npos ||
             log.find("is not a member of view") != std::string::npos;
    };
    EXPECT_TRUE(wait_until(has_noticed_eviction, kRecoveryTimeout));
  }

  EXPECT_TRUE(apply_node_action(kSurvivor, "resume"));
  EXPECT_EQ(read_file(get_path(kVictim, "file")), "new data");
  EXPECT_TRUE(wait_for_members(kVictim, 2));
  load.verify_durable_files(get_path(kSurvivor));
}

// Nothing tells the victim about its eviction, so only its lease stops it from using its caches.
TEST_F(NodeFailureTest, NodeWithoutDiskAndPeersReturnsNothingStale) {
  constexpr size_t kSurvivor = 0;
  constexpr size_t kVictim = 1;
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(kSurvivor, "file"), "old");
  const FileDescriptor file = open_file(get_path(kVictim, "file"), O_RDONLY);
  EXPECT_EQ(read_all(file), "old");
  EXPECT_EQ(get_attributes(file).st_size, 3);

  EXPECT_TRUE(apply_node_action(kVictim, "isolate"));
  EXPECT_TRUE(apply_node_action(kVictim, "disconnect-disk"));
  write_file(get_path(kSurvivor, "file"), "new data");
  auto data = std::async(std::launch::async, [&] { return read_all(file); });
  auto size = std::async(std::launch::async, [&] { return get_attributes(file).st_size; });
  EXPECT_EQ(data.wait_for(1s), std::future_status::timeout);

  EXPECT_TRUE(has_succeeded(run_cluster_command("heal")));
  EXPECT_EQ(data.get(), "new data");
  EXPECT_EQ(size.get(), 8);
}

TEST_F(NodeFailureTest, FsyncReportsNamesAndAttributesThatFencingHasUndone) {
  constexpr size_t kSurvivor = 0;
  constexpr size_t kVictim = 1;
  ASSERT_TRUE(start_cluster(2));
  for (const char* name : {"changed", "unchanged"}) {
    ASSERT_SYSCALL(::mkdir(get_path(kVictim, name).c_str(), 0755));
    write_file(get_path(kVictim, name) / "removed", "");
    write_file(get_path(kVictim, name) / "file", "");
  }
  ASSERT_SYSCALL(::unlink(get_path(kVictim, "unchanged/removed").c_str()));
  const FileDescriptor unchanged = open_file(get_path(kVictim, "unchanged"), O_RDONLY);
  const FileDescriptor directory = open_file(get_path(kVictim, "changed"), O_RDONLY);
  const FileDescriptor file = open_file(get_path(kVictim, "changed/file"), O_RDWR);
  ASSERT_SYSCALL(::fsync(unchanged.get()));

  // These calls return only if the lease outlasts the command. Otherwise they follow the rejoin.
  EXPECT_TRUE(apply_node_action(kVictim, "disconnect-disk"));
  auto changes = std::async(std::launch::async, [&] {
    return std::pair(::fchmod(file.get(), 0600) == 0,
                     ::unlinkat(directory.get(), "removed", 0) == 0);
  });
  EXPECT_TRUE(wait_for_members(kSurvivor, 1));
  EXPECT_TRUE(has_succeeded(run_cluster_command("heal")));
  const auto [has_changed_mode, has_unlinked] = changes.get();
  EXPECT_TRUE(wait_for_members(kVictim, 2));

  if (has_changed_mode && (get_attributes(file).st_mode & 0777) != 0600) {
    EXPECT_ERRNO(EIO, ::fsync(file.get()));
  }
  if (has_unlinked && std::filesystem::exists(get_path(kSurvivor, "changed/removed"))) {
    EXPECT_ERRNO(EIO, ::fsync(open_file(get_path(kVictim, "changed"), O_RDONLY).get()));
    EXPECT_ERRNO(EIO, ::fsync(directory.get()));
    EXPECT_ERRNO(0, ::fsync(directory.get()));
  }
  EXPECT_ERRNO(0, ::fsync(unchanged.get()));
}

TEST_F(NodeFailureTest, FlappingNodeFailsNoCallOfHealthyNodes) {
  constexpr size_t kVictim = 2;
  ASSERT_TRUE(start_cluster(3));
  std::array loads = {WriteLoad(get_path(0), /*seed=*/0), WriteLoad(get_path(1), /*seed=*/1)};
  const auto expect_progress = [&] {
    for (const WriteLoad& load : loads) {
      EXPECT_TRUE(load.wait_for_progress());
    }
  };
  for (uint64_t round = 0; round < 3; ++round) {
    const WriteLoad victim_load(get_path(kVictim), /*seed=*/2 + round);
    EXPECT_TRUE(victim_load.wait_for_progress());
    for (const char* action : {"isolate", "reconnect", "pause", "resume", "kill", "start"}) {
      EXPECT_TRUE(apply_node_action(kVictim, action));
    }
    expect_progress();
    victim_load.verify_durable_files(get_path(0));
  }
  for (size_t node = 0; node < loads.size(); ++node) {
    EXPECT_OK(loads.at(node).stop());
    EXPECT_EQ(get_status(node).at("rejoin_count"), 0);
  }
}

}  // namespace
}  // namespace rollfs
