// Promise P5 for two failures that overlap, also with live upgrades in between.
#include <gtest/gtest.h>

#include "runtime/combinators.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

enum class NodeFailure : uint8_t { kDisk, kDiskErrors, kNetwork, kPause, kKill, kStop };
// The successor is whichever node has taken over from the first coordinator by then, if any.
enum class Role : uint8_t { kCoordinator, kMember, kOtherMember, kSuccessor };

struct Step {
  Duration time{};
  Role role = Role::kMember;
  std::optional<NodeFailure> failure;  // Empty for a live upgrade.
};

// The stall is that of a call that begins with the first failure and needs a lock of each failed
// node.
class FailureScenario {
 public:
  explicit FailureScenario(uint64_t seed) : cluster_({.node_count = 6, .seed = seed}) {
    EXPECT_OK(cluster_.start_all_nodes());
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      files_.push_back(cluster_.get_node(index).create_file(get_path(index)).value());
    }
    cluster_.advance_clock(1s + 1ms * cluster_.get_simulator().get_random().generate_below(500));
  }

  // Returns the time from the first step until a healthy node has read the files of the failed
  // ones.
  Duration measure_stall(const std::vector<Step>& steps) {
    const Duration start_time = get_time();
    std::vector<size_t> failed_indexes;
    for (const Step& step : steps) {
      cluster_.advance_clock(std::max(start_time + step.time - get_time(), Duration{}));
      const size_t index = find_node(step.role);
      if (!step.failure) {
        EXPECT_OK(cluster_.get_node(index).upgrade());
      } else {
        inject_failure(index, *step.failure);
        failed_indexes.push_back(index);
      }
    }
    size_t reader_index = cluster_.get_node_count() - 1;
    while (std::ranges::count(failed_indexes, reader_index) > 0) {
      --reader_index;
    }
    SimulatedNode& reader = cluster_.get_node(reader_index);
    for (const size_t index : failed_indexes) {
      EXPECT_EQ(reader.read_file(get_path(index)).value_or("an error"), "data");
    }
    const Duration stall = get_time() - start_time;
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      if (std::ranges::count(failed_indexes, index) == 0) {
        EXPECT_EQ(cluster_.get_node(index).get_status().last_error, "") << "node " << index;
      }
    }
    return stall;
  }

 private:
  static std::string get_path(size_t index) { return fmt::format("/file{}", index); }
  Duration get_time() { return cluster_.get_simulator().get_elapsed_time(); }

  size_t find_node(Role role) {
    if (role != Role::kSuccessor) {
      return static_cast<size_t>(role);
    }
    for (size_t index = 1; index < cluster_.get_node_count(); ++index) {
      if (cluster_.get_node(index).get_status().is_coordinator) {
        return index;
      }
    }
    return 1;
  }

  void inject_failure(size_t index, NodeFailure failure) {
    SimulatedNode& node = cluster_.get_node(index);
    // The change is only in the log, so the node needs the disk to give up the lock.
    EXPECT_OK(node.write_data(files_[index], 0, "data"));
    switch (failure) {
      case NodeFailure::kDisk:
        cluster_.get_disk().set_disk_lost(true, node.get_host());
        break;
      case NodeFailure::kDiskErrors:
        cluster_.get_disk().set_error_rate(0.9, node.get_host());
        break;
      case NodeFailure::kNetwork:
        cluster_.set_node_isolated(index, true);
        break;
      case NodeFailure::kPause:
        node.set_paused(true);
        break;
      case NodeFailure::kKill:
        node.kill();
        break;
      case NodeFailure::kStop:
        EXPECT_OK(node.stop());
        break;
    }
  }

  SimulatedCluster cluster_;
  std::vector<InodeId> files_;
};

// Leaves 1 s of the 30 s for the replay of full logs.
constexpr Duration kMaxStall = 29s;

void expect_bounded_stall(const std::vector<Step>& steps) {
  const Duration offset = steps.back().time;
  SCOPED_TRACE(fmt::format("last step at {} ms", offset / 1ms));
  const Duration stall = FailureScenario(/*seed=*/1 + offset / 1ms).measure_stall(steps);
  EXPECT_LE(stall / 1ms, kMaxStall / 1ms);
}

// The recovery of the first failure ends after about 16 s for the disk, and 11 s for the network.
std::vector<Duration> list_offsets(NodeFailure first) {
  if (first == NodeFailure::kNetwork) {
    return {0s, 2s, 4s, 6s, 6900ms, 7400ms, 8s, 9s, 10s, 11s, 12s};
  }
  return {0s, 2s, 7s, 12s, 14s, 14900ms, 15400ms, 16s};
}

class TwoFailuresTest : public testing::TestWithParam<std::tuple<NodeFailure, NodeFailure>> {
 protected:
  void run_offsets(Role first_role, Role second_role, std::optional<Role> upgraded_role = {}) {
    for (const Duration offset : list_offsets(first_)) {
      std::vector<Step> steps{{0s, first_role, first_}, {offset, second_role, second_}};
      if (upgraded_role) {
        steps.insert(steps.begin() + 1, {offset * 9 / 10, *upgraded_role});
      }
      expect_bounded_stall(steps);
    }
  }

