// P1, P2 and P5 while nodes and the disk fail under load.
#include <future>

#include "mount/cluster_fixture.h"
#include "mount/write_load.h"

namespace rollfs {
namespace {

class RecoveryTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount));
    for (size_t node = 0; node < kNodeCount; ++node) {
      loads_.push_back(std::make_unique<WriteLoad>(get_path(node), /*seed=*/node));
    }
    expect_progress({0, 1, 2});
  }

  void TearDown() override {
    loads_.clear();
    ClusterFixture::TearDown();
  }

  WriteLoad& get_load(size_t node) { return *loads_.at(node); }

  void expect_progress(const std::vector<size_t>& nodes) {
    for (const size_t node : nodes) {
      EXPECT_TRUE(get_load(node).wait_for_progress()) << "node " << node;
    }
  }

  // Only the loads of `failed_nodes` may have seen an error.
  void stop_loads(const std::set<size_t>& failed_nodes) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      const Result<> result = get_load(node).stop();
      if (!failed_nodes.contains(node)) {
        EXPECT_OK(result) << "node " << node;
      }
    }
  }

  void verify_loads(size_t reader_node) {
    for (const auto& load : loads_) {
      load->verify_durable_files(get_path(reader_node));
    }
  }

  static size_t get_next_node(size_t node, size_t distance = 1) {
    return (node + distance) % kNodeCount;
  }

  void verify_kill_and_restart(size_t victim) {
    const size_t survivor = get_next_node(victim);
    const FileDescriptor reader = open_file(get_path(survivor, "file"), O_RDONLY | O_CREAT);
    EXPECT_EQ(read_all(reader), "");
    write_file(get_path(victim, "file"), "written without fsync");

    ASSERT_TRUE(apply_node_action(victim, "kill"));
    EXPECT_EQ(read_all(reader), "written without fsync");
    EXPECT_TRUE(wait_for_members(survivor, kNodeCount - 1));
    expect_progress({survivor, get_next_node(victim, 2)});

    ASSERT_TRUE(apply_node_action(victim, "start"));
    stop_loads({victim});
    verify_loads(victim);
  }

  // The victim must be evicted during the fault, and rejoin after it with its descriptors intact.
  void verify_eviction_and_rejoin(const std::string& command, const std::string& arguments) {
    constexpr size_t kVictim = 2;
    const FileDescriptor victim_file = open_file(get_path(kVictim, "file"), O_RDWR | O_CREAT);
    write_at(victim_file, 0, "old");
    EXPECT_EQ(get_attributes(victim_file).st_size, 3);
    const nlohmann::json old_incarnation = get_status(kVictim).at("incarnation");

    ASSERT_TRUE(has_succeeded(run_cluster_command(command, arguments)));
    EXPECT_TRUE(wait_for_members(0, kNodeCount - 1));
    EXPECT_EQ(read_file(get_path(0, "file")), "old");
    write_file(get_path(0, "file"), "new data");
    expect_progress({0, 1});

    // This read is already queued when the victim becomes able to run again.
    auto pending_read = std::async(std::launch::async, [&] { return read_all(victim_file); });
    EXPECT_TRUE(has_succeeded(run_cluster_command("heal")));
    EXPECT_EQ(pending_read.get(), "new data");
    EXPECT_EQ(get_attributes(victim_file).st_size, 8);
    EXPECT_TRUE(wait_for_members(kVictim, kNodeCount));
    EXPECT_NE(get_status(kVictim).at("incarnation"), old_incarnation);

    write_at(victim_file, 0, "NEW");
    EXPECT_EQ(read_file(get_path(1, "file")), "NEW data");
    stop_loads({kVictim});
    verify_loads(kVictim);
  }

 private:
  std::vector<std::unique_ptr<WriteLoad>> loads_;
};

