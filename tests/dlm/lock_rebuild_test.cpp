// Directed tests of joins, leaves, deaths and shard moves.
#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using enum LockQueueing;

using LockRebuildTest = LockFixture;

TEST_F(LockRebuildTest, KeepsLocksAndResendsRequestsAcrossAMove) {
  Acquisition& open = acquire_lock(1, kPr);
  const Acquisition& reclaimer = acquire_lock(2, kEx, kYielding);
  assign_all_shards(3);
  publish_view();
  EXPECT_EQ(get_manager(0).get_statistics().mastered_resource_count, 0);
  EXPECT_THAT(get_hooks(1).conflicts, ElementsAre(kEx, kEx));
  EXPECT_TRUE(reclaimer.is_pending());
  release_lock(open);
  EXPECT_TRUE(reclaimer.is_granted());
}

TEST_F(LockRebuildTest, StallsOnlyTheMovedShardUntilEveryNodeReports) {
  const LockName other{kLock.type, 1};
  ASSERT_NE(get_shard_index(other), get_shard_index(kLock));
  cache_lock(1, kPr);
  get_cluster().assign_shard(get_shard_index(kLock), get_node(1).get_id());
  const auto view = get_cluster().commit_view();
  for (const size_t index : {0, 1, 2}) {
    get_node(index).apply_view(view);
  }
  const Acquisition& moved = acquire_lock(2, kPr, kTry);
  EXPECT_TRUE(moved.is_pending());
  EXPECT_TRUE(get_manager(1).acquire_if_cached(kLock, kPr));
  EXPECT_TRUE(acquire_lock(2, kPr, kFair, other).is_granted());
  EXPECT_TRUE(acquire_lock(3, kPr, kFair, other).is_granted());
  get_node(3).apply_view(view);
  run_until_idle();
  EXPECT_TRUE(moved.is_granted());
}

TEST_F(LockRebuildTest, DefersMessagesOfAFutureEpoch) {
  assign_all_shards(3);
  const auto view = get_cluster().commit_view();
  for (const size_t index : {0, 1, 2}) {
    get_node(index).apply_view(view);
  }
  const Acquisition& early = acquire_lock(1, kEx);
  EXPECT_TRUE(early.is_pending());
  get_node(3).apply_view(view);
  run_until_idle();
  EXPECT_TRUE(early.is_granted());
}

TEST_F(LockRebuildTest, FailsInsteadOfDroppingADeferredMessage) {
  int error_code = 0;
  get_node(3).restore_manager({.max_deferred_size = 1, .handle_failure = [&](const Error& error) {
                                 error_code = error.code;
                               }});
  assign_all_shards(3);
  const auto view = get_cluster().commit_view();
  Bytes request;
  encode_lock_message({view->active_version, view->epoch, LockRequest{kLock, kEx}}, request);
  EXPECT_FALSE(get_node(3).inject_message(get_node(1).get_id(), request));
  EXPECT_EQ(error_code, ENOBUFS);
}

TEST_F(LockRebuildTest, DefersTheRequestOfANodeThatTheMasterDoesNotKnowYet) {
  LockNode& joiner = add_member();
  const auto view = get_cluster().commit_view();
  joiner.apply_view(view);
  const Acquisition& early = acquire_lock(4, kEx);
  get_node(0).apply_view(view);
  run_until_idle();
  EXPECT_TRUE(early.is_granted());
}

TEST_F(LockRebuildTest, DropsAGrantOfAnOldEpoch) {
  set_link_blocked(0, 1, true);
  Acquisition& delayed = acquire_lock(1, kEx);
  set_link_blocked(1, 3, true);
  assign_all_shards(3);
  publish_view();
  Acquisition& winner = acquire_lock(2, kEx);
  set_link_blocked(1, 3, false);
  set_link_blocked(0, 1, false);
  EXPECT_TRUE(winner.is_granted());
  EXPECT_TRUE(delayed.is_pending());
  release_lock(winner);
  EXPECT_TRUE(delayed.is_granted());
}

TEST_F(LockRebuildTest, DoesNotCountTheReportOfANodeThatSkippedTheEpoch) {
  const Acquisition& holder = acquire_lock(1, kEx);
  assign_all_shards(3);
  const auto skipped_view = get_cluster().commit_view();
  get_cluster().assign_shard(get_shard_index(kLock), get_node(0).get_id());
  const auto final_view = get_cluster().commit_view();
  for (const size_t index : {0, 2, 3}) {
    get_node(index).apply_view(skipped_view);
  }
  // Node 1 reports to node 3 for that epoch, but not the shard of kLock.
  get_node(1).apply_view(final_view);
  const Acquisition& rival = acquire_lock(2, kEx);
  EXPECT_TRUE(acquire_lock(2, kEx, kFair, {kLock.type, 1}).is_granted());
  for (const size_t index : {0, 2, 3}) {
    get_node(index).apply_view(final_view);
  }
  run_until_idle();
  EXPECT_TRUE(holder.is_granted());
  EXPECT_TRUE(rival.is_pending());
}

