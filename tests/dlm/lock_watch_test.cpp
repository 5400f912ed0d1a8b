#include "dlm/lock_watch.h"

#include "dlm/lock_fixture.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LockWatchTest : public LockFixture {
 protected:
  LockWatchTest() {
    get_cluster().set_active_version(kProtocol13);
    publish_view();
  }

  Acquisition& watch_lock(size_t index) {
    return acquire_lock(index, kWatchMode, LockQueueing::kFair, make_watch_name(kLock));
  }

  // Returns the watchers that node `index` sees when it takes kLock in EX.
  std::vector<NodeId> list_watchers(size_t index) {
    Acquisition& acquisition = acquire_lock(index, kEx);
    EXPECT_TRUE(acquisition.is_granted());
    const WatcherList watchers = acquisition.get_guard().get_watchers();
    release_lock(acquisition);
    return watchers ? *watchers : std::vector<NodeId>();
  }
};

TEST_F(LockWatchTest, ListsTheOtherWatchersInEachGrant) {
  Acquisition& watch = watch_lock(1);
  watch_lock(2);
  EXPECT_THAT(list_watchers(2), ElementsAre(get_node(1).get_id()));
  get_manager(1).release_when_idle(make_watch_name(kLock));
  release_lock(watch);
  EXPECT_THAT(list_watchers(3), ElementsAre(get_node(2).get_id()));
  EXPECT_THAT(list_watchers(2), IsEmpty());
}

TEST_F(LockWatchTest, KeepsWatchersAcrossAShardMove) {
  watch_lock(1);
  assign_all_shards(3);
  publish_view();
  EXPECT_THAT(list_watchers(2), ElementsAre(get_node(1).get_id()));
}

TEST_F(LockWatchTest, ListsADeadWatcherUntilItsRecovery) {
  const NodeId watcher = get_node(1).get_id();
  watch_lock(1);
  kill_node(1);
  publish_view();
  EXPECT_THAT(list_watchers(2), ElementsAre(watcher));
  get_cluster().finish_recovery(watcher);
  publish_view();
  EXPECT_THAT(list_watchers(3), IsEmpty());
}

TEST_F(LockWatchTest, KeepsTheWatchersOfAHeldLockAcrossAHandover) {
  watch_lock(1);
  cache_lock(2, kEx);
  get_node(2).restore_manager();
  get_manager(2).resume_client();
  EXPECT_THAT(list_watchers(2), ElementsAre(get_node(1).get_id()));
}

}  // namespace
}  // namespace rollfs
