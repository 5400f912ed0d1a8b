// How long the loss of nodes stalls locks, with the real transport, membership and lock manager.
#include "base/probe.h"
#include "membership/shard_assignment.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

enum class Loss : uint8_t { kKilled, kPaused, kIsolated, kOutputBlocked };

constexpr uint8_t kCachedType = 1;
constexpr uint8_t kProbeType = 2;

// Every survivor keeps acquiring new locks, and so uses every master. Times are simulated.
class LossScenario {
 public:
  explicit LossScenario(size_t node_count, MirrorScope scope = MirrorScope::kRecentLocks,
                        uint64_t seed = 1, uint64_t locks_per_node = 200)
      : cluster_({.node_count = node_count,
                  .seed = seed,
                  .slot_count = 80,
                  .rejoins = true,
                  .locks = LockManagerOptions{.mirror_scope = scope}}),
        locks_per_node_(locks_per_node) {
    EXPECT_OK(cluster_.join_all());
    for (const size_t index : cluster_.get_all_indexes()) {
      for (uint64_t number = 0; number < locks_per_node; ++number) {
        get_locks(index).prefetch({kCachedType, (index * locks_per_node) + number},
                                  LockMode::kExclusive);
      }
      cluster_.run_for(10ms);
    }
  }

  void start_load(const std::vector<size_t>& victims) {
    for (const size_t index : cluster_.get_all_indexes()) {
      if (std::ranges::count(victims, index) == 0) {
        survivors_.push_back(index);
        cluster_.get_node(index).incarnation->lock_users->spawn(acquire_new_locks(index));
      }
    }
    cluster_.run_for(1s + (1ms * cluster_.get_simulator().get_random().generate_below(500)));
  }

  void set_lost(size_t index, Loss loss, bool is_lost = true) {
    if (loss == Loss::kKilled) {
      cluster_.kill_node(index);
    } else if (loss == Loss::kPaused) {
      cluster_.get_node(index).process.set_paused(is_lost);
    } else if (loss == Loss::kIsolated) {
      cluster_.set_isolated(index, is_lost);
    } else {
      for (const size_t survivor : survivors_) {
        cluster_.set_link_blocked(index, survivor, is_lost);
      }
    }
  }

  // Returns how long a survivor waits for a lock that the first victim has cached.
  Duration lose_nodes(const std::vector<size_t>& victims, Loss loss) {
    start_load(victims);
    for (const size_t index : victims) {
      set_lost(index, loss);
    }
    const Duration start_time = cluster_.get_time();
    const size_t index = survivors_.back();
    EXPECT_OK(cluster_.get_simulator().run_task(
        cluster_.get_node(index).process,
        get_locks(index).acquire({kCachedType, victims.front() * locks_per_node_},
                                 LockMode::kExclusive)));
    const Duration delay = cluster_.get_time() - start_time;
    cluster_.run_for(2s);
    return delay;
  }

  // Includes the acquisitions that are still waiting.
  [[nodiscard]] Duration get_longest_stall() const {
    Duration stall = longest_stall_;
    for (const auto& [index, start_time] : start_times_) {
      stall = std::max(stall, cluster_.get_time() - start_time);
    }
    return stall;
  }
  TestCluster& get_cluster() { return cluster_; }

 private:
  LockManager& get_locks(size_t index) { return *cluster_.get_node(index).incarnation->locks; }

  Task<> acquire_new_locks(size_t index) {
    while (true) {
      const LockName name{kProbeType, next_number_++};
      start_times_[index] = cluster_.get_time();
      EXPECT_OK(co_await get_locks(index).acquire(name, LockMode::kExclusive));
      get_locks(index).release_when_idle(name);
      longest_stall_ = std::max(longest_stall_, cluster_.get_time() - start_times_[index]);
      co_await sleep_for(cluster_.get_node(index).process.get_environment().loop, 20ms);
    }
  }

  TestCluster cluster_;
  uint64_t locks_per_node_;
  std::vector<size_t> survivors_;
  std::map<size_t, Duration> start_times_;
  uint64_t next_number_ = 0;
  Duration longest_stall_{};
};

constexpr std::array<std::pair<Loss, Duration>, 4> kConflictLimits = {
    {{Loss::kKilled, 4s},
     {Loss::kPaused, 7s},
     {Loss::kIsolated, 20s},
     {Loss::kOutputBlocked, 20s}}};

TEST(NodeLossTest, StallsOtherLocksForLessThanOneSecond) {
  // Node 0 coordinates.
  const std::vector<std::pair<size_t, size_t>> cases = {{2, 1}, {3, 0}, {3, 1}, {8, 0}, {8, 5}};
  for (const auto& [node_count, victim] : cases) {
    for (const auto& [loss, limit] : kConflictLimits) {
      SCOPED_TRACE(
          fmt::format("node {} of {}, loss {}", victim, node_count, static_cast<int>(loss)));
      LossScenario scenario(node_count);
      EXPECT_LE(scenario.lose_nodes({victim}, loss) / 1ms, limit / 1ms);
      EXPECT_LE(scenario.get_longest_stall() / 1ms, 1000);
    }
  }
}

TEST(NodeLossTest, FullMirrorsSurviveEightLossesAtOnce) {
  for (const Loss loss : {Loss::kKilled, Loss::kPaused}) {
    LossScenario scenario(40, MirrorScope::kAllShards);
    scenario.lose_nodes({1, 2, 3, 4, 5, 6, 7, 8}, loss);
    EXPECT_LE(scenario.get_longest_stall() / 1ms, 1000);
  }
}

