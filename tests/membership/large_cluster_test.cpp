// The traffic that a failure causes in a large cluster. Under an overload, more would cause further
// failures.
#include "membership/eviction_policy.h"
#include "membership/shard_assignment.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 200;

class LargeClusterTest : public testing::Test {
 protected:
  struct Traffic {
    uint64_t frame_count = 0;  // Including those of the disk.
    uint64_t read_size = 0;
  };

  void SetUp() override {
    ASSERT_OK(cluster_.join_node(0));
    for (size_t index = 1; index < kNodeCount; ++index) {
      cluster_.start_node(index);
    }
    ASSERT_TRUE(cluster_.wait_for_members(cluster_.get_all_indexes(), 10s));
    cluster_.run_for(6s);
  }

  // Returns the mean of a node and a second.
  Traffic measure_traffic(std::chrono::seconds duration) {
    const ProbeCounter probes;
    const uint64_t initial_size = cluster_.get_disk().get_statistics().read_bytes;
    cluster_.run_for(duration);
    const uint64_t divisor = kNodeCount * duration.count();
    return {probes.get_count("sim.frame_sent") / divisor,
            (cluster_.get_disk().get_statistics().read_bytes - initial_size) / divisor};
  }

  std::vector<size_t> list_masters() {
    const std::vector<size_t> shard_counts = count_shards_by_slot(cluster_.get_view(0));
    std::vector<size_t> indexes = cluster_.get_all_indexes();
    std::erase_if(indexes, [&](size_t index) {
      return shard_counts[cluster_.get_node(index).get_id().slot] == 0;
    });
    return indexes;
  }

  void use_links_to_masters() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      for (uint64_t number = 0; number < 200; ++number) {
        cluster_.get_node(index).incarnation->locks->prefetch({1, number},
                                                              LockMode::kProtectedRead);
      }
    }
  }

  bool wait_for_eviction(const std::function<bool(size_t)>& is_victim, Duration timeout) {
    std::vector<size_t> survivors = cluster_.get_all_indexes();
    std::erase_if(survivors, is_victim);
    return cluster_.wait_for_members(survivors, timeout);
  }

  TestCluster cluster_{
      {.node_count = kNodeCount, .slot_count = 256, .locks = LockManagerOptions{}}};
};

TEST_F(LargeClusterTest, DoesNotProbeTheLinksToTheMasters) {
  use_links_to_masters();
  cluster_.run_for(1s);
  EXPECT_LT(measure_traffic(3s).frame_count, 20);
}

TEST_F(LargeClusterTest, EvictsAMasterThatOnlyTheCoordinatorReaches) {
  const size_t master = list_masters().front();
  for (size_t index = 1; index < kNodeCount; ++index) {
    cluster_.set_link_blocked(master, index, true);
  }
  use_links_to_masters();
  cluster_.run_for(4s);
  EXPECT_LT(measure_traffic(2s).frame_count, 70);
  EXPECT_TRUE(wait_for_eviction([&](size_t index) { return index == master; }, 7s));
}

TEST_F(LargeClusterTest, KeepsTheLargerSideOfAScatteredPartition) {
  const auto is_victim = [](size_t index) { return index % 5 >= 3; };
  for (size_t first = 0; first < kNodeCount; ++first) {
    for (size_t second = 0; second < kNodeCount; ++second) {
      cluster_.set_link_blocked(first, second, is_victim(first) != is_victim(second));
    }
  }
  EXPECT_TRUE(wait_for_eviction(is_victim, 13s));
}

TEST(LargePartitionTest, EvictsMembersWhoseWitnessesAreAllOnTheirOwnSide) {
  constexpr NodeId kCoordinator{0, 1};
  std::vector<FailedLink> links;
  std::vector<NodeId> expected_victims;
  for (SlotIndex slot = 100; slot < 150; ++slot) {
    const NodeId id = expected_victims.emplace_back(slot, 1);
    links.push_back({kCoordinator, id, 7s});
    if (slot >= 103) {
      links.push_back({id, {1, 1}, 3s});
    }
  }
  EXPECT_EQ(select_link_victims(links, {}, kCoordinator, kNodeCount, {}), expected_victims);
}

TEST_F(LargeClusterTest, JoinersThatCannotReachTheCoordinatorDoNotReadAllHeartbeats) {
  const auto is_victim = [](size_t index) { return index >= 140; };
  for (size_t index = 140; index < kNodeCount; ++index) {
    cluster_.kill_node(index);
  }
  ASSERT_TRUE(wait_for_eviction(is_victim, 6s));
  for (size_t index = 140; index < kNodeCount; ++index) {
    cluster_.start_node(index);
    cluster_.set_isolated(index, true);
  }
  cluster_.run_for(1s);
  EXPECT_LT(measure_traffic(8s).read_size, 4 * kKiB);
}

}  // namespace
}  // namespace rollfs
