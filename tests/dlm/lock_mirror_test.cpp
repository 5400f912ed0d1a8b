// Directed tests of mirrors, proxy reports and suspects.
#include "dlm/lock_bounds.h"
#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

using enum LockQueueing;

constexpr LockName kOtherLock{.type = kLock.type, .number = 1};

// Node 0 masters every shard, and node 1 is its backup.
class LockMirrorTest : public LockFixture {
 protected:
  explicit LockMirrorTest(
      const LockManagerOptions& options = {.mirror_scope = MirrorScope::kMasteredShards})
      : LockFixture(options) {
    set_backup(0, 1, true);
    publish_view();
  }

  void set_backup(size_t owner_index, size_t backup_index, bool is_assigned) {
    get_cluster().set_backup(get_node(owner_index).get_id(), get_node(backup_index).get_id(),
                             is_assigned);
  }
  void suspect_node(size_t index) { get_cluster().set_suspect(get_node(index).get_id(), true); }
  void isolate_node(size_t index, bool is_isolated) {
    for (size_t peer_index = 0; peer_index < 4; ++peer_index) {
      if (peer_index != index) {
        set_link_blocked(index, peer_index, is_isolated);
        set_link_blocked(peer_index, index, is_isolated);
      }
    }
  }
  void kill_master_and_client() {
    kill_node(0);
    kill_node(3);
    assign_all_shards(2);
    publish_view();
  }
  // Moves every shard to node 2, in a view that node 0 does not receive.
  std::shared_ptr<const View> replace_master() {
    suspect_node(0);
    assign_all_shards(2);
    std::shared_ptr<const View> view = get_cluster().commit_view();
    for (const size_t index : {1, 2, 3}) {
      if (get_node(index).is_running()) {
        get_node(index).apply_view(view);
      }
    }
    run_until_idle();
    return view;
  }
};

TEST_F(LockMirrorTest, UsesASelfGrantOnlyAfterEveryAcknowledgement) {
  set_backup(0, 2, true);
  publish_view();
  set_link_blocked(2, 0, true);
  const Acquisition& writer = acquire_lock(0, kEx);
  EXPECT_TRUE(writer.is_pending());
  EXPECT_TRUE(acquire_lock(3, kEx, kFair, kOtherLock).is_granted());
  set_link_blocked(2, 0, false);
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(LockMirrorTest, SendsNothingForCachedLocksAndRemoteGrants) {
  cache_lock(0, kEx);
  take_messages();
  cache_lock(0, kEx);
  cache_lock(3, kEx, kOtherLock);
  EXPECT_EQ(take_messages().size(), 2);
}

TEST_F(LockMirrorTest, BlocksOnlyTheConflictingLocksOfADeadMaster) {
  const LockName released{kLock.type, 2};
  cache_lock(0, kEx);
  cache_lock(0, kPr, kOtherLock);
  cache_lock(0, kEx, released);
  get_manager(0).release_when_idle(released);
  run_until_idle();
  get_node(0).terminate();
  replace_master();
  const Acquisition& reader = acquire_lock(3, kPr);
  EXPECT_TRUE(reader.is_pending());
  EXPECT_TRUE(acquire_lock(3, kPr, kFair, kOtherLock).is_granted());
  EXPECT_TRUE(acquire_lock(3, kEx, kFair, released).is_granted());
  get_cluster().evict_member(get_node(0));
  publish_view();
  EXPECT_TRUE(reader.is_pending());
  finish_recovery(0);
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(LockMirrorTest, DropsASelfGrantThatTheProxyReportMissed) {
  set_link_blocked(0, 1, true);
  set_link_blocked(0, 2, true);
  const Acquisition& stale = acquire_lock(0, kEx);
  const auto view = replace_master();
  Acquisition& winner = acquire_lock(3, kEx);
  EXPECT_TRUE(winner.is_granted());
  isolate_node(0, false);
  EXPECT_TRUE(stale.is_pending());
  get_node(0).apply_view(view);
  run_until_idle();
  EXPECT_TRUE(stale.is_pending());
  release_lock(winner);
  EXPECT_TRUE(stale.is_granted());
}

TEST_F(LockMirrorTest, DelaysAGrantInAFormerShardUntilItsReplicaIsRemoved) {
  set_link_blocked(0, 1, true);
  assign_all_shards(3);
  publish_view();
  const Acquisition& stale = acquire_lock(0, kEx);
  EXPECT_TRUE(stale.is_pending());
  // The replica, which lacks the lock, reaches the next master first.
  set_link_blocked(3, 2, true);
  replace_master();
  set_link_blocked(3, 2, false);
  set_link_blocked(0, 1, false);
  EXPECT_TRUE(acquire_lock(3, kEx).is_granted());
  EXPECT_TRUE(stale.is_pending());
}

TEST_F(LockMirrorTest, ReplacesTheProxyReportWhenTheSuspectReturns) {
  write_value(0, 7);
  cache_lock(0, kEx, kOtherLock);
  isolate_node(0, true);
  get_manager(0).release_when_idle(kOtherLock);
  const auto view = replace_master();
  Acquisition& reader = acquire_lock(3, kPr);
  const Acquisition& writer = acquire_lock(3, kEx, kFair, kOtherLock);
  EXPECT_TRUE(reader.is_pending() && writer.is_pending());
  get_node(0).apply_view(view);
  isolate_node(0, false);
  EXPECT_TRUE(writer.is_granted());
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), make_lock_value(7));
}

