// Range locks: implied locks, their registration, and the turns of readers and writers.
#include "dlm/lock_fixture.h"
#include "dlm/lock_ranges.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr LockName kNeighbor{kLock.type, kLock.number + 1};
constexpr uint8_t kRangeType = 9;

LockManagerOptions make_range_options() {
  return {.range_type = kRangeType, .range_member_types = {kLock.type}};
}

class LockRangeTest : public LockFixture {
 protected:
  explicit LockRangeTest(const LockManagerOptions& options = make_range_options())
      : LockFixture(options) {}

  LockRanges& get_ranges(size_t index) { return get_manager(index).get_ranges(); }
  bool is_readable(size_t index) { return get_ranges(index).is_readable(kLock.number); }

  void request_range(size_t index) {
    get_ranges(index).request_range(kLock.number);
    run_until_idle();
  }

  Acquisition& acquire_implied_lock(size_t index, LockName name = kLock) {
    request_range(index);
    Acquisition& acquisition = start_acquisition(index, kPr, LockQueueing::kFair, name);
    EXPECT_TRUE(acquisition.is_granted());
    EXPECT_TRUE(get_ranges(index).is_implied(name));
    return acquisition;
  }

  // The restored manager has range locks, but not resumed.
  void restore_manager(size_t index) {
    get_node(index).restore_manager(make_range_options());
    get_manager(index).set_hooks(kLock.type, get_hooks(index));
  }
};

TEST_F(LockRangeTest, ImpliedLocksTakeNoMessageFromAcquisitionToRelease) {
  request_range(1);
  take_messages();
  for (uint64_t offset = 0; offset < LockRanges::kSize; ++offset) {
    const LockName name{kLock.type, LockRanges::kSize + offset};
    cache_lock(1, kPr, name);
    get_manager(1).release_when_idle(name);
  }
  run_until_idle();
  EXPECT_THAT(take_messages(), testing::IsEmpty());
  EXPECT_EQ(get_hooks(1).names.size(), LockRanges::kSize);
  EXPECT_EQ(get_manager(1).get_statistics().cached_lock_count, 1);

  cache_lock(1, kPr, {kLock.type, 2 * LockRanges::kSize});
  EXPECT_EQ(count_messages<LockRequest>(), 1);
}

TEST_F(LockRangeTest, ImpliedLockExcludesOnlyItsOwnWriter) {
  Acquisition& reader = acquire_implied_lock(1);
  EXPECT_TRUE(acquire_lock(2, kEx, LockQueueing::kFair, kNeighbor).is_granted());
  EXPECT_FALSE(is_readable(1));
  const Acquisition& writer = acquire_lock(2, kEx);
  EXPECT_TRUE(writer.is_pending());
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
  EXPECT_THAT(get_hooks(1).downconversions, testing::ElementsAre(std::pair(kPr, kNl)));
}

TEST_F(LockRangeTest, UnusedImpliedLocksAreReleasedInsteadOfRegistered) {
  get_ranges(1).set_use_test([](LockName name) { return name == kLock; });
  release_lock(acquire_implied_lock(1));
  release_lock(acquire_implied_lock(1, kNeighbor));
  cache_lock(2, kEx, {kLock.type, kLock.number + 2});
  EXPECT_THAT(get_hooks(1).names, testing::ElementsAre(kNeighbor));
  EXPECT_EQ(get_manager(0).inspect_lock(kLock).holders.size(), 1);
  EXPECT_EQ(get_manager(0).inspect_lock(kNeighbor).holders.size(), 0);
}

TEST_F(LockRangeTest, RunningHookOfAnImpliedLockDelaysOnlyItsOwnWriter) {
  release_lock(acquire_implied_lock(1));
  get_hooks(1).is_suspended = true;
  get_manager(1).release_when_idle(kLock);
  EXPECT_TRUE(acquire_lock(2, kEx, LockQueueing::kFair, kNeighbor).is_granted());
  const Acquisition& writer = acquire_lock(2, kEx);
  EXPECT_TRUE(writer.is_pending());
  get_hooks(1).resume_hooks();
  run_until_idle();
  EXPECT_TRUE(writer.is_granted());
}

// Node 2 has a guard of the lock that node 1 converts, and needs the range that node 1 reads.
TEST_F(LockRangeTest, PendingConversionOfAnImpliedLockDoesNotKeepTheRange) {
  Acquisition& reader = acquire_lock(2, kPr);
  release_lock(acquire_implied_lock(1));
  const Acquisition& conversion = acquire_lock(1, kEx);
  ASSERT_TRUE(conversion.is_pending());
  EXPECT_TRUE(acquire_lock(2, kEx, LockQueueing::kFair, kNeighbor).is_granted());
  release_lock(reader);
  EXPECT_TRUE(conversion.is_granted());
}

TEST_F(LockRangeTest, TwoReadersBothBecomeWriters) {
  release_lock(acquire_implied_lock(1));
  release_lock(acquire_implied_lock(2, kNeighbor));
  const Acquisition& first = start_acquisition(1, kEx, LockQueueing::kFair, kNeighbor);
  const Acquisition& second = acquire_lock(2, kEx);
  EXPECT_TRUE(first.is_granted());
  EXPECT_TRUE(second.is_granted());
}