TEST_F(RecoveryTest, KeepsFsyncedDataAfterAllNodesAreKilled) {
  const FileDescriptor orphan = open_file(get_path(0, "orphan"), O_RDWR | O_CREAT);
  const FileDescriptor remote_orphan = open_file(get_path(1, "orphan"), O_RDONLY);
  write_at(orphan, 0, generate_data(1, 8 * kMiB));
  ASSERT_SYSCALL(::unlink(get_path(2, "orphan").c_str()));
  ASSERT_SYSCALL(::fsync(open_file(get_path(2), O_RDONLY | O_DIRECTORY).get()));
  {
    std::array<std::jthread, kNodeCount> threads;
    for (size_t node = 0; node < kNodeCount; ++node) {
      threads.at(node) =
          std::jthread([this, node] { EXPECT_TRUE(apply_node_action(node, "kill")); });
    }
  }
  ASSERT_TRUE(has_succeeded(run_cluster_command("power-cycle-disk")));
  stop_loads({0, 1, 2});

  ASSERT_TRUE(start_cluster(2, ""));
  verify_loads(1);
  EXPECT_EQ(get_open_error(get_path(0, "orphan"), O_RDONLY), ENOENT);
  const nlohmann::json report = stop_and_check_cluster();
  EXPECT_EQ(report.at("was_shut_down_cleanly"), true);
  EXPECT_EQ(report.at("orphan_count"), 0);
}

TEST_F(RecoveryTest, SurvivesKillOfCoordinator) {
  verify_kill_and_restart(find_coordinator(kNodeCount));
}

TEST_F(RecoveryTest, SurvivesKillOfOtherMember) {
  verify_kill_and_restart(get_next_node(find_coordinator(kNodeCount)));
}

TEST_F(RecoveryTest, PausedNodeIsFencedAndRejoins) {
  verify_eviction_and_rejoin("node", "2 pause");
}

TEST_F(RecoveryTest, IsolatedNodeIsFencedAndRejoins) {
  verify_eviction_and_rejoin("node", "2 isolate");
}

TEST_F(RecoveryTest, NodeThatCannotSendIsFencedAndRejoins) {
  verify_eviction_and_rejoin("partition", "--nodes 2 --one-way");
}

TEST_F(RecoveryTest, NodeWithoutDiskIsFencedAndRejoins) {
  verify_eviction_and_rejoin("node", "2 disconnect-disk");
}

TEST_F(RecoveryTest, PauseOfWholeDiskEvictsNobody) {
  const nlohmann::json members = get_status(0).at("members");
  ASSERT_TRUE(has_succeeded(run_cluster_command("pause-disk", "--duration 20s")));
  expect_progress({0, 1, 2});
  EXPECT_EQ(get_status(0).at("members"), members);
  stop_loads({});
  verify_loads(0);
}

TEST_F(RecoveryTest, SurvivesPowerLossAndErrorsOfDisk) {
  ASSERT_TRUE(has_succeeded(run_cluster_command("disk-errors", "--rate 0.02")));
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(has_succeeded(run_cluster_command("power-cycle-disk")));
    expect_progress({0, 1, 2});
  }
  stop_loads({});
  stop_and_check_cluster();
  ASSERT_TRUE(start_cluster(1, ""));
  verify_loads(0);
}

TEST_F(RecoveryTest, NodesLeaveAndJoinUnderLoad) {
  for (int round = 0; round < 2; ++round) {
    for (const size_t node : {0, 1}) {
      ASSERT_TRUE(apply_node_action(node, "stop"));
      expect_progress({2});
      ASSERT_TRUE(apply_node_action(node, "start"));
      verify_loads(node);
    }
  }
  stop_loads({0, 1});
  EXPECT_EQ(get_status(2).at("rejoin_count"), 0);
}

TEST_F(RecoveryTest, KeepsFsyncedDataThroughChaos) {
  const CommandResult result =
      run_cluster_command("chaos", "--duration 15s --max-fault-duration 4s --seed 1 --nodes 0,1");
  ASSERT_TRUE(has_succeeded(result));
  std::istringstream lines(result.output);
  std::vector<std::string> events;
  for (std::string line; std::getline(lines, line);) {
    events.push_back(nlohmann::json::parse(line).at("event"));
  }
  ASSERT_GE(events.size(), 3);
  EXPECT_EQ(events.front(), "inject");
  EXPECT_EQ(events.back(), "recovered");
  EXPECT_EQ(count_mounts(), kNodeCount);
  stop_loads({0, 1});
  verify_loads(0);
}

}  // namespace
}  // namespace rollfs
