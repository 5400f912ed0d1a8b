// One seeded run of a whole cluster under load and faults.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "sim_cluster/kernel_cache_model.h"

namespace rollfs {

// From this seed on, the nodes also undergo live upgrades during the load and the faults.
inline constexpr uint64_t kFirstUpgradeSeed = 1'000'000;

// The seed selects the cluster, the workload and the faults. Fails if a result contradicts the
// reference models (P1, P2, P3), if a surviving node stalls for over 30 s (P5), if
// orphans outlive their references by 60 s (P3), if a single fault evicts a node against the
// policy, or if the final fsck is not clean.
//
// Returns a digest of the run. The error includes the configuration and the fault schedule.
Result<uint64_t> run_cluster_simulation(uint64_t seed);
// The same, but half of the faults only slow a node down.
Result<uint64_t> run_gray_simulation(uint64_t seed);
// The same on a new or converted volume with nearly all slots in use, whose disk drops writes and
// has unreadable sectors.
Result<uint64_t> run_medium_fault_simulation(uint64_t seed);
// The same, but the disk pauses for longer than P5 allows a call to stall.
Result<uint64_t> run_stalling_simulation(uint64_t seed);
// The same, but a create follows the closes of each batch of orphans.
Result<uint64_t> run_throttled_simulation(uint64_t seed);
// As run_cluster_simulation(), on a disk with so little bandwidth that the nodes pace their data.
// A third of the seeds each have quotas and snapshots.
Result<uint64_t> run_congested_simulation(uint64_t seed);
// As run_cluster_simulation(), on a stand-in with several ports.
Result<uint64_t> run_striped_simulation(uint64_t seed);
// As run_cluster_simulation(), close to the limits of two quotas, which no grant may exceed.
Result<uint64_t> run_quota_simulation(uint64_t seed);
// The same, but every mount has the model of the kernel's caches, which ignores `ignored_callback`.
Result<uint64_t> run_kernel_cache_simulation(uint64_t seed,
                                             std::optional<CacheCallback> ignored_callback);
// As run_cluster_simulation(), while all nodes create, read and destroy snapshots. Each must equal
// the models at its creation time plus `time_error`.
Result<uint64_t> run_snapshot_simulation(uint64_t seed, Duration time_error = {});

}  // namespace rollfs
