// Pins, which delay a downconversion while local users continue.
#include "dlm/lock_pin.h"

#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

using testing::IsEmpty;

using LockPinTest = LockFixture;

TEST_F(LockPinTest, ServesLocalUsersWhileAnotherNodeWaits) {
  Acquisition& first = acquire_lock(1, kEx);
  std::optional<LockPin> pin(std::in_place, first.get_guard());
  const Acquisition& remote = acquire_lock(2, kPr);
  Acquisition& second = acquire_lock(1, kEx);
  release_lock(first);
  EXPECT_TRUE(second.is_granted());
  release_lock(second);
  EXPECT_TRUE(get_manager(1).acquire_if_cached(kLock, kEx));
  run_until_idle();
  EXPECT_FALSE(remote.is_granted());

  pin.reset();
  EXPECT_FALSE(get_manager(1).acquire_if_cached(kLock, kEx));
  run_until_idle();
  EXPECT_TRUE(remote.is_granted());
}

TEST_F(LockPinTest, DeliversAnEarlierConflictAgain) {
  Acquisition& acquisition = acquire_lock(1, kEx);
  acquire_lock(2, kPr);
  get_hooks(1).conflicts.clear();
  const LockPin pin(acquisition.get_guard());
  run_until_idle();
  EXPECT_THAT(get_hooks(1).conflicts, testing::ElementsAre(kPr));
}

TEST_F(LockPinTest, PreventsUnaskedDownconversions) {
  Acquisition& acquisition = acquire_lock(1, kEx);
  std::optional<LockPin> pin(std::in_place, acquisition.get_guard());
  release_lock(acquisition);
  get_manager(1).try_downconvert(kLock, kPr);
  get_manager(1).set_cached_lock_limit(0);
  get_manager(1).release_when_idle(kLock);
  run_until_idle();
  EXPECT_THAT(get_hooks(1).downconversions, IsEmpty());

  pin.reset();
  run_until_idle();
  EXPECT_EQ(get_hooks(1).downconversions.size(), 1);
}

}  // namespace
}  // namespace rollfs