TEST_F(LockMirrorTest, ContinuesWhenALostBackupIsReplaced) {
  cache_lock(0, kEx, kOtherLock);
  get_node(1).terminate();
  const Acquisition& writer = acquire_lock(0, kEx);
  EXPECT_TRUE(writer.is_pending());
  get_cluster().remove_member(get_node(1));
  set_backup(0, 3, true);
  publish_view();
  EXPECT_TRUE(writer.is_granted());
  isolate_node(0, true);
  replace_master();
  EXPECT_TRUE(acquire_lock(3, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(3, kPr, kFair, kOtherLock).is_pending());
  EXPECT_TRUE(acquire_lock(3, kEx, kFair, {kLock.type, 2}).is_granted());
}

TEST_F(LockMirrorTest, DoesNotReportFromTheReplicaOfAnEarlierAssignment) {
  set_backup(0, 1, false);
  get_node(0).apply_view(get_cluster().commit_view());
  ASSERT_TRUE(acquire_lock(0, kEx).is_granted());
  isolate_node(0, true);
  set_backup(0, 1, true);
  replace_master();
  EXPECT_TRUE(acquire_lock(3, kEx).is_pending());
}

TEST_F(LockMirrorTest, SynchronizesALargeReplicaInChunks) {
  constexpr uint64_t kLockCount = (2 * kMaxReportedLockCount) + 1;
  for (uint64_t number = 0; number < kLockCount; ++number) {
    get_manager(0).prefetch({kLock.type, number}, kEx);
  }
  run_until_idle();
  set_backup(0, 1, false);
  set_backup(0, 3, true);
  take_messages();
  publish_view();
  EXPECT_EQ(count_messages<MirrorUpdate>(), 3);
  get_node(0).terminate();
  replace_master();
  EXPECT_EQ(get_manager(2).get_statistics().mastered_resource_count, kLockCount);
}

TEST_F(LockMirrorTest, WaitsForRecoveryIfTheBackupIsLostToo) {
  kill_node(0);
  kill_node(1);
  assign_all_shards(2);
  publish_view();
  const Acquisition& writer = acquire_lock(3, kEx);
  finish_recovery(1);
  EXPECT_TRUE(writer.is_pending());
  finish_recovery(0);
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(LockMirrorTest, PreviousMasterReportsForANodeThatAwaitsRecovery) {
  cache_lock(3, kEx);
  kill_node(3);
  publish_view();
  assign_all_shards(2);
  publish_view();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

TEST_F(LockMirrorTest, PreviousMasterThatSkippedAMoveDoesNotReport) {
  assign_all_shards(1);
  const auto skipped_view = get_cluster().commit_view();
  get_node(0).apply_view(skipped_view);
  publish_view();
  // Node 1 misses the move to node 2, which a proxy report for it lets complete.
  set_backup(1, 0, true);
  publish_view();
  get_cluster().set_suspect(get_node(1).get_id(), true);
  assign_all_shards(2);
  const auto view = get_cluster().commit_view();
  for (const size_t index : {0, 2, 3}) {
    get_node(index).apply_view(view);
  }
  ASSERT_TRUE(acquire_lock(3, kEx).is_granted());
  set_link_blocked(2, 0, true);
  kill_node(3);
  assign_all_shards(0);
  publish_view();
  const Acquisition& rival = acquire_lock(1, kEx);
  set_link_blocked(2, 0, false);
  EXPECT_TRUE(rival.is_pending());
}

class FullLockMirrorTest : public LockMirrorTest {
 protected:
  FullLockMirrorTest() : LockMirrorTest({.mirror_scope = MirrorScope::kAllShards}) {}
};

TEST_F(FullLockMirrorTest, SurvivesTheLossOfAMasterAndItsClient) {
  set_backup(3, 1, true);
  publish_view();
  cache_lock(3, kEx);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

constexpr uint8_t kTransientType = 2;
constexpr size_t kMaxBoundedLockCount = 1000;

// Node 3 masters nothing, and node 1 is its backup too.
class RecentLockMirrorTest : public LockMirrorTest {
 protected:
  RecentLockMirrorTest()
      : LockMirrorTest(
            {.max_bounded_lock_count = kMaxBoundedLockCount, .transient_types = {kTransientType}}) {
    set_backup(3, 1, true);
    publish_view();
    take_messages();
  }

  void acquire_and_release(LockMode mode, LockName name = kLock) {
    cache_lock(3, mode, name);
    get_manager(3).release_when_idle(name);
    run_until_idle();
  }
  void acquire_adjacent_locks(LockMode mode, LockName first) {
    LockNameRange{first, LockBounds::kMissesPerRange}.visit_names(
        [&](LockName name) { acquire_and_release(mode, name); });
  }
  void expire_bounds() { get_cluster().get_simulator().run_for(62s); }
};

TEST_F(RecentLockMirrorTest, BlocksOnlyTheConflictingLocksOfAMasterAndItsClient) {
  cache_lock(3, kEx);
  cache_lock(3, kPr, kOtherLock);
  take_messages();
  expire_bounds();
  EXPECT_EQ(take_messages().size(), 0);
  kill_master_and_client();
  const Acquisition& reader = acquire_lock(1, kPr);
  EXPECT_TRUE(reader.is_pending());
  EXPECT_EQ(acquire_lock(1, kEx, kTry, kOtherLock).get_error_code(), EAGAIN);
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, kOtherLock).is_granted());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, {kLock.type, 2}).is_granted());
  finish_recovery(3);
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(RecentLockMirrorTest, SendsTheUpdateWithTheRequest) {
  set_link_blocked(3, 0, true);
  const Acquisition& writer = acquire_lock(3, kEx);
  set_link_blocked(3, 1, true);
  set_link_blocked(3, 0, false);
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(RecentLockMirrorTest, SendsOneUpdateForRepeatedAcquisitions) {
  for (int round = 0; round < 50; ++round) {  // Takes five periods.
    acquire_and_release(round % 2 == 0 ? kEx : kPr);
  }
  EXPECT_EQ(count_messages<MirrorUpdate>(), 1);
}

TEST_F(RecentLockMirrorTest, BoundsARangeOfTransientLocks) {
  acquire_and_release(kEx, {kTransientType, 130});
  cache_lock(3, kEx, {kTransientType, 128});
  cache_lock(3, kEx, {kTransientType, 255});
  EXPECT_EQ(count_messages<MirrorUpdate>(), 1);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, {kTransientType, 127}).is_granted());
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, {kTransientType, 128}).is_pending());
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, {kTransientType, 255}).is_pending());
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, {kTransientType, 256}).is_granted());
}

