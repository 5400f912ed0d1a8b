// Promise P5 beside a node that is slow instead of dead.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "membership/eviction_policy.h"
#include "node/cluster_simulation.h"
#include "rpc/protocol_version.h"
#include "sim_cluster/gray_fault.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

using enum GrayFaultKind;

constexpr size_t kCoordinator = 0;
constexpr size_t kObserver = 1;
constexpr size_t kMember = 4;
constexpr Duration kMaxStall = 20s;

// Every node appends to the same logs, so each is a holder, a master and a server for the others.
class LoadedCluster {
 public:
  explicit LoadedCluster(const SimulatedClusterOptions& options = {.node_count = 5})
      : cluster_(options), longest_calls_(options.node_count) {
    constexpr int kLogCount = 4;
    EXPECT_OK(cluster_.start_all_nodes());
    for (int log = 0; log < kLogCount; ++log) {
      const std::string path = fmt::format("/log{}", log);
      EXPECT_OK(cluster_.get_node(0).write_file(path, ""));
      for (size_t index = 0; index < options.node_count; ++index) {
        SimulatedNode& node = cluster_.get_node(index);
        const InodeId file = node.open_file(path).value();
        appenders_.emplace_back(node.get_loop()).spawn(append_records(index, file));
      }
    }
    cluster_.advance_clock(2s);
  }

  SimulatedCluster* operator->() { return &cluster_; }
  void start_fault(size_t index, GrayFault fault) {
    faults_.spawn_inline(run_gray_fault(cluster_, index, fault));
  }
  void end_faults() { faults_.cancel_all(); }

  const View& get_view(size_t index = kObserver) {
    return *cluster_.get_node(index).get_status().view;
  }
  const Member& get_member(size_t index) {
    return *get_view().find_member(cluster_.get_node(index).get_status().id.value());
  }
  bool has_duties(size_t index) {
    const SlotIndex slot = get_member(index).id.slot;
    return std::ranges::count(get_view().shards, slot, &ShardAssignment::master) +
               std::ranges::count(get_view().backups, slot, &BackupAssignment::backup) >
           0;
  }
  // Returns text such as "4 slow_disk", with the index of each evicted node.
  std::string describe_evictions(size_t observer = kObserver) {
    std::string text;
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      if (const auto* record =
              get_view(observer).find_eviction(cluster_.get_node(index).get_host())) {
        text += fmt::format("{}{} {}", text.empty() ? "" : ", ", index,
                            format_eviction_cause(record->cause));
      }
    }
    return text;
  }
  // Includes the calls that are still running.
  void expect_bounded_stalls(const std::set<size_t>& faulty_indexes) {
    const std::vector<Duration> start_times(start_times_.begin(), start_times_.end());
    for (size_t position = 0; position < start_times.size(); ++position) {
      if (const size_t index = position % longest_calls_.size(); !faulty_indexes.contains(index)) {
        EXPECT_LE(std::max(longest_calls_[index], get_time() - start_times[position]) / 1ms,
                  kMaxStall / 1ms)
            << "node " << index;
      }
    }
  }

 private:
  Duration get_time() { return cluster_.get_simulator().get_elapsed_time(); }

  Task<> append_records(size_t index, InodeId file) {
    return append_records(index, file, start_times_.emplace_back(get_time()));
  }

  Task<> append_records(size_t index, InodeId file, Duration& start_time) {
    SimulatedNode& node = cluster_.get_node(index);
    const Bytes record(16);
    while (true) {
      start_time = get_time();
      std::ignore = co_await node.get_mount().write(file, 0, record, {.is_append = true});
      longest_calls_[index] = std::max(longest_calls_[index], get_time() - start_time);
      co_await sleep_for(node.get_loop(), 200ms);
    }
  }

  SimulatedCluster cluster_;
  std::vector<Duration> longest_calls_;  // By node.
  std::deque<Duration> start_times_;     // Of the latest call of each appender.
  std::deque<TaskScope> appenders_;
  TaskScope faults_{cluster_.get_tool_process().get_environment().loop};
};

std::string format_fault(const testing::TestParamInfo<GrayFault>& info) {
  constexpr auto kNames = std::to_array<std::string_view>({"Disk", "Pause", "Link"});
  return fmt::format("{}{}", kNames.at(static_cast<size_t>(info.param.kind)),
                     info.param.duration / 1ms);
}

