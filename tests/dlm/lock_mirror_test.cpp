// Directed tests of mirrors, proxy reports and suspects.
#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

using enum LockQueueing;

constexpr LockName kOtherLock{.type = kLock.type, .number = 1};

// Node 0 masters every shard, and node 1 is its backup.
class LockMirrorTest : public LockFixture {
 protected:
  explicit LockMirrorTest(const LockManagerOptions& options = {}) : LockFixture(options) {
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
  kill_node(0);
  kill_node(3);
  assign_all_shards(2);
  publish_view();
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  EXPECT_TRUE(acquire_lock(1, kEx, kFair, kOtherLock).is_granted());
}

}  // namespace
}  // namespace rollfs
