// Snapshots of whole clusters under random load and faults.
#include "node/cluster_simulation.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

TEST(SnapshotSimulationTest, EverySnapshotEqualsTheModelAtItsInstant) {
  const ProbeCounter probes;
  const SeedSelection selection(1, 6);
  for (const uint64_t seed : selection.get_seeds()) {
    fmt::print(stderr, "seed {}\n", seed);  // Also identifies the seed of a crash.
    EXPECT_OK(run_snapshot_simulation(seed % 5 == 0 ? kFirstUpgradeSeed + seed : seed))
        << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
  print_probe_counts();
  EXPECT_TRUE(!selection.is_default() || probes.get_count("workload.snapshot_verified") > 20);
}

TEST(SnapshotSimulationTest, NoticesASnapshotOfAnotherInstant) {
  for (const Duration time_error : {-30ms, 30ms}) {
    Result<uint64_t> result;
    for (uint64_t seed = 2; result && seed < 8; ++seed) {
      result = run_snapshot_simulation(seed, time_error);
    }
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("no order explains"));
  }
}

}  // namespace
}  // namespace rollfs
