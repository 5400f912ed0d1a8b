// Locks whose numbers are hashes: their wildcard bounds, and the notice of a newer view.
#include "dlm/lock_fixture.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr LockName kSparseLock{.type = 2, .number = 0x9e3779b97f4a7c15};
constexpr LockName kOtherSparseLock{.type = kSparseLock.type, .number = 0xbf58476d1ce4e5b9};

// Node 0 masters every shard. Node 1 is its backup, and that of node 3.
class SparseLockTest : public LockFixture {
 protected:
  SparseLockTest() : LockFixture({.sparse_type = kSparseLock.type}) {
    get_cluster().set_active_version(kProtocol13);
    set_backup(0, 1, true);
    set_backup(3, 1, true);
    publish_view();
  }

  void set_backup(size_t owner_index, size_t backup_index, bool is_assigned) {
    get_cluster().set_backup(get_node(owner_index).get_id(), get_node(backup_index).get_id(),
                             is_assigned);
  }
  Acquisition& acquire_for_reading(LockName name) {
    return acquire_lock(1, kPr, LockQueueing::kFair, name);
  }
  void kill_nodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      kill_node(index);
    }
    assign_all_shards(2);
    publish_view();
  }
  void expect_wait_for_recovery() {
    const Acquisition& reader = acquire_for_reading(kSparseLock);
    EXPECT_TRUE(reader.is_pending());
    EXPECT_TRUE(acquire_for_reading(kLock).is_granted());
    finish_recovery(3);
    EXPECT_TRUE(reader.is_granted());
  }
};

TEST_F(SparseLockTest, OnlyTheFirstLockNeedsAMirrorUpdate) {
  cache_lock(3, kEx, kSparseLock);
  take_messages();
  cache_lock(3, kEx, kOtherSparseLock);
  get_manager(3).release_when_idle(kOtherSparseLock);
  run_until_idle();
  EXPECT_EQ(take_messages().size(), 2);  // The release is deferred.
}

TEST_F(SparseLockTest, LockSurvivesTheLossOfItsHolderAndItsMaster) {
  cache_lock(3, kEx, kSparseLock);
  kill_nodes({0, 3});
  expect_wait_for_recovery();
}

TEST_F(SparseLockTest, NewBackupReceivesTheWildcards) {
  cache_lock(3, kEx, kSparseLock);
  set_backup(3, 1, false);
  set_backup(3, 2, true);
  publish_view();
  kill_nodes({0, 3});
  expect_wait_for_recovery();
}

TEST_F(SparseLockTest, LossOfAMasterBlocksOnlyTheLocksThatItHolds) {
  cache_lock(3, kEx, kSparseLock);
  assign_all_shards(3);
  publish_view();
  kill_nodes({3});
  EXPECT_TRUE(acquire_for_reading(kOtherSparseLock).is_granted());
  expect_wait_for_recovery();
}

TEST_F(SparseLockTest, ReleaseIsDeferredUntilAnotherNodeRequestsTheLock) {
  cache_lock(3, kEx, kSparseLock);
  get_manager(3).release_when_idle(kSparseLock);
  run_until_idle();
  EXPECT_EQ(get_manager(0).inspect_lock(kSparseLock).holders.size(), 1);
  EXPECT_TRUE(acquire_for_reading(kSparseLock).is_granted());
}

TEST_F(SparseLockTest, ReleaseAfterACallbackIsNotDeferred) {
  Acquisition& holder = acquire_lock(3, kEx, LockQueueing::kFair, kSparseLock);
  get_manager(3).release_when_idle(kSparseLock);
  const Acquisition& reader = acquire_for_reading(kSparseLock);
  holder.reset();
  run_until_idle();
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(SparseLockTest, RequestFollowsTheDeferredRelease) {
  cache_lock(3, kEx, kSparseLock);
  get_manager(3).release_when_idle(kSparseLock);
  run_until_idle();
  EXPECT_TRUE(acquire_lock(3, kEx, LockQueueing::kFair, kSparseLock).is_granted());
  EXPECT_FALSE(acquire_for_reading(kSparseLock).is_granted());
}

TEST_F(SparseLockTest, WildcardsSurviveAHandover) {
  cache_lock(3, kEx, kSparseLock);
  get_node(3).restore_manager({.sparse_type = kSparseLock.type});
  get_manager(3).resume_client();
  run_until_idle();
  kill_nodes({0, 3});
  expect_wait_for_recovery();
}

TEST_F(SparseLockTest, ClientKnowsThatAGrantIsFromANewerView) {
  cache_lock(3, kEx, kSparseLock);
  kill_node(3);
  publish_view();
  const Acquisition& reader = acquire_for_reading(kSparseLock);
  get_cluster().finish_recovery(get_node(3).get_id());
  const std::shared_ptr<const View> view = get_cluster().commit_view();
  get_node(0).apply_view(view);
  run_until_idle();
  EXPECT_TRUE(reader.is_granted());
  EXPECT_TRUE(get_manager(1).awaits_view());
  get_node(1).apply_view(view);
  EXPECT_FALSE(get_manager(1).awaits_view());
}

}  // namespace
}  // namespace rollfs