  const NodeFailure first_ = std::get<0>(GetParam());
  const NodeFailure second_ = std::get<1>(GetParam());
};

// The other first failures are recovered within 7 s.
INSTANTIATE_TEST_SUITE_P(
    Kinds, TwoFailuresTest,
    testing::Combine(testing::Values(NodeFailure::kDisk, NodeFailure::kNetwork),
                     testing::Values(NodeFailure::kDisk, NodeFailure::kNetwork, NodeFailure::kPause,
                                     NodeFailure::kKill)));

TEST_P(TwoFailuresTest, MemberThenCoordinator) { run_offsets(Role::kMember, Role::kCoordinator); }

TEST_P(TwoFailuresTest, MemberThenOtherMember) { run_offsets(Role::kMember, Role::kOtherMember); }

TEST_P(TwoFailuresTest, CoordinatorThenSuccessor) {
  run_offsets(Role::kCoordinator, Role::kSuccessor);
}

TEST_P(TwoFailuresTest, MemberThenUpgradedCoordinator) {
  run_offsets(Role::kMember, Role::kCoordinator, Role::kCoordinator);
}

TEST(DiskStallTest, ErrorsOfTheLockHolderStayWithinTheBound) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Duration stall =
        FailureScenario(seed).measure_stall({{0s, Role::kMember, NodeFailure::kDiskErrors}});
    EXPECT_LE(stall / 1ms, kMaxStall / 1ms) << "seed " << seed;
  }
}

TEST(DiskStallTest, ReadReturnsItsDataRightAfterAPauseOfTheWholeDisk) {
  SimulatedCluster cluster({.node_count = 5});
  ASSERT_OK(cluster.start_all_nodes());
  ASSERT_OK(cluster.get_node(1).write_file("/file", "data"));
  const Duration end_time = cluster.get_simulator().get_elapsed_time() + 50s;
  cluster.get_disk().pause_commands(50s);
  EXPECT_EQ(cluster.get_node(2).read_file("/file"), "data");
  EXPECT_LE((cluster.get_simulator().get_elapsed_time() - end_time) / 1ms, 1000);
}

TEST(IsolationTest, StallsTheOtherNodesForAtMost11Seconds) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const Role role = seed % 2 == 0 ? Role::kMember : Role::kCoordinator;
    const Duration stall = FailureScenario(seed).measure_stall({{0s, role, NodeFailure::kNetwork}});
    EXPECT_LE(stall / 1ms, 11'000) << "seed " << seed;
  }
}

// A longer pause exceeds the bound: see known_issues/stall_across_disk_pause.py.
TEST(DiskStallTest, IsolationAcrossAPauseOfTheWholeDiskStaysWithinTheBound) {
  constexpr Duration kPauseDuration = 18s;
  for (uint64_t seed = 0; seed < 44; ++seed) {
    SimulatedCluster cluster({.node_count = 4, .seed = seed + 1});
    ASSERT_OK(cluster.start_all_nodes());
    const size_t victim_index = seed % 2;  // Node 0 coordinates.
    ASSERT_OK(cluster.get_node(victim_index).write_file("/file", "data"));
    const Duration start_time = cluster.get_simulator().get_elapsed_time();
    cluster.set_node_isolated(victim_index, true);
    cluster.advance_clock(seed / 2 * 500ms);
    cluster.get_disk().pause_commands(kPauseDuration);
    EXPECT_EQ(cluster.get_node(2).read_file("/file"), "data");
    EXPECT_LE((cluster.get_simulator().get_elapsed_time() - start_time) / 1ms, 30'000) << seed;
  }
}

// The pause holds the last heartbeats of the victim, which then complete long after their issue.
TEST(DiskStallTest, KillDuringAPauseOfTheWholeDiskAddsNoLease) {
  for (uint64_t seed = 1; seed <= 27; ++seed) {
    SimulatedCluster cluster({.node_count = 4, .seed = seed});
    ASSERT_OK(cluster.start_all_nodes());
    SimulatedNode& victim = cluster.get_node(seed % 2);  // Node 0 coordinates.
    ASSERT_OK(victim.write_file("/file", "data"));
    cluster.advance_clock(1s + seed * 19ms);
    const Duration end_time = cluster.get_simulator().get_elapsed_time() + 28s;
    cluster.get_disk().pause_commands(28s);
    cluster.advance_clock(seed * 1s);
    victim.kill();
    EXPECT_EQ(cluster.get_node(2).read_file("/file"), "data");
    EXPECT_LE((cluster.get_simulator().get_elapsed_time() - end_time) / 1ms, 1500) << seed;
  }
}

TEST(CoordinatorChangeTest, DoesNotRestartTheTimeoutOfAMember) {
  for (const NodeFailure first : {NodeFailure::kDisk, NodeFailure::kNetwork}) {
    for (const std::optional<NodeFailure> change : {std::optional(NodeFailure::kStop), {}}) {
      const Duration time = first == NodeFailure::kDisk ? 14s : 6s;
      const Duration stall =
          FailureScenario(/*seed=*/1)
              .measure_stall({{0s, Role::kMember, first}, {time, Role::kCoordinator, change}});
      EXPECT_LE(stall / 1ms, (time + 7s) / 1ms);
    }
  }
}

}  // namespace
}  // namespace rollfs
