// Measurements for docs/design/lock-manager.md. They run only with --gtest_also_run_disabled_tests.
#include <malloc.h>

#include <ctime>

#include "dlm/lock_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

double measure_cpu_ms(const std::function<void()>& function) {
  const std::clock_t start = std::clock();
  function();
  return 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

size_t get_heap_size() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

void add_members(LockCluster& cluster, size_t count, size_t max_master_count) {
  for (size_t index = 0; index < count; ++index) {
    cluster.add_member();
  }
  cluster.distribute_shards(max_master_count, /*is_rebalancing=*/true);
  cluster.publish_view();
  cluster.get_simulator().run_for(1s);
}

void cache_locks(LockCluster& cluster, LockNode& node, uint64_t first_number, uint64_t count) {
  for (uint64_t index = 0; index < count; ++index) {
    node.get_manager().prefetch({1, first_number + index}, kEx);
    if (index % 1024 == 0) {
      cluster.get_simulator().run_for(10ms);
    }
  }
  cluster.get_simulator().run_for(1s);
  EXPECT_EQ(node.get_manager().get_statistics().cached_lock_count, count);
}

Task<Result<>> acquire_repeatedly(LockManager& manager, uint64_t lock_count, uint64_t call_count) {
  for (uint64_t index = 0; index < call_count; ++index) {
    const LockGuard guard = CO_TRY(co_await manager.acquire({1, index * 7919 % lock_count}, kPr));
  }
  co_return {};
}

TEST(LockBenchmark, DISABLED_RebuildsAfterOneDeathWithTwoMillionResources) {
  constexpr uint64_t kLocksPerNode = 31'250;
  LockCluster cluster(/*seed=*/1);
  add_members(cluster, 64, 64);
  for (LockNode& node : cluster.get_nodes()) {
    cache_locks(cluster, node, node.get_id().slot * kLocksPerNode, kLocksPerNode);
  }
  size_t message_count = 0;
  size_t byte_count = 0;
  cluster.set_message_observer([&](ByteSpan message) {
    ++message_count;
    byte_count += message.size();
  });
  const auto publish_view = [&] {
    cluster.publish_view();
    cluster.get_simulator().run_for(1s);
    EXPECT_EQ(cluster.get_messages_in_transit(), 0);
  };
  LockNode& victim = cluster.get_nodes()[5];
  victim.terminate();
  cluster.evict_member(victim);
  cluster.distribute_shards(64, /*is_rebalancing=*/false);
  const double rebuild_ms = measure_cpu_ms(publish_view);
  cluster.finish_recovery(victim.get_id());
  const double release_ms = measure_cpu_ms(publish_view);
  uint64_t resource_count = 0;
  for (LockNode& node : cluster.get_nodes()) {
    resource_count +=
        node.is_running() ? node.get_manager().get_statistics().mastered_resource_count : 0;
  }
  EXPECT_EQ(resource_count, 63 * kLocksPerNode);
  fmt::print("CPU of 63 nodes: eviction {:.1f} ms, end of recovery {:.1f} ms; {} reports, {} B\n",
             rebuild_ms, release_ms, message_count, byte_count);
}

TEST(LockBenchmark, DISABLED_JoinsOneThousandNodesInBatches) {
  LockCluster cluster(/*seed=*/1);
  size_t message_count = 0;
  cluster.set_message_observer([&](ByteSpan /*message*/) { ++message_count; });
  const double join_ms = measure_cpu_ms([&] {
    for (size_t batch = 0; batch < 50; ++batch) {
      add_members(cluster, 20, 64);
    }
  });
  cache_locks(cluster, cluster.get_nodes().back(), 0, 1000);
  fmt::print("CPU of 1000 nodes: {:.0f} ms; {} reports\n", join_ms, message_count - 2000);
}

TEST(LockBenchmark, DISABLED_RevokesALockOfAllNodes) {
  constexpr size_t kRoundCount = 20;
  for (const size_t node_count : {125, 500, 2000}) {
    LockCluster cluster(/*seed=*/1);
    add_members(cluster, node_count, 64);
    const double elapsed_ms = measure_cpu_ms([&] {
      for (size_t round = 0; round < kRoundCount; ++round) {
        for (const LockMode mode : {kPr, kEx}) {
          for (LockNode& node : cluster.get_nodes()) {
            if (mode == kPr || node.get_id().slot == round) {
              node.get_manager().prefetch({1, 1}, mode);
            }
          }
          cluster.get_simulator().run_for(50ms);
        }
      }
    });
    fmt::print("{} nodes: {:.1f} us per grant and revocation of a holder\n", node_count,
               elapsed_ms * 1000 / static_cast<double>(kRoundCount * node_count));
  }
}

TEST(LockBenchmark, DISABLED_DiscardsValuesOnAVersionChange) {
  LockCluster cluster(/*seed=*/1);
  add_members(cluster, 1, 1);
  cache_locks(cluster, cluster.get_nodes().back(), 0, 250'000);
  cluster.set_active_version({1, 1});
  fmt::print("CPU of the switch: {:.1f} ms\n", measure_cpu_ms([&] { cluster.publish_view(); }));
}

TEST(LockBenchmark, DISABLED_MeasuresTheMemoryOfReplicas) {
  for (const uint64_t lock_count : {31'250, 250'000}) {
    LockCluster cluster(/*seed=*/1);
    add_members(cluster, kMaxBackupCount + 1, 1);
    LockNode& backup = cluster.get_nodes().back();
    for (size_t index = 0; index < kMaxBackupCount; ++index) {
      LockNode& owner = cluster.get_nodes()[index];
      cluster.set_backup(owner.get_id(), backup.get_id(), true);
      cluster.publish_view();
      cache_locks(cluster, owner, index * lock_count, lock_count);
    }
    const size_t full_size = get_heap_size();
    backup.terminate();
    fmt::print("replicas of {} locks: {} kB\n", lock_count, (full_size - get_heap_size()) / 1000);
  }
}

TEST(LockBenchmark, DISABLED_AcquiresCachedLocks) {
  constexpr uint64_t kLockCount = 250'000;
  constexpr uint64_t kCallCount = 10'000'000;
  LockCluster cluster(/*seed=*/1);
  add_members(cluster, 1, 1);
  const size_t initial_size = get_heap_size();
  add_members(cluster, 1, 1);
  const size_t idle_size = get_heap_size();
  LockNode& node = cluster.get_nodes().back();
  cache_locks(cluster, node, 0, kLockCount);
  const size_t full_size = get_heap_size();
  for (const uint64_t lock_count : {uint64_t{100}, kLockCount}) {
    const double elapsed_ms = measure_cpu_ms([&] {
      EXPECT_OK(cluster.get_simulator().run_task(
          node.get_process(), acquire_repeatedly(node.get_manager(), lock_count, kCallCount)));
    });
    fmt::print("{} locks: {:.1f} ns per call\n", lock_count, elapsed_ms * 1e6 / kCallCount);
  }
  node.terminate();
  const size_t master_size = get_heap_size();
  fmt::print("idle node {} B; per lock: client {} B, master {} B\n", idle_size - initial_size,
             (full_size - master_size) / kLockCount, (master_size - idle_size) / kLockCount);
}

}  // namespace
}  // namespace rollfs
