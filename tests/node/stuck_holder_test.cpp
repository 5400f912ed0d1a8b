// Promise P5 beside a node that sends its heartbeats, but never gives up a lock.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "dlm/lock_table.h"
#include "fs/volume.h"
#include "membership/eviction_policy.h"
#include "membership/quarantine/redirecting_device.h"
#include "node/incarnation.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr size_t kCoordinator = 0;
constexpr size_t kWaiter = 1;
constexpr size_t kIntermediate = 2;
constexpr size_t kRoot = 3;
constexpr size_t kUnaffectedNode = 4;
constexpr Duration kMaxStall = 20s;
constexpr Duration kForever = 24h;

// In the order of acquisition. No file uses them.
const LockName kFirstLock = make_lock_name(LockType::kRename, 9001);
const LockName kSecondLock = make_lock_name(LockType::kRename, 9002);

class StuckHolderTest : public testing::Test, private LockHooks {
 protected:
  void SetUp() override { ASSERT_OK(cluster_.start_all_nodes()); }

  SimulatedNode& get_node(size_t index) { return cluster_.get_node(index); }
  Incarnation& get_incarnation(size_t index) {
    return *get_node(index).get_daemon().find_incarnation();
  }
  Duration get_time() { return cluster_.get_simulator().get_elapsed_time(); }

  Task<> sleep_on_node(size_t index, Duration duration) {
    co_await sleep_for(get_node(index).get_loop(), duration);
  }

  Task<> run_under_lock(size_t index, LockName name, Task<> task = {}) {
    const Result<LockGuard> guard =
        co_await get_incarnation(index).get_locks().acquire(name, LockMode::kExclusive);
    co_await task;
  }

  // The end of the incarnation cancels `task`.
  void start_task(size_t index, Task<> task) {
    get_node(index).get_mount().spawn_file_lock_task(std::move(task));
    cluster_.advance_clock(10ms);
  }

  void hold_lock(size_t index, LockName name, Duration duration = kForever) {
    start_task(index, run_under_lock(index, name, sleep_on_node(index, duration)));
  }

  Task<> record_grant() {
    is_granted_ = true;
    co_return;
  }

  void request_lock(LockName name) {
    start_task(kWaiter, run_under_lock(kWaiter, name, record_grant()));
  }
  bool wait_for_grant(Duration timeout) {
    return cluster_.wait_until([this] { return is_granted_; }, timeout);
  }

  // Each downconversion of kFirstLock on the node waits for `start_delay`, as for a blocked kernel.
  void delay_downconversions(size_t index, std::function<Task<>()> start_delay) {
    start_delay_ = std::move(start_delay);
    get_incarnation(index).get_locks().set_hooks(kFirstLock.type, *this);
  }

  Task<Result<>> prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                        LockMode /*target_mode*/, LockValue& /*value*/) override {
    if (name == kFirstLock) {
      co_await start_delay_();
    }
    co_return {};
  }

  Task<> request_with_withdrawals(LockName name) {
    EventLoop& loop = get_node(kWaiter).get_loop();
    LockManager& locks = get_incarnation(kWaiter).get_locks();
    while (!is_granted_) {
      is_granted_ =
          (co_await run_with_timeout(loop, 900ms, locks.acquire(name, LockMode::kExclusive)))
              .has_value();
      co_await sleep_for(loop, 50ms);
    }
  }

  Task<> read_disk_for(size_t index, Duration duration) {
    BlockDevice& disk = get_incarnation(index).get_membership().get_volume_disk();
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      std::ignore = co_await disk.read(0, kBlockSize);
    }
  }

  Task<> keep_disk_mostly_busy(size_t index) {
    while (true) {
      co_await read_disk_for(index, 90ms);
      co_await sleep_on_node(index, 10ms);
    }
  }

  // The kernel of kRoot keeps the name of a file, whose lock kWaiter requests.
  void block_kernel_of_root() {
    const InodeId file = get_node(kRoot).create_file("/file").value();
    ASSERT_OK(get_node(kRoot).write_data(file, 0, "data"));
    get_node(kRoot).get_mount().block_next_revocation();
    request_lock(make_lock_name(LockType::kInode, file.number));
  }

  Task<> contend_for_lock(size_t index, LockName name) {
    while (true) {
      co_await run_under_lock(index, name, sleep_on_node(index, 2s));
    }
  }

  // kRoot always has a wait of over 1 s afterward.
  void start_contention() {
    for (const LockName name : {kFirstLock, kSecondLock}) {
      for (const size_t index : {kRoot, kIntermediate, kUnaffectedNode, kCoordinator}) {
        start_task(index, contend_for_lock(index, name));
      }
      cluster_.advance_clock(4s);
    }
  }

  std::string describe_evictions() {
    std::string text;
    for (const EvictionRecord& record :
         get_incarnation(kWaiter).get_membership().get_view()->evictions) {
      text += fmt::format("{} {};", record.node_name, format_eviction_cause(record.cause));
    }
    return text;
  }

  std::function<Task<>()> start_delay_;
  bool is_granted_ = false;
  SimulatedCluster cluster_{{.node_count = 5}};
};