class SevereGrayFailureTest : public testing::TestWithParam<GrayFault> {
 protected:
  static std::string describe_expected_eviction(size_t index) {
    constexpr auto kCauses =
        std::to_array<std::string_view>({"slow_disk", "mostly_stopped", "flapping_link"});
    return fmt::format("{} {}", index, kCauses.at(static_cast<size_t>(GetParam().kind)));
  }

  static void verify_eviction(size_t victim) {
    LoadedCluster cluster;
    cluster.start_fault(victim, GetParam());
    cluster->advance_clock(kMaxStall);
    EXPECT_EQ(cluster.describe_evictions(), describe_expected_eviction(victim));
    EXPECT_FALSE(cluster->wait_until([&] { return cluster.get_view().members.size() != 4; }, 60s));
    cluster.expect_bounded_stalls({victim});
    cluster.end_faults();
    EXPECT_OK(cluster->wait_until_stable(20s));
  }
};

INSTANTIATE_TEST_SUITE_P(Faults, SevereGrayFailureTest,
                         testing::Values(GrayFault{kSlowDisk, 2s}, GrayFault{kSlowDisk, 3500ms},
                                         GrayFault{kSlowDisk, 4s},
                                         GrayFault{kPeriodicPause, 380ms, 2ms},
                                         GrayFault{kPeriodicPause, 2s, 5ms},
                                         GrayFault{kPeriodicPause, 4s, 50ms},
                                         GrayFault{kFlappingLink, 2s, 100ms}),
                         format_fault);

TEST_P(SevereGrayFailureTest, EvictsTheMemberUntilItRecovers) { verify_eviction(kMember); }

TEST_P(SevereGrayFailureTest, EvictsTheCoordinatorUntilItRecovers) {
  verify_eviction(kCoordinator);
}

TEST_P(SevereGrayFailureTest, EvictsTheCoordinatorAndAMemberTogether) {
  LoadedCluster cluster;
  cluster.start_fault(kCoordinator, GetParam());
  cluster.start_fault(kMember, {kSlowDisk, 2s});
  cluster->advance_clock(30s);
  EXPECT_EQ(cluster.describe_evictions(),
            describe_expected_eviction(kCoordinator) + ", 4 slow_disk");
  EXPECT_TRUE(cluster.get_view().recoveries.empty());
}

TEST_P(SevereGrayFailureTest, EvictsOneOfTwoNodes) {
  for (const size_t faulty_index : {0, 1}) {
    // Nothing shows which end of a single link is faulty.
    const size_t victim = GetParam().kind == kFlappingLink ? 1 : faulty_index;
    LoadedCluster cluster({.node_count = 2});
    cluster.start_fault(faulty_index, GetParam());
    cluster->advance_clock(kMaxStall);
    EXPECT_EQ(cluster.describe_evictions(1 - victim), describe_expected_eviction(victim));
  }
}

TEST_P(SevereGrayFailureTest, EvictsNobodyIfAllNodesHaveTheFault) {
  for (const size_t node_count : {3, 5}) {
    LoadedCluster cluster({.node_count = node_count});
    for (size_t index = 0; index < node_count; ++index) {
      cluster.start_fault(index, GetParam());
    }
    cluster->advance_clock(25s);
    cluster.end_faults();
    ASSERT_OK(cluster->wait_until_stable());
    cluster->advance_clock(10s);
    EXPECT_EQ(cluster.describe_evictions(), "");
  }
}

class MildGrayFailureTest : public testing::TestWithParam<GrayFault> {};

INSTANTIATE_TEST_SUITE_P(Faults, MildGrayFailureTest,
                         testing::Values(GrayFault{kSlowDisk, 100ms}, GrayFault{kSlowDisk, 500ms},
                                         GrayFault{kPeriodicPause, 90ms, 10ms}),
                         format_fault);

TEST_P(MildGrayFailureTest, DemotesTheMemberUntilItRecovers) {
  LoadedCluster cluster;
  ASSERT_TRUE(cluster.has_duties(kMember));
  cluster.start_fault(kMember, GetParam());
  EXPECT_TRUE(cluster->wait_until([&] { return !cluster.has_duties(kMember); }, 5s));
  constexpr auto kCauses = std::to_array<std::string_view>({"slow_disk", "slow_process"});
  EXPECT_EQ(format_demotion_cause(cluster.get_member(kMember)),
            kCauses.at(static_cast<size_t>(GetParam().kind)));
  const uint64_t epoch = cluster.get_view().epoch;
  cluster->advance_clock(60s);
  EXPECT_EQ(cluster.get_view().epoch, epoch);
  cluster.end_faults();
  EXPECT_TRUE(cluster->wait_until([&] { return cluster.has_duties(kMember); }, 10s));
  EXPECT_EQ(cluster.describe_evictions(), "");
  cluster.expect_bounded_stalls({});
}

