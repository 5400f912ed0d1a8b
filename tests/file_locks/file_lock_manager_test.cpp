#include <deque>

#include "rpc/protocol_version.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using enum FileLockMode;

constexpr FileLockTarget kFcntlTarget{100, FileLockKind::kFcntl};
constexpr FileLockTarget kFlockTarget{100, FileLockKind::kFlock};

class FileLockManagerTest : public testing::Test {
 protected:
  using PendingResult = const std::optional<Result<>>*;

  void start_cluster(const SimulatedClusterOptions& options = {}) {
    cluster_.emplace(options);
    ASSERT_OK(cluster_->start_all_nodes());
    cluster_->advance_clock(5s);
  }

  SimulatedNode& get_node(size_t index) { return cluster_->get_node(index); }
  FileLockManager& get_manager(size_t index) {
    return get_node(index).get_mount().get_file_locks();
  }

  // Returns the error code, or 0.
  int try_lock(size_t index, FileLock lock, FileLockTarget target = kFcntlTarget) {
    return get_error_code(get_node(index).run_task(
        get_manager(index).set_lock(target, lock, FileLockWait::kNonBlocking)));
  }

  PendingResult start_waiting(size_t index, FileLock lock, FileLockTarget target = kFcntlTarget) {
    std::optional<Result<>>& result = results_.emplace_back();
    get_node(index).get_mount().spawn_file_lock_task(store_result(
        get_manager(index).set_lock(target, lock, FileLockWait::kBlocking), result, completed_));
    cluster_->advance_clock(100ms);
    return &result;
  }

  // Process `owner` of the node requests the byte at `offset`. Does not advance the clock.
  PendingResult start_waiting_for_byte(size_t index, uint64_t offset, bool is_process_lock = true,
                                       uint64_t owner = 1) {
    std::optional<Result<>>& result = results_.emplace_back();
    get_node(index).get_mount().spawn_file_lock_task(store_result(
        get_manager(index).wait_for_lock(kFcntlTarget, {{offset, offset}, kExclusive, owner},
                                         [=]() -> Task<bool> { return is_process_lock; }),
        result, completed_));
    return &result;
  }

  // Process 1 of each of three nodes locks the byte at its index.
  void lock_one_byte_per_node() {
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_EQ(try_lock(index, {{index, index}, kExclusive, 1}), 0);
    }
  }

  [[nodiscard]] size_t count_deadlocks() const {
    return std::ranges::count_if(results_, [](const std::optional<Result<>>& result) {
      return result && get_error_code(*result) == EDEADLK;
    });
  }

  bool wait_for_grant(const PendingResult& result, Duration timeout = 100ms) {
    return cluster_->wait_until([&] { return result->has_value(); }, timeout) &&
           (*result)->has_value();
  }

  uint64_t count_messages() {
    uint64_t count = 0;
    for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
      count += get_node(index).get_status().locks.messages_sent;
    }
    return count;
  }

  std::deque<std::optional<Result<>>> results_;
  WaitQueue completed_;
  std::optional<SimulatedCluster> cluster_;
  ProbeCounter probes_;
};

TEST_F(FileLockManagerTest, OnlyTheWaitThatClosesACycleFails) {
  start_cluster();
  lock_one_byte_per_node();
  start_waiting_for_byte(2, 0);
  const PendingResult second = start_waiting_for_byte(0, 1);
  cluster_->advance_clock(20s);
  EXPECT_EQ(count_deadlocks(), 0);
  const PendingResult last = start_waiting_for_byte(1, 2);
  ASSERT_TRUE(cluster_->wait_until([&] { return last->has_value(); }, 200ms));
  cluster_->advance_clock(20s);
  EXPECT_EQ(count_deadlocks(), 1);
  EXPECT_EQ(try_lock(1, {{}, kUnlocked, 1}), 0);
  EXPECT_TRUE(wait_for_grant(second));
}

TEST_F(FileLockManagerTest, AllButOneOfSimultaneousUpgradesFail) {
  start_cluster();
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_EQ(try_lock(index, {{0, 0}, kShared, 1}), 0);
  }
  for (size_t index = 0; index < 3; ++index) {
    start_waiting_for_byte(index, 0);
  }
  for (const size_t expected_count : {1, 2}) {
    ASSERT_TRUE(cluster_->wait_until([&] { return count_deadlocks() >= expected_count; }, 10s));
    for (size_t index = 0; index < 3; ++index) {
      EXPECT_EQ(results_[index] ? try_lock(index, {{}, kUnlocked, 1}) : 0, 0);
    }
  }
  cluster_->advance_clock(20s);
  EXPECT_EQ(count_deadlocks(), 2);
  EXPECT_TRUE(std::ranges::all_of(results_, [](const auto& result) { return result.has_value(); }));
}

