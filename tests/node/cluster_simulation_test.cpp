// Whole clusters under random load and faults.
#include "node/cluster_simulation.h"

#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

TEST(ClusterSimulationTest, KeepsItsPromisesUnderRandomFaults) {
  const SeedSelection selection(1, 36);
  // The default seeds must be decided completely, whatever that costs.
  const size_t max_state_count = (selection.is_default() ? 50 : 1) * kDefaultMaxStateCount;
  for (const uint64_t seed : selection.get_seeds()) {
    fmt::print(stderr, "seed {}\n", seed);  // Also identifies the seed of a crash.
    EXPECT_OK(run_cluster_simulation(seed, max_state_count))
        << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
  print_probe_counts();
  if (selection.is_default()) {
    EXPECT_FALSE(get_probe_counts().contains("history.object_undecided"));
    // One seed in 64 fills a slot table, and about half of those make the reclaim lag.
    for (uint64_t seed = 71; seed < 512 && !get_probe_counts().contains("fs.creation_throttled");
         seed += 64) {
      EXPECT_OK(run_cluster_simulation(seed)) << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
    }
    for (const std::string_view probe : {"fs.slot_table_congested",
                                         "fs.creation_throttled",
                                         "fs.orphan_adopted",
                                         "fs.forwarded_write_expired",
                                         "fs.receipt_missing",
                                         "membership.replayer_replaced",
                                         "membership.cold_start_recovery",
                                         "membership.coordinator_preempted",
                                         "wal.log_full",
                                         "trigger.fencing",
                                         "trigger.replay",
                                         "trigger.adoption",
                                         "trigger.join",
                                         "trigger.leave",
                                         "trigger.full_log",
                                         "history.operation_may_be_lost",
                                         "mount.call_interrupted",
                                         "mount.lease_lapsed",
                                         "mount.reference_retaken",
                                         "node.rejoined",
                                         "workload.out_of_space",
                                         "workload.unlinked_file_used"}) {
      EXPECT_TRUE(get_probe_counts().contains(probe)) << "no seed reached " << probe;
    }
  }
}

TEST(ClusterSimulationTest, KeepsItsPromisesDuringLiveUpgrades) {
  for (uint64_t seed = kFirstUpgradeSeed + 8; seed < kFirstUpgradeSeed + 32; ++seed) {
    EXPECT_OK(run_cluster_simulation(seed)) << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
  EXPECT_TRUE(get_probe_counts().contains("upgrade.completed"));
  EXPECT_TRUE(get_probe_counts().contains("upgrade.abandoned"));
}

TEST(ClusterSimulationTest, IsDeterministic) {
  const Result<uint64_t> first_digest = run_cluster_simulation(101);
  const Result<uint64_t> other_digest = run_cluster_simulation(102);
  const Result<uint64_t> second_digest = run_cluster_simulation(101);
  ASSERT_OK(first_digest);
  ASSERT_OK(other_digest);
  ASSERT_OK(second_digest);
  EXPECT_EQ(*first_digest, *second_digest);
  EXPECT_NE(*first_digest, *other_digest);
}

}  // namespace
}  // namespace rollfs