TEST_F(RecentLockMirrorTest, FewWritesLeaveARangeInItsReadMode) {
  acquire_adjacent_locks(kPr, {kLock.type, 10});
  acquire_adjacent_locks(kEx, {kLock.type, 20});
  take_messages();
  cache_lock(3, kPr);
  EXPECT_EQ(count_messages<MirrorUpdate>(), 0);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kEx).is_pending());
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, kOtherLock).is_granted());
}

TEST_F(RecentLockMirrorTest, ManyWritesRaiseOnlyARangeThatHasAReadBound) {
  acquire_adjacent_locks(kPr, {kLock.type, 10});
  for (const uint64_t first_number : {20, 148}) {
    LockNameRange{{kLock.type, first_number}, LockBounds::kWriteMissesPerRange}.visit_names(
        [&](LockName name) { get_manager(3).prefetch(name, kEx); });
    run_until_idle();
  }
  take_messages();
  cache_lock(3, kEx);
  EXPECT_EQ(count_messages<MirrorUpdate>(), 0);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kPr, kFair, {kLock.type, 128}).is_granted());
}

TEST_F(RecentLockMirrorTest, DropsAConversionThatTheProxyReportMissed) {
  cache_lock(3, kPr);
  set_link_blocked(3, 1, true);
  const Acquisition& stale = acquire_lock(3, kEx);
  suspect_node(0);
  suspect_node(3);
  assign_all_shards(2);
  const auto view = get_cluster().commit_view();
  get_node(1).apply_view(view);
  get_node(2).apply_view(view);
  EXPECT_TRUE(acquire_lock(1, kPr).is_granted());
  set_link_blocked(3, 1, false);
  get_node(3).apply_view(view);
  run_until_idle();
  EXPECT_TRUE(stale.is_pending());
}