TEST_F(FileLockManagerTest, OnlyTheWaitThatClosesALongCycleFails) {
  constexpr uint64_t kWaitCount = 40;
  start_cluster();
  const auto get_node_index = [](uint64_t owner) { return owner / 2 % 3; };
  for (uint64_t owner = 0; owner < kWaitCount; ++owner) {
    ASSERT_EQ(try_lock(get_node_index(owner), {{owner, owner}, kExclusive, owner}), 0);
  }
  for (uint64_t owner = 0; owner < kWaitCount; ++owner) {
    ASSERT_EQ(count_deadlocks(), 0);
    start_waiting_for_byte(get_node_index(owner), (owner + 1) % kWaitCount,
                           /*is_process_lock=*/true, owner);
    cluster_->advance_clock(1s);
  }
  cluster_->advance_clock(20s);
  EXPECT_EQ(count_deadlocks(), 1);
  EXPECT_TRUE(results_.back().has_value());
}

TEST_F(FileLockManagerTest, CycleWithADescriptionOrAnotherProcessIsNoDeadlock) {
  start_cluster();
  lock_one_byte_per_node();
  ASSERT_EQ(try_lock(0, {{9, 9}, kExclusive, 2}), 0);
  start_waiting_for_byte(0, 1);
  start_waiting_for_byte(1, 0, /*is_process_lock=*/false);
  start_waiting_for_byte(0, 2);
  start_waiting_for_byte(2, 9);
  cluster_->advance_clock(20s);
  EXPECT_EQ(count_deadlocks(), 0);
}

TEST_F(FileLockManagerTest, ReportsTheConflictingLockOfAnotherNode) {
  start_cluster();
  EXPECT_EQ(try_lock(0, {{10, 19}, kExclusive, 1, 55}), 0);
  EXPECT_EQ(try_lock(1, {{19, 29}, kShared, 1}), EAGAIN);
  EXPECT_EQ(try_lock(1, {{20, 29}, kShared, 1}), 0);
  EXPECT_EQ(try_lock(1, {{}, kExclusive, 1}, kFlockTarget), 0);
  const auto conflict =
      get_node(2).run_task(get_manager(2).find_conflict(kFcntlTarget, {{}, kShared}));
  ASSERT_OK(conflict);
  EXPECT_EQ(*conflict, (FileLock{{10, 19}, kExclusive}));
}

TEST_F(FileLockManagerTest, RepeatsAnUncontendedLockWithoutMessages) {
  start_cluster();
  EXPECT_EQ(try_lock(1, {{10, 19}, kExclusive}), 0);
  EXPECT_EQ(get_manager(1).get_message_count(), 0);
  EXPECT_EQ(try_lock(0, {{0, 9}, kExclusive}), 0);
  const uint64_t message_count = count_messages();
  for (int round = 0; round < 100; ++round) {
    EXPECT_EQ(try_lock(0, {{0, 9}, kUnlocked}), 0);
    EXPECT_EQ(try_lock(0, {{0, 9}, kExclusive}), 0);
  }
  EXPECT_EQ(count_messages(), message_count);
}

TEST_F(FileLockManagerTest, AsksHoldersOnlyUntilTheFirstConflict) {
  constexpr size_t kHolderCount = 7;
  start_cluster({.node_count = kHolderCount + 1});
  for (size_t index = 1; index <= kHolderCount; ++index) {
    ASSERT_EQ(try_lock(index, {{index, index}, kShared}), 0);
  }
  EXPECT_EQ(try_lock(0, {{}, kExclusive}), EAGAIN);
  EXPECT_EQ(get_manager(0).get_message_count(), 2);
  for (size_t index = 1; index <= kHolderCount; ++index) {
    EXPECT_EQ(try_lock(index - 1, {{index, index}, kExclusive}), EAGAIN) << "holder " << index;
  }
  EXPECT_EQ(try_lock(0, {{0, 0}, kExclusive}), 0);
}

TEST_F(FileLockManagerTest, WaitsWithoutMessagesUntilADowngrade) {
  start_cluster();
  EXPECT_EQ(try_lock(0, {{0, 99}, kExclusive}), 0);
  const PendingResult first = start_waiting(1, {{0, 9}, kShared});
  const PendingResult second = start_waiting(2, {{5, 9}, kShared});
  const uint64_t message_count = count_messages();
  EXPECT_EQ(try_lock(0, {{50, 99}, kUnlocked}), 0);
  EXPECT_FALSE(wait_for_grant(first, 20s));
  EXPECT_EQ(count_messages(), message_count);
  EXPECT_EQ(try_lock(0, {{0, 9}, kShared}), 0);
  EXPECT_TRUE(wait_for_grant(first));
  EXPECT_TRUE(wait_for_grant(second));
}