TEST(NodeLossTest, DefaultMirrorsSurviveThreeLossesAtOnce) {
  for (const auto& [loss, limit] : kConflictLimits) {
    LossScenario scenario(8);
    EXPECT_LE(scenario.lose_nodes({1, 2, 3}, loss) / 1ms, limit / 1ms);
    EXPECT_LE(scenario.get_longest_stall() / 1ms, 1000);
  }
}

TEST(NodeLossTest, MirrorsOfMasteredShardsWaitForRecoveryAfterSeveralLosses) {
  LossScenario scenario(8, MirrorScope::kMasteredShards);
  scenario.lose_nodes({1, 2}, Loss::kKilled);
  EXPECT_GT(scenario.get_longest_stall() / 1ms, 1000);
  EXPECT_LE(scenario.get_longest_stall() / 1ms, 4000);
}

TEST(NodeLossTest, RestartDuringRecoveryStallsNobody) {
  LossScenario scenario(4);
  scenario.start_load({2});
  scenario.set_lost(2, Loss::kKilled);
  scenario.get_cluster().run_for(300ms);
  ASSERT_OK(scenario.get_cluster().join_node(2));
  scenario.get_cluster().run_for(5s);
  EXPECT_LE(scenario.get_longest_stall() / 1ms, 200);
}

TEST(NodeLossTest, FalseSuspicionHeals) {
  LossScenario scenario(4);
  TestCluster& cluster = scenario.get_cluster();
  const NodeId id = cluster.get_node(2).get_id();
  scenario.start_load({2});
  scenario.set_lost(2, Loss::kPaused);
  cluster.run_for(1s);
  EXPECT_EQ(count_shards_by_slot(cluster.get_view(0))[2], 0);
  scenario.set_lost(2, Loss::kPaused, false);
  cluster.run_for(3s);
  EXPECT_GT(count_shards_by_slot(cluster.get_view(0))[2], 0);
  EXPECT_EQ(cluster.get_node(2).get_id(), id);
  EXPECT_LE(scenario.get_longest_stall() / 1ms, 1000);
}

TEST(NodeLossTest, FlappingNodeStopsBeingAMaster) {
  for (const Duration outage : {1s, 8s}) {  // The longer one evicts it each time.
    LossScenario scenario(4);
    TestCluster& cluster = scenario.get_cluster();
    scenario.start_load({2});
    for (int round = 0; round < 8; ++round) {
      EXPECT_TRUE(round < 3 || count_shards_by_slot(cluster.get_view(0))[2] == 0) << round;
      scenario.set_lost(2, Loss::kPaused);
      cluster.run_for(outage);
      scenario.set_lost(2, Loss::kPaused, false);
      cluster.run_for(3s);
    }
    EXPECT_LE(scenario.get_longest_stall() / 1ms, 1000);
  }
}

// Each new incarnation joins while the previous one, which has the same name, is still a member.
TEST(NodeLossTest, DeadIncarnationStaysSuspectAfterItsNodeRestarts) {
  LossScenario scenario(4);
  TestCluster& cluster = scenario.get_cluster();
  scenario.start_load({2});
  for (int round = 0; round < 3; ++round) {
    cluster.kill_node(2);
    cluster.run_for(100ms);
    ASSERT_OK(cluster.join_node(2));
    cluster.run_for(1s);
  }
  cluster.run_for(10s);
  EXPECT_LE(scenario.get_longest_stall() / 1ms, 200);
}

TEST(NodeLossTest, RestartedNodeGetsNoShardsUntilTheRecoveryEnds) {
  LossScenario scenario(4);
  TestCluster& cluster = scenario.get_cluster();
  scenario.start_load({2});
  cluster.kill_node(2);
  cluster.run_for(100ms);
  ASSERT_OK(cluster.join_node(2));
  cluster.run_for(2300ms);  // Longer than its demotion backoff.
  ASSERT_FALSE(cluster.get_view(0).recoveries.empty());
  cluster.kill_node(2);
  cluster.run_for(5s);
  EXPECT_LE(scenario.get_longest_stall() / 1ms, 200);
}

TEST(NodeLossTest, DISABLED_MeasuresStallsWithTwoMillionLocks) {
  const std::vector<std::pair<std::vector<size_t>, MirrorScope>> cases = {
      {{5}, MirrorScope::kRecentLocks},
      {{0}, MirrorScope::kRecentLocks},
      {{1, 2, 3, 4, 5, 6, 7, 8}, MirrorScope::kMasteredShards},
      {{1, 2, 3, 4, 5, 6, 7, 8}, MirrorScope::kRecentLocks},
      {{0, 1, 2, 3, 4, 5, 6, 7}, MirrorScope::kRecentLocks}};
  for (const auto& [victims, scope] : cases) {
    for (const Loss loss : {Loss::kKilled, Loss::kPaused, Loss::kIsolated}) {
      LossScenario scenario(64, scope, /*seed=*/1, /*locks_per_node=*/31'250);
      const Duration delay = scenario.lose_nodes(victims, loss);
      fmt::print("{} from node {}, scope {}, loss {}: other locks {} ms, its locks {} ms\n",
                 victims.size(), victims.front(), static_cast<int>(scope), static_cast<int>(loss),
                 scenario.get_longest_stall() / 1ms, delay / 1ms);
    }
  }
}

}  // namespace
}  // namespace rollfs
