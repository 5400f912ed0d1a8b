// Whole clusters under random load and faults.
#include "node/cluster_simulation.h"

#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

// Returns false if the history of some object had too many orders to be checked to its end.
bool run_seed(uint64_t seed) {
  fmt::print(stderr, "seed {}\n", seed);  // Also identifies the seed of a crash.
  const ProbeCounter probes;
  EXPECT_OK(run_cluster_simulation(seed)) << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  return probes.get_count("history.object_undecided") == 0;
}

// About one seed in 150 is undecided. The next seed of the same variant replaces it.
void expect_decided_replacements(const std::vector<uint64_t>& undecided_seeds) {
  EXPECT_LE(undecided_seeds.size(), 3);
  for (const uint64_t seed : undecided_seeds) {
    EXPECT_TRUE(run_seed(seed + 64) || run_seed(seed + 128)) << "undecided after seed " << seed;
  }
}

TEST(ClusterSimulationTest, KeepsItsPromisesUnderRandomFaults) {
  const SeedSelection selection(1, 36);
  std::vector<uint64_t> undecided_seeds;
  for (const uint64_t seed : selection.get_seeds()) {
    if (!run_seed(seed)) {
      undecided_seeds.push_back(seed);
    }
  }
  print_probe_counts();
  if (selection.is_default()) {
    expect_decided_replacements(undecided_seeds);
    // One seed in 64 extends a slot table.
    for (uint64_t seed = 71; seed < 512 && !get_probe_counts().contains("fs.slot_table_extended");
         seed += 64) {
      run_seed(seed);
    }
    // One seed in 8 tries to fill a log, and about a third of those succeed.
    for (uint64_t seed = 43; seed < 512 && !get_probe_counts().contains("trigger.full_log");
         seed += 8) {
      run_seed(seed);
    }
    for (const std::string_view probe : {"fs.slot_table_extended",
                                         "fs.orphan_adopted",
                                         "fs.hint_inverted",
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
                                         "fs.interrupted_call_finished",
                                         "fs.interrupted_call_repeated",
                                         "frontend.request_repeated",
                                         "frontend.reply_waited_for_lease",
                                         "frontend.reference_restored",
                                         "kernel_model.attribute_hit",
                                         "kernel_model.name_hit",
                                         "kernel_model.negative_name_hit",
                                         "kernel_model.caller_woke_late",
                                         "node.rejoined",
                                         "workload.out_of_space",
                                         "workload.unlinked_file_used"}) {
      EXPECT_TRUE(get_probe_counts().contains(probe)) << "no seed reached " << probe;
    }
  }
}

// These are the default seeds that fill the log with orphans.
TEST(ClusterSimulationTest, KeepsItsPromisesWhileTheReclaimThrottlesCreation) {
  const ProbeCounter probes;
  for (uint64_t seed = 3; seed <= 35; seed += 8) {
    EXPECT_OK(run_throttled_simulation(seed)) << "seed " << seed;
  }
  EXPECT_GT(probes.get_count("fs.creation_throttled"), 0);
}

TEST(ClusterSimulationTest, KeepsItsPromisesOnACongestedDisk) {
  const ProbeCounter probes;
  const SeedSelection selection(1, 3);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(run_congested_simulation(seed)) << "seed " << seed;
    EXPECT_OK(run_congested_simulation(kFirstUpgradeSeed + seed)) << "upgrades with seed " << seed;
  }
  EXPECT_GT(probes.get_count("disk.transfer_delayed"), 0);
}

TEST(ClusterSimulationTest, KeepsItsPromisesOnADiskWithSeveralPorts) {
  const SeedSelection selection(1, 2);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(run_striped_simulation(seed)) << "seed " << seed;
    EXPECT_OK(run_striped_simulation(kFirstUpgradeSeed + seed)) << "upgrades with seed " << seed;
  }
}

TEST(ClusterSimulationTest, KeepsItsQuotasUnderRandomFaults) {
  const ProbeCounter probes;
  const SeedSelection selection(1, 4);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(run_quota_simulation(seed)) << "seed " << seed;
    EXPECT_OK(run_quota_simulation(kFirstUpgradeSeed + seed)) << "upgrades with seed " << seed;
  }
  EXPECT_GT(probes.get_count("fs.quota_recalled"), 0);
}

TEST(ClusterSimulationTest, KeepsItsPromisesWithFewSlotsAndMediumFaults) {
  const ProbeCounter probes;
  const SeedSelection selection(1, 12);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(run_medium_fault_simulation(seed)) << "seed " << seed;
  }
  EXPECT_GT(probes.get_count("disk.write_unverified"), 0);
}

TEST(ClusterSimulationTest, KeepsItsPromisesDuringLiveUpgrades) {
  std::vector<uint64_t> undecided_seeds;
  for (uint64_t seed = kFirstUpgradeSeed + 8; seed < kFirstUpgradeSeed + 32; ++seed) {
    if (!run_seed(seed)) {
      undecided_seeds.push_back(seed);
    }
  }
  expect_decided_replacements(undecided_seeds);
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

TEST(StallCheckTest, NoticesAPlantedStall) {
  const Result<uint64_t> result = run_stalling_simulation(/*seed=*/2);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("stall of"));
}

}  // namespace
}  // namespace rollfs
