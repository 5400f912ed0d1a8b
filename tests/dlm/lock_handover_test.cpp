// A lock manager that is restored from the state of its predecessor.
#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

class LockHandoverTest : public LockFixture {};

TEST_F(LockHandoverTest, DiscardsOnlyTheValueOfAWriter) {
  constexpr LockName kOtherLock{.type = 1, .number = 43};
  write_value(1, 7);
  write_value(2, 8, kOtherLock);
  cache_lock(1, kPr, kOtherLock);
  get_node(1).restore_manager();
  get_manager(1).resume_client();
  EXPECT_EQ(read_value(1, kOtherLock), 8);
  EXPECT_EQ(read_value(3), 0);
}

TEST_F(LockHandoverTest, ReleasesNothingUntilTheClientResumes) {
  cache_lock(1, kEx);
  get_node(1).restore_manager();
  const Acquisition& acquisition = acquire_lock(2, kEx);
  EXPECT_TRUE(acquisition.is_pending());
  get_manager(1).resume_client();
  run_until_idle();
  EXPECT_TRUE(acquisition.is_granted());
}

TEST_F(LockHandoverTest, KeepsTheQueueOfAMaster) {
  Acquisition& holder = acquire_lock(1, kEx);
  const Acquisition& first_waiter = acquire_lock(3, kEx);
  const Acquisition& second_waiter = acquire_lock(2, kEx);
  get_node(0).restore_manager();
  release_lock(holder);
  EXPECT_TRUE(first_waiter.is_granted());
  EXPECT_TRUE(second_waiter.is_pending());
}

}  // namespace
}  // namespace rollfs