TEST_F(LockRebuildTest, IgnoresALateReportWhenAShardReturnsToItsMaster) {
  set_link_blocked(1, 3, true);
  assign_all_shards(3);
  publish_view();
  assign_all_shards(0);
  publish_view();
  ASSERT_TRUE(acquire_lock(1, kEx).is_granted());
  assign_all_shards(3);
  publish_view();
  const Acquisition& rival = acquire_lock(2, kEx);
  set_link_blocked(1, 3, false);
  EXPECT_TRUE(rival.is_pending());
}

TEST_F(LockRebuildTest, ReportsALockWhoseHookIsRunning) {
  write_value(1, 4);
  get_hooks(1).is_suspended = true;
  Acquisition& reader = acquire_lock(2, kPr);
  assign_all_shards(3);
  publish_view();
  EXPECT_TRUE(reader.is_pending());
  get_hooks(1).resume_hooks();
  run_until_idle();
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), make_lock_value(4));
}

TEST_F(LockRebuildTest, KeepsTheLocksOfADeadNodeUntilItsRecoveryEnds) {
  write_value(2, 1);
  write_value(1, 2);
  kill_node(1);
  publish_view();
  Acquisition& reader = acquire_lock(2, kPr);
  EXPECT_TRUE(reader.is_pending());
  EXPECT_TRUE(acquire_lock(2, kEx, kFair, {kLock.type, 1}).is_granted());
  finish_recovery(1);
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), LockValue{});
}

TEST_F(LockRebuildTest, DropsTheRequestsOfADeadNodeAtOnce) {
  acquire_lock(1, kPr);
  get_manager(2).prefetch(kLock, kEx);
  run_until_idle();
  const Acquisition& reader = acquire_lock(3, kPr);
  EXPECT_TRUE(reader.is_pending());
  kill_node(2);
  publish_view();
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(LockRebuildTest, GrantsNothingInARebuiltShardUntilRecoveryEnds) {
  kill_node(0);
  assign_all_shards(1);
  publish_view();
  const Acquisition& reader = acquire_lock(2, kPr);
  EXPECT_TRUE(reader.is_pending());
  finish_recovery(0);
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(LockRebuildTest, KeepsOnlyValuesThatAreCertainlyCurrent) {
  const LockName unheld{kLock.type, 1};
  const LockName outdated{kLock.type, 2};
  write_value(1, 7);
  EXPECT_EQ(read_value(2), 7);
  cache_lock(0, kCr);
  write_value(1, 8, outdated);
  cache_lock(2, kCr, outdated);
  Acquisition& writer = acquire_lock(1, kPw, kFair, outdated);
  cache_lock(3, kPr, unheld);
  write_value(1, 9, unheld);
  writer.get_guard().set_value(make_lock_value(10));
  get_manager(1).release_when_idle(unheld);
  get_manager(1).release_when_idle(outdated);
  release_lock(writer);
  set_link_blocked(0, 3, true);  // The report of the CR holder arrives last.
  assign_all_shards(3);
  publish_view();
  set_link_blocked(0, 3, false);
  EXPECT_EQ(read_value(3), 7);
  EXPECT_EQ(read_value(3, unheld), 0);
  EXPECT_EQ(read_value(2, outdated), 0);
}

TEST_F(LockRebuildTest, DoesNotWaitForANodeThatLeftCleanly) {
  get_node(3).terminate();
  assign_all_shards(1);
  publish_view();
  const Acquisition& writer = acquire_lock(2, kEx);
  EXPECT_TRUE(writer.is_pending());
  get_cluster().remove_member(get_node(3));
  publish_view();
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(LockRebuildTest, SendsOneReportPerMasterAndNoneFromJoiners) {
  for (size_t index = 0; index < 60; ++index) {
    add_member();
  }
  get_cluster().distribute_shards(/*max_master_count=*/8, /*is_rebalancing=*/true);
  publish_view();
  EXPECT_EQ(take_messages().size(), 4 * 7);
  add_member();
  publish_view();
  EXPECT_EQ(take_messages().size(), 0);
  EXPECT_TRUE(acquire_lock(64, kEx).is_granted());
}

TEST_F(LockRebuildTest, SplitsAReportWithLongValues) {
  constexpr uint64_t kLockCount = Transport::kMaxMessageSize / LockValue::kMaxSize;
  for (uint64_t number = 0; number < kLockCount; ++number) {
    write_value(3, 2, {kLock.type, number});
    cache_lock(1, kPr, {kLock.type, number});
  }
  assign_all_shards(2);
  publish_view();
  EXPECT_EQ(read_value(0, {kLock.type, kLockCount - 1}), 2);
  EXPECT_EQ(get_manager(2).get_statistics().mastered_resource_count, kLockCount);
}

TEST_F(LockRebuildTest, SplitsALargeReport) {
  constexpr uint64_t kLockCount = (2 * kMaxReportedLockCount) + 1;
  for (uint64_t number = 0; number < kLockCount; ++number) {
    get_manager(1).prefetch({kLock.type, number}, kEx);
  }
  run_until_idle();
  assign_all_shards(2);
  publish_view();
  EXPECT_EQ(count_messages<LockReport>(), 3 + 3);
  EXPECT_EQ(get_manager(2).get_statistics().mastered_resource_count, kLockCount);
}

}  // namespace
}  // namespace rollfs