TEST_F(LockRangeTest, QuietWriterLowersItsLocksBeforeTheReaderGetsTheRange) {
  cache_lock(2, kEx);
  get_hooks(2).is_suspended = true;
  request_range(1);
  EXPECT_THAT(get_hooks(2).downconversions, testing::ElementsAre(std::pair(kEx, kPr)));
  EXPECT_FALSE(is_readable(1));
  get_hooks(2).resume_hooks();
  run_until_idle();
  EXPECT_TRUE(is_readable(1));
}

TEST_F(LockRangeTest, BusyWriterKeepsItsRangeWithoutAMessage) {
  cache_lock(2, kEx);
  const auto write_for_a_second = [&] {
    for (int count = 0; count < 10; ++count) {
      EXPECT_TRUE(get_manager(2).acquire_if_cached(kLock, kEx));
      get_cluster().get_simulator().run_for(100ms);
    }
  };
  get_ranges(1).request_range(kLock.number);
  write_for_a_second();
  const Acquisition& reader = start_acquisition(1, kPr, LockQueueing::kFair, kNeighbor);
  write_for_a_second();
  EXPECT_TRUE(reader.is_granted());
  take_messages();
  write_for_a_second();
  EXPECT_THAT(take_messages(), testing::IsEmpty());
  run_until_idle();
  EXPECT_TRUE(is_readable(1));
}

TEST_F(LockRangeTest, WriterThatReturnsKeepsItsRangeLongerEachTime) {
  int revocation_count = 0;
  for (int count = 0; count < 20; ++count) {
    cache_lock(2, kEx);
    request_range(1);
    revocation_count += is_readable(1) ? 1 : 0;
  }
  EXPECT_EQ(revocation_count, 2);
}

TEST_F(LockRangeTest, LeavingWriterDoesNotWaitUntilItsRangeIsQuiet) {
  get_ranges(2).set_min_quiet_duration(1h);
  cache_lock(2, kEx);
  request_range(1);
  ASSERT_FALSE(is_readable(1));
  std::optional<Result<>> result;
  WaitQueue completed;
  TaskScope scope(get_node(2).get_loop());
  scope.spawn(store_result(get_manager(2).release_all(), result, completed));
  run_until_idle();
  EXPECT_TRUE(result && *result);
  EXPECT_TRUE(is_readable(1));
}

TEST_F(LockRangeTest, RangeOfAFailedNodeStaysHeldUntilItsRecovery) {
  acquire_implied_lock(1);
  kill_node(1);
  publish_view();
  const Acquisition& writer = acquire_lock(2, kEx);
  EXPECT_TRUE(writer.is_pending());
  finish_recovery(1);
  EXPECT_TRUE(writer.is_granted());

  kill_node(2);
  publish_view();
  request_range(3);
  EXPECT_FALSE(is_readable(3));
  finish_recovery(2);
  EXPECT_TRUE(is_readable(3));
}

TEST_F(LockRangeTest, ImpliedLockSurvivesAChangeOfMasters) {
  Acquisition& reader = acquire_implied_lock(1);
  assign_all_shards(3);
  publish_view();
  EXPECT_EQ(get_manager(3).inspect_lock(kLock).holders.size(), 0);
  const Acquisition& writer = acquire_lock(2, kEx);
  EXPECT_TRUE(writer.is_pending());
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(LockRangeTest, ImpliedLockSurvivesALiveUpgrade) {
  release_lock(acquire_implied_lock(1));
  restore_manager(1);
  LockGuard guard = get_manager(1).restore_guard(kLock, kPr);
  const Acquisition& writer = acquire_lock(2, kEx);
  get_manager(1).resume_client();
  run_until_idle();
  EXPECT_TRUE(writer.is_pending());
  guard = {};
  run_until_idle();
  EXPECT_TRUE(writer.is_granted());
}

// The nodes start as a release that has no range locks.
class LockRangeUpgradeTest : public LockRangeTest {
 protected:
  LockRangeUpgradeTest() : LockRangeTest({}) {}
};

TEST_F(LockRangeUpgradeTest, InheritedWriteModeIsUnusableUntilTheRangeIsHeld) {
  cache_lock(2, kEx);
  restore_manager(1);
  get_manager(1).resume_client();
  Acquisition& reader = acquire_implied_lock(1);

  restore_manager(2);
  EXPECT_FALSE(get_manager(2).acquire_if_cached(kLock, kEx));
  get_manager(2).resume_client();
  const Acquisition& writer = acquire_lock(2, kEx);
  EXPECT_TRUE(writer.is_pending());
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
}

// The registration of a reader of the range would queue behind that request.
TEST_F(LockRangeUpgradeTest, WriteRequestIsWithdrawnUntilTheRangeIsHeld) {
  Acquisition& reader = acquire_lock(1, kPr);
  acquire_lock(2, kEx).reset();
  restore_manager(2);
  const Acquisition& writer = start_acquisition(2, kEx);
  set_link_blocked(0, 2, true);
  Acquisition& later_reader = acquire_lock(3, kPr);
  ASSERT_TRUE(later_reader.is_pending());
  get_manager(2).resume_client();
  run_until_idle();
  EXPECT_TRUE(later_reader.is_granted());
  release_lock(later_reader);
  set_link_blocked(0, 2, false);
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
}

}  // namespace
}  // namespace rollfs