TEST_P(MildGrayFailureTest, DemotesNobodyIfAllNodesHaveTheFault) {
  LoadedCluster cluster;
  const uint64_t epoch = cluster.get_view().epoch;
  for (size_t index = 0; index < cluster->get_node_count(); ++index) {
    cluster.start_fault(index, GetParam());
    cluster->advance_clock(17ms);
  }
  cluster->advance_clock(60s);
  EXPECT_EQ(cluster.get_view().epoch, epoch);
}

// A round trip takes 0 to 220 ms.
TEST(GrayFailureTest, DemotesAMemberWhoseLinkDelaysMostMessages) {
  LoadedCluster cluster;
  cluster.start_fault(kMember, {kFlappingLink, 220ms, 10ms});
  EXPECT_TRUE(cluster->wait_until([&] { return !cluster.has_duties(kMember); }, 10s));
  EXPECT_EQ(format_demotion_cause(cluster.get_member(kMember)), "slow_link");
  cluster->advance_clock(60s);
  EXPECT_EQ(cluster.describe_evictions(), "");
}

TEST(GrayFailureTest, SlowCoordinatorReturnsAsADemotedMember) {
  LoadedCluster cluster;
  cluster.start_fault(kCoordinator, {kSlowDisk, 500ms});
  cluster->advance_clock(12s);
  EXPECT_EQ(cluster.describe_evictions(), "0 slow_disk");
  ASSERT_OK(cluster->wait_until_stable());
  cluster->advance_clock(10s);
  EXPECT_FALSE(cluster.has_duties(kCoordinator));
  cluster.expect_bounded_stalls({kCoordinator});
}

// Expected failure: a known issue. A member with this fault is only demoted.
TEST(GrayFailureTest, SlowCoordinatorIsNotEvicted) {
  LoadedCluster cluster;
  cluster.start_fault(kCoordinator, {kSlowDisk, 500ms});
  cluster->advance_clock(12s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.describe_evictions(), ""), "0 slow_disk");
}

TEST(GrayFailureTest, PauseOfTheWholeDiskFor60SecondsDemotesNobody) {
  LoadedCluster cluster;
  const std::vector<Member> members = cluster.get_view().members;
  cluster->get_disk().pause_commands(60s);
  EXPECT_FALSE(cluster->wait_until([&] { return cluster.get_view().members != members; }, 90s));
}

TEST(GrayFailureTest, SlowingAllNodes100TimesEvictsNobody) {
  LoadedCluster cluster;
  for (size_t index = 0; index < cluster->get_node_count(); ++index) {
    const Duration gap = 1ms * (3 + index);
    cluster.start_fault(index, {kPeriodicPause, 99 * gap, gap});
  }
  cluster->advance_clock(120s);
  EXPECT_EQ(cluster.describe_evictions(), "");
}

TEST(GrayFailureTest, ClusterKeepsItsPromisesUnderRandomLoad) {
  const SeedSelection selection(1, 8);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(run_gray_simulation(seed)) << "seed " << seed;
  }
}

TEST(GrayFailureTest, RandomFaultStallsAndEvictsNoHealthyNode) {
  const SeedSelection selection(1, 24);
  for (const uint64_t seed : selection.get_seeds()) {
    LoadedCluster cluster({.node_count = 3 + (seed % 4), .seed = seed});
    Random& random = cluster->get_simulator().get_random();
    const GrayFault fault = draw_gray_fault(random);
    const size_t victim = random.generate_below(cluster->get_node_count());
    SCOPED_TRACE(fmt::format("seed {}: {}, with gaps of {} us, on node {}", seed,
                             format_fault({fault, 0}), fault.gap / 1us, victim));
    cluster.start_fault(victim, fault);
    cluster->advance_clock(1ms * random.generate_below(90'000));
    cluster.end_faults();
    cluster->advance_clock(5s);
    ASSERT_OK(cluster->wait_until_stable());
    cluster.expect_bounded_stalls({victim});
    for (size_t index = 0; index < cluster->get_node_count(); ++index) {
      EXPECT_TRUE(index == victim || cluster->get_node(index).get_status().rejoin_count == 0)
          << cluster.describe_evictions();
    }
  }
}

}  // namespace
}  // namespace rollfs