TEST_F(FileLockManagerTest, TwoFlockHoldersUpgradeWithoutDeadlock) {
  start_cluster();
  EXPECT_EQ(try_lock(0, {{}, kShared}, kFlockTarget), 0);
  EXPECT_EQ(try_lock(1, {{}, kShared}, kFlockTarget), 0);
  const PendingResult first = start_waiting(0, {{}, kExclusive}, kFlockTarget);
  const PendingResult second = start_waiting(1, {{}, kExclusive}, kFlockTarget);
  ASSERT_NE(first->has_value(), second->has_value());
  const bool is_first_granted = first->has_value();
  get_manager(is_first_granted ? 0 : 1).release_owner(kFlockTarget, 0);
  EXPECT_TRUE(wait_for_grant(is_first_granted ? second : first));
}

TEST_F(FileLockManagerTest, KeepsTheLocksOfAPausedNodeUntilItsRecovery) {
  start_cluster();
  EXPECT_EQ(try_lock(2, {{}, kExclusive}), 0);
  const NodeId holder = *get_node(2).get_status().id;
  const PendingResult waiter = start_waiting(1, {{}, kExclusive});
  get_node(2).set_paused(true);
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return waiter->has_value(); }, 60s));
  EXPECT_OK(**waiter);
  EXPECT_EQ(get_node(2).get_status().remaining_lease, 0s);
  EXPECT_EQ(get_node(1).get_status().view->find_member(holder), nullptr);
  EXPECT_EQ(get_node(1).get_status().view->find_recovery(holder), nullptr);
  get_node(2).set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_EQ(try_lock(2, {{}, kExclusive}), EAGAIN);
}

TEST_F(FileLockManagerTest, ReleasesTheLocksOfANodeThatLeaves) {
  start_cluster();
  EXPECT_EQ(try_lock(0, {{}, kExclusive}), 0);
  const PendingResult waiter = start_waiting(1, {{}, kExclusive});
  ASSERT_OK(get_node(0).stop());
  EXPECT_TRUE(wait_for_grant(waiter, 1s));
}

TEST_F(FileLockManagerTest, KeepsLocksAndDeliversAnUnlockAcrossAVersionChange) {
  constexpr ProtocolVersion kOld = kProtocol13;
  constexpr ProtocolVersion kNew = kProtocol14;
  cluster_.emplace(SimulatedClusterOptions{.initial_protocol = kOld});
  for (size_t index = 0; index < 3; ++index) {
    get_node(index).get_options().supported_versions = {kOld, kNew};
  }
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_EQ(try_lock(1, {{0, 19}, kExclusive}), 0);
  const PendingResult waiter = start_waiting(2, {{0, 9}, kExclusive});
  cluster_->set_links_blocked({1}, {2}, true);
  EXPECT_EQ(try_lock(1, {{0, 9}, kUnlocked}), 0);

  std::optional<Result<>> change;
  TaskScope scope(get_node(0).get_loop());
  scope.spawn(store_result(get_node(0).run_version_change(kNew), change, completed_));
  cluster_->advance_clock(2s);
  EXPECT_EQ(get_node(2).get_status().view->active_version, kNew);
  EXPECT_TRUE(get_node(2).get_status().is_changing_version);  // The unlock is still in transit.

  cluster_->set_links_blocked({1}, {2}, false);
  EXPECT_TRUE(wait_for_grant(waiter, 1s));
  EXPECT_TRUE(wait_for_grant(&change, 1s));
  EXPECT_EQ(try_lock(0, {{10, 19}, kShared}), EAGAIN);
}

TEST_F(FileLockManagerTest, FindsTheHoldersAfterTheSummaryIsLost) {
  start_cluster();
  EXPECT_EQ(try_lock(0, {{0, 9}, kExclusive}), 0);
  EXPECT_EQ(try_lock(1, {{10, 19}, kExclusive}), 0);
  get_node(1).kill();
  EXPECT_EQ(try_lock(2, {{0, 19}, kShared}), EAGAIN);
  EXPECT_EQ(probes_.get_count("file_locks.holders_unknown"), 1);
  EXPECT_EQ(try_lock(2, {{10, 19}, kShared}), 0);
}

}  // namespace
}  // namespace rollfs