TEST_F(StuckHolderTest, EvictsOnlyTheRootOfAChain) {
  hold_lock(kRoot, kSecondLock);
  start_task(kIntermediate,
             run_under_lock(kIntermediate, kFirstLock, run_under_lock(kIntermediate, kSecondLock)));
  request_lock(kFirstLock);
  EXPECT_TRUE(wait_for_grant(kMaxStall));
  EXPECT_OK(cluster_.wait_until_stable());
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

TEST_F(StuckHolderTest, EvictsTwoStuckHoldersWithinTheBoundOfAStall) {
  hold_lock(kIntermediate, kFirstLock);
  hold_lock(kRoot, kSecondLock);
  start_task(kUnaffectedNode, run_under_lock(kUnaffectedNode, kSecondLock));
  start_task(kWaiter, run_under_lock(kWaiter, kFirstLock,
                                     run_under_lock(kWaiter, kSecondLock, record_grant())));
  EXPECT_TRUE(wait_for_grant(24s));
  EXPECT_OK(cluster_.wait_until_stable());
  EXPECT_EQ(describe_evictions(), "node2 stuck;node3 stuck;");
}

TEST_F(StuckHolderTest, StuckCoordinatorEvictsItself) {
  hold_lock(kCoordinator, kFirstLock);
  request_lock(kFirstLock);
  EXPECT_TRUE(wait_for_grant(kMaxStall));
  EXPECT_EQ(describe_evictions(), "node0 stuck;");
}

TEST_F(StuckHolderTest, EvictsARootThatAlsoWaitsForItsWaiter) {
  hold_lock(kRoot, kSecondLock);
  start_task(kIntermediate,
             run_under_lock(kIntermediate, kFirstLock, run_under_lock(kIntermediate, kSecondLock)));
  start_task(kRoot, run_under_lock(kRoot, kFirstLock));
  request_lock(kFirstLock);
  EXPECT_TRUE(wait_for_grant(kMaxStall));
  EXPECT_EQ(describe_evictions(), "node3 deadlock;");
}

TEST_F(StuckHolderTest, KeepsANodeWhoseInvalidationWaitsForACallThatWaitsForTheRoot) {
  hold_lock(kRoot, kSecondLock);
  hold_lock(kIntermediate, kFirstLock, 0s);
  delay_downconversions(kIntermediate,
                        [this] { return run_under_lock(kIntermediate, kSecondLock); });
  request_lock(kFirstLock);
  EXPECT_TRUE(wait_for_grant(kMaxStall));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

// Expected failure: a known issue. The wait in the kernel does not follow the order of the locks.
TEST_F(StuckHolderTest, EvictsTheRootOfACycleThatPassesThroughTheKernel) {
  const LockName root_lock = make_lock_name(LockType::kRename, 9000);
  hold_lock(kRoot, root_lock);
  hold_lock(kIntermediate, kFirstLock, 0s);
  delay_downconversions(kIntermediate,
                        [=, this] { return run_under_lock(kIntermediate, root_lock); });
  start_task(kRoot, run_under_lock(kRoot, kFirstLock));
  ASSERT_TRUE(cluster_.wait_until([this] { return !describe_evictions().empty(); }, 30s));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(describe_evictions(), "node3 deadlock;"), "node2");
}

TEST_F(StuckHolderTest, RepeatedRequestsAndShardMovesDoNotResetTheTime) {
  hold_lock(kRoot, kFirstLock);
  start_task(kWaiter, request_with_withdrawals(kFirstLock));
  const auto get_shard = [&] {
    return get_node(kWaiter).get_status().view->shards[get_shard_index(kFirstLock)];
  };
  cluster_.advance_clock(8s);
  const ShardAssignment shard = get_shard();
  cluster_.set_links_blocked({kCoordinator}, {shard.master}, true);
  cluster_.advance_clock(800ms);
  cluster_.set_links_blocked({kCoordinator}, {shard.master}, false);
  cluster_.advance_clock(200ms);
  ASSERT_NE(get_shard(), shard);
  EXPECT_TRUE(wait_for_grant(12s));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

TEST_F(StuckHolderTest, LiveUpgradeDoesNotResetTheTime) {
  const auto block_forever = [this] { return sleep_on_node(kRoot, kForever); };
  hold_lock(kRoot, kFirstLock, 0s);
  delay_downconversions(kRoot, block_forever);
  request_lock(kFirstLock);
  cluster_.advance_clock(10s);
  SimulatedNode& root = get_node(kRoot);
  std::optional<Result<>> upgrade;
  WaitQueue upgraded;
  TaskScope scope(root.get_loop());
  scope.spawn(store_result(root.run_upgrade(), upgrade, upgraded));
  ASSERT_TRUE(cluster_.get_simulator().run_until(
      [&] { return root.get_handover_step() == HandoverStep::kContinue; }, 1s));
  delay_downconversions(kRoot, block_forever);
  ASSERT_TRUE(cluster_.wait_until([&] { return upgrade && *upgrade; }, 1s));
  ASSERT_OK(get_node(kCoordinator).upgrade());
  EXPECT_TRUE(wait_for_grant(10s));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

TEST_F(StuckHolderTest, EvictsAStuckHolderOnABusyNodeLater) {
  hold_lock(kRoot, kFirstLock);
  start_task(kRoot, keep_disk_mostly_busy(kRoot));
  request_lock(kFirstLock);
  EXPECT_FALSE(wait_for_grant(kMaxStall));
  EXPECT_TRUE(wait_for_grant(8s));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

TEST_F(StuckHolderTest, DiskCommandsDoNotHideABlockedKernel) {
  start_task(kRoot, read_disk_for(kRoot, kForever));
  block_kernel_of_root();
  EXPECT_TRUE(wait_for_grant(28s));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

// Expected failure: a known issue.
TEST_F(StuckHolderTest, WaitsForAnotherLockDelayNoEviction) {
  start_contention();
  block_kernel_of_root();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_grant(30s)), "wait_for_grant");
}

TEST_F(StuckHolderTest, WaitsForAnotherLockDoNotHideABlockedKernel) {
  start_contention();
  block_kernel_of_root();
  EXPECT_TRUE(wait_for_grant(90s));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

TEST_F(StuckHolderTest, EvictsAStuckHolderOfPages) {
  const LockName name = make_lock_name(LockType::kPages, 9001);
  hold_lock(kRoot, name);
  request_lock(name);
  EXPECT_TRUE(wait_for_grant(kMaxStall));
  EXPECT_EQ(describe_evictions(), "node3 stuck;");
}

TEST_F(StuckHolderTest, LongQueueEvictsNobody) {
  for (const size_t index : {kRoot, kIntermediate, kUnaffectedNode, kRoot, kCoordinator}) {
    hold_lock(index, kFirstLock, 12s);
  }
  request_lock(kFirstLock);
  EXPECT_TRUE(wait_for_grant(61s));
  EXPECT_EQ(describe_evictions(), "");
}

TEST_F(StuckHolderTest, KeepsAHolderThatWaitsForTheDisk) {
  cluster_.get_disk().set_latency(20ms, 20ms);
  start_task(kRoot, run_under_lock(kRoot, kFirstLock, read_disk_for(kRoot, 100s)));
  request_lock(kFirstLock);
  cluster_.advance_clock(30s);
  cluster_.get_disk().pause_commands(60s);
  EXPECT_TRUE(wait_for_grant(80s));
  EXPECT_EQ(describe_evictions(), "");
}

}  // namespace
}  // namespace rollfs