TEST_F(RecentLockMirrorTest, LowersTheBoundsOfReleasedLocks) {
  acquire_adjacent_locks(kPr, {kLock.type, 10});
  acquire_and_release(kEx);
  cache_lock(3, kEx, kOtherLock);
  expire_bounds();
  get_manager(3).release_when_idle(kOtherLock);
  run_until_idle();
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kEx).is_granted());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

TEST_F(RecentLockMirrorTest, LimitsTheNumberOfBounds) {
  for (uint64_t number = 0; number < 3 * kMaxBoundedLockCount; ++number) {
    get_manager(3).prefetch({kLock.type, number}, kEx);
  }
  run_until_idle();
  EXPECT_OK(get_cluster().get_simulator().run_task(get_node(3).get_process(),
                                                   get_manager(3).release_all()));
  run_until_idle();
  kill_master_and_client();
  EXPECT_EQ(get_manager(2).get_statistics().mastered_resource_count, kMaxBoundedLockCount);
}

TEST_F(RecentLockMirrorTest, ReportOfASurvivorTightensABound) {
  cache_lock(3, kEx);
  cache_lock(1, kEx);
  cache_lock(3, kEx, kOtherLock);
  cache_lock(1, kPr, kOtherLock);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(2, kEx).is_granted());
  cache_lock(2, kPr, kOtherLock);
  EXPECT_TRUE(acquire_lock(2, kEx, kFair, kOtherLock).is_pending());
}

TEST_F(RecentLockMirrorTest, SendsTheBoundsToANewBackup) {
  acquire_and_release(kEx);
  set_backup(3, 1, false);
  set_backup(3, 2, true);
  publish_view();
  cache_lock(3, kEx);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

TEST_F(RecentLockMirrorTest, KeepsTheMasteredShardsExact) {
  acquire_and_release(kEx);
  assign_all_shards(3);
  publish_view();
  acquire_and_release(kEx, kOtherLock);
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kEx).is_granted());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

TEST_F(RecentLockMirrorTest, RestoresTheBoundsOfAFormerShard) {
  acquire_and_release(kEx);
  assign_all_shards(3);
  publish_view();
  set_link_blocked(3, 1, true);
  assign_all_shards(0);
  publish_view();
  const Acquisition& writer = acquire_lock(3, kEx);
  EXPECT_TRUE(writer.is_pending());
  set_link_blocked(3, 1, false);
  EXPECT_TRUE(writer.is_granted());
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
}

TEST_F(RecentLockMirrorTest, SuccessorLowersTheBoundsOfItsPredecessor) {
  cache_lock(3, kEx);
  acquire_and_release(kEx, kOtherLock);
  get_node(3).restore_manager();
  run_until_idle();
  get_node(1).restore_manager();
  get_manager(1).resume_client();
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

// The successor has the default options.
TEST_F(LockMirrorTest, SuccessorExtendsTheMirrorWithTheNextView) {
  set_backup(3, 1, true);
  publish_view();
  get_node(3).restore_manager();
  get_manager(3).resume_client();
  cache_lock(3, kEx);
  publish_view();
  kill_master_and_client();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

}  // namespace
}  // namespace rollfs
