// Seeded schedules of overlapping faults. TestCluster checks safety; this checks convergence.
#include "base/probe.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

constexpr size_t kMaxNodeCount = 7;
constexpr Duration kMaxDemotionBackoff = 32s;  // As docs/design/membership.md states.

void inject_fault(TestCluster& cluster, Random& random, size_t node_count) {
  const size_t index = random.generate_below(node_count);
  const size_t peer_index = (index + 1 + random.generate_below(node_count - 1)) % node_count;
  const bool is_active = random.generate_below(2) == 0;
  const Duration duration = static_cast<int64_t>(random.generate_below(20'000)) * 1ms;
  TestNode& node = cluster.get_node(index);
  SimulatedDisk& disk = cluster.get_disk();
  switch (random.generate_below(14)) {
    case 0:
      return cluster.kill_node(index);
    case 1:
      return node.process.set_paused(is_active);
    case 2:
      return cluster.set_isolated(index, is_active);
    case 3:
      return cluster.set_link_blocked(index, peer_index, is_active);
    case 4:
      return disk.pause_commands(duration, is_active ? node.host : "");
    case 5:
      return disk.set_disk_lost(is_active, node.host);
    case 6:
      node.disk_failure_percent = is_active ? 3 : 0;
      return disk.set_error_rate(is_active ? 0.7 : 0, node.host);
    case 7:
      return disk.inject_power_loss();
    case 8:
      return cluster.get_simulator().reset_connections(
          node.host, is_active ? disk.get_host() : cluster.get_node(peer_index).host);
    case 9:
      return cluster.start_leave(index);
    case 10:
      return cluster.set_replay_duration(duration / 10);
    default:
      if (!node.incarnation || is_active) {
        cluster.start_node(index);
      }
  }
}

void repair_faults(TestCluster& cluster) {
  for (const size_t index : cluster.get_all_indexes()) {
    TestNode& node = cluster.get_node(index);
    node.process.set_paused(false);
    cluster.set_isolated(index, false);
    cluster.get_disk().set_disk_lost(false, node.host);
    cluster.get_disk().set_error_rate(0, node.host);
    node.disk_failure_percent = 0;
  }
  cluster.run_for(50s);  // Longer than a disk pause, and than the timeout of a leave.
  for (const size_t index : cluster.get_all_indexes()) {
    if (!cluster.get_node(index).incarnation) {
      cluster.start_node(index);
    }
  }
}

void run_schedule(uint64_t seed) {
  const size_t node_count = 2 + (seed % (kMaxNodeCount - 1));
  TestCluster cluster(
      {.node_count = node_count, .seed = seed, .slot_count = kMaxNodeCount, .rejoins = true});
  Random& random = cluster.get_simulator().get_random();
  std::vector<double> clock_rates;
  for (const size_t index : cluster.get_all_indexes()) {
    clock_rates.push_back(0.95 + (0.01 * random.generate_below(11)));
    cluster.get_node(index).process.set_clock_rate(clock_rates.back());
    cluster.start_node(index);
  }
  for (int step = 0; step < 60; ++step) {
    // Intervals from 0.1 ms to 13 s, so that faults also hit joins, commits and recoveries.
    cluster.run_for(
        100us * static_cast<int64_t>(1 + random.generate_below(2U << random.generate_below(17))));
    inject_fault(cluster, random, node_count);
  }
  repair_faults(cluster);
  ASSERT_TRUE(cluster.wait_for_members(cluster.get_all_indexes(), 70s));
  size_t coordinator_index = 0;
  while (cluster.get_node(coordinator_index).get_id() != cluster.get_view(0).coordinator) {
    ++coordinator_index;
  }
  const auto demotion_backoff = kMaxDemotionBackoff / clock_rates.at(coordinator_index);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return std::ranges::none_of(cluster.get_view(0).members, &Member::is_suspect); },
      std::chrono::duration_cast<Duration>(demotion_backoff) + 1s));
  const uint64_t epoch = cluster.get_view(0).epoch;
  cluster.run_for(20s);
  EXPECT_EQ(cluster.read_view().epoch, epoch);
}

TEST(RandomFaultTest, KeepsInvariantsAndConverges) {
  const SeedSelection selection(1, 300);
  for (const uint64_t seed : selection.get_seeds()) {
    run_schedule(seed);
    ASSERT_FALSE(HasFailure()) << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
  if (selection.is_default()) {
    for (const char* probe :
         {"cold_start_lost", "cold_start_recovery", "coordinator_preempted", "disk_retry",
          "evicted.disk_lost", "evicted.link_failed", "evicted.process_dead", "evicted.silent",
          "join_deferred", "replayer_replaced", "suspected", "suspicion_cleared",
          "view_catch_up"}) {
      EXPECT_TRUE(get_probe_counts().contains(fmt::format("membership.{}", probe))) << probe;
    }
  }
}

}  // namespace
}  // namespace rollfs
