// Locks and their values across a change of the protocol version.
#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

constexpr ProtocolVersion kNextVersion{1, 1};

class LockVersionTest : public LockFixture {
 protected:
  void switch_version() {
    get_cluster().set_active_version(kNextVersion);
    publish_view();
  }
};

TEST_F(LockVersionTest, DiscardsTheValuesOfWritersReadersAndMasters) {
  constexpr LockName kSharedLock{kLock.type, 1001};
  constexpr LockName kUnheldLock{kLock.type, 1002};
  for (const LockName name : {kLock, kSharedLock, kUnheldLock}) {
    write_value(1, 7, name);
  }
  ASSERT_EQ(read_value(2, kSharedLock), 7);
  get_manager(1).release_when_idle(kUnheldLock);
  run_until_idle();
  ASSERT_EQ(get_manager(0).get_statistics().mastered_resource_count, 3);

  switch_version();
  EXPECT_EQ(get_manager(0).get_statistics().mastered_resource_count, 2);
  EXPECT_EQ(read_value(2, kSharedLock), 0);
  for (const LockName name : {kLock, kSharedLock, kUnheldLock}) {
    EXPECT_EQ(read_value(3, name), 0);
  }
  write_value(1, 8);
  EXPECT_EQ(read_value(2), 8);
}

TEST_F(LockVersionTest, DeliversAReleaseInTransitWithoutItsValue) {
  write_value(1, 7);
  set_link_blocked(1, 0, true);
  Acquisition& reader = acquire_lock(2, kPr);
  switch_version();
  set_link_blocked(1, 0, false);
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), LockValue{});
}

TEST_F(LockVersionTest, DeliversAGrantInTransitWithoutItsValue) {
  write_value(1, 7);
  set_link_blocked(0, 2, true);
  Acquisition& reader = acquire_lock(2, kPr);
  switch_version();
  set_link_blocked(0, 2, false);
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), LockValue{});
}

TEST_F(LockVersionTest, DeliversAGrantThatAwaitsItsMirrorWithoutItsValue) {
  get_cluster().set_backup(get_node(0).get_id(), get_node(3).get_id(), true);
  publish_view();
  write_value(1, 7);
  set_link_blocked(3, 0, true);
  Acquisition& reader = acquire_lock(0, kPr);
  ASSERT_TRUE(reader.is_pending());
  switch_version();
  set_link_blocked(3, 0, false);
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), LockValue{});
}

}  // namespace
}  // namespace rollfs
