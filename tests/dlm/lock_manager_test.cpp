// Directed tests of locking while the membership is stable.
#include "dlm/lock_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using enum LockQueueing;

using LockManagerTest = LockFixture;

TEST_F(LockManagerTest, AppliesTheCompatibilityMatrixLocallyAndRemotely) {
  LockName name = kLock;
  for (const size_t second_node : {1, 2}) {
    for (const LockMode first_mode : kAllModes) {
      for (const LockMode second_mode : kAllModes) {
        ++name.number;
        Acquisition& first = acquire_lock(1, first_mode, kFair, name);
        const Acquisition& second = acquire_lock(second_node, second_mode, kFair, name);
        EXPECT_TRUE(first.is_granted());
        EXPECT_EQ(second.is_granted(), is_compatible_in_reference(first_mode, second_mode));
        release_lock(first);
        EXPECT_TRUE(second.is_granted());
      }
    }
  }
}

TEST_F(LockManagerTest, UsesCachedLockWithoutSuspendingOrSending) {
  EXPECT_FALSE(get_manager(1).acquire_if_cached(kLock, kPr));
  cache_lock(1, kEx);
  take_messages();
  for (const LockQueueing queueing : {kFair, kTry, kYielding}) {
    Acquisition& acquisition = start_acquisition(1, kEx, queueing);
    EXPECT_TRUE(acquisition.is_granted());
    EXPECT_FALSE(get_manager(1).acquire_if_cached(kLock, kPr));
    release_lock(acquisition);
  }
  EXPECT_EQ(get_manager(1).acquire_if_cached(kLock, kPr).get_granted_mode(), kEx);
  EXPECT_THAT(take_messages(), IsEmpty());
}

TEST_F(LockManagerTest, MovesAnUncontendedValueInThreeMessages) {
  for (uint64_t number = 0; number < 3; ++number) {
    Acquisition& acquisition = acquire_lock(1 + number, kEx);
    acquisition.get_guard().set_value(make_lock_value(number + 1));
    get_manager(1 + number).release_when_idle(kLock);
    release_lock(acquisition);
    EXPECT_THAT(take_messages(),
                ElementsAre(LockRequest{kLock, kEx},
                            LockGrant{kLock, kNl, kEx, {}, make_lock_value(number)},
                            LockRelease{kLock, kEx, kNl, make_lock_value(number + 1)}));
    EXPECT_EQ(get_manager(1 + number).get_statistics().messages_sent, 2);
    EXPECT_EQ(get_manager(1 + number).get_statistics().cached_lock_count, 0);
  }
}

TEST_F(LockManagerTest, DownconvertsUnaskedOnlyToAModeThatCoversItsGuards) {
  Acquisition& acquisition = acquire_lock(1, kEx);
  acquisition.get_guard().set_value(make_lock_value(1));
  take_messages();
  get_manager(1).try_downconvert(kLock, kPr);
  acquisition.get_guard().downgrade(kPr);
  get_manager(1).try_downconvert(kLock, kNl);
  run_until_idle();
  EXPECT_THAT(take_messages(), IsEmpty());

  get_manager(1).try_downconvert(kLock, kPr);
  run_until_idle();
  EXPECT_THAT(take_messages(), ElementsAre(LockRelease{kLock, kEx, kPr, make_lock_value(1)}));
}

TEST_F(LockManagerTest, GrantsInArrivalOrderAndPiggybacksCallbacks) {
  Acquisition& reader = acquire_lock(0, kPr);
  Acquisition& writer = acquire_lock(1, kEx);
  Acquisition& late_reader = acquire_lock(2, kPr);
  const Acquisition& late_writer = acquire_lock(3, kEx);
  EXPECT_TRUE(late_reader.is_pending());
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
  release_lock(writer);
  EXPECT_TRUE(late_reader.is_granted());
  release_lock(late_reader);
  EXPECT_TRUE(late_writer.is_granted());
  // One for the first reader, and one for the PR that the writer kept.
  EXPECT_EQ(count_messages<LockCallback>(), 2);
  EXPECT_THAT(get_hooks(1).conflicts, ElementsAre(kPr, kEx));
  EXPECT_THAT(get_hooks(2).conflicts, ElementsAre(kEx));
  EXPECT_THAT(get_hooks(1).downconversions, ElementsAre(Pair(kEx, kPr), Pair(kPr, kNl)));
}

TEST_F(LockManagerTest, GrantsAllQueuedReadersInOneTurn) {
  Acquisition& writer = acquire_lock(0, kEx);
  Acquisition& reader = acquire_lock(1, kPr);
  const Acquisition& late_writer = acquire_lock(2, kEx);
  Acquisition& late_reader = acquire_lock(3, kPr);
  release_lock(writer);
  EXPECT_TRUE(reader.is_granted());
  ASSERT_TRUE(late_reader.is_granted());
  release_lock(reader);
  // The turn of the readers has begun, so nobody can join it.
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
  release_lock(late_reader);
  EXPECT_TRUE(late_writer.is_granted());
}

TEST_F(LockManagerTest, QueuesLocalReadersBehindALocalWriter) {
  cache_lock(1, kEx);
  Acquisition& reader = acquire_lock(1, kPr);
  Acquisition& writer = acquire_lock(1, kEx);
  const Acquisition& late_reader = acquire_lock(1, kPr);
  EXPECT_TRUE(late_reader.is_pending());
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
  release_lock(writer);
  EXPECT_TRUE(late_reader.is_granted());
}

TEST_F(LockManagerTest, ServesTheWaitersOfAGrantButNoLaterOnes) {
  Acquisition& holder = acquire_lock(0, kEx);
  Acquisition& first = acquire_lock(1, kEx);
  Acquisition& second = acquire_lock(1, kEx);
  Acquisition& remote = acquire_lock(2, kEx);
  release_lock(holder);
  const Acquisition& late = acquire_lock(1, kEx);
  release_lock(first);
  EXPECT_TRUE(second.is_granted());
  release_lock(second);
  EXPECT_TRUE(remote.is_granted());
  release_lock(remote);
  EXPECT_TRUE(late.is_granted());
}

TEST_F(LockManagerTest, ResolvesSimultaneousConversions) {
  cache_lock(1, kPr);
  cache_lock(2, kPr);
  Acquisition& first = start_acquisition(1, kEx);
  Acquisition& second = acquire_lock(2, kEx);
  ASSERT_NE(first.is_granted(), second.is_granted());
  const Acquisition& loser = first.is_granted() ? second : first;
  release_lock(first.is_granted() ? first : second);
  EXPECT_TRUE(loser.is_granted());
}

TEST_F(LockManagerTest, DownconvertsWhileACompatibleGuardExists) {
  write_value(1, 5);
  Acquisition& creator = acquire_lock(1, kPr);
  get_hooks(1).is_suspended = true;
  get_hooks(1).replacement_value = make_lock_value(6);
  Acquisition& reader = acquire_lock(2, kPr);
  EXPECT_TRUE(reader.is_pending());
  EXPECT_EQ(creator.get_guard().get_granted_mode(), kPr);
  EXPECT_TRUE(get_manager(1).acquire_if_cached(kLock, kPr));
  get_hooks(1).resume_hooks();
  run_until_idle();
  ASSERT_TRUE(reader.is_granted());
  EXPECT_EQ(reader.get_guard().get_value(), make_lock_value(6));
}

TEST_F(LockManagerTest, DowngradeAdmitsLocalAndRemoteReaders) {
  Acquisition& writer = acquire_lock(1, kEx);
  const Acquisition& local = acquire_lock(1, kPr);
  const Acquisition& remote = acquire_lock(2, kPr);
  writer.get_guard().downgrade(kPr);
  run_until_idle();
  EXPECT_EQ(writer.get_guard().get_mode(), kPr);
  EXPECT_TRUE(local.is_granted());
  EXPECT_TRUE(remote.is_granted());
}

TEST_F(LockManagerTest, ReleasingAGuardRunsNothingInline) {
  Acquisition& holder = acquire_lock(1, kEx);
  acquire_lock(2, kEx);
  take_messages();
  holder.reset();
  EXPECT_THAT(take_messages(), IsEmpty());
  EXPECT_THAT(get_hooks(1).downconversions, IsEmpty());
}

TEST_F(LockManagerTest, ConflictHookFindsTheGuardOfAPiggybackedGrant) {
  set_link_blocked(0, 1, true);
  Acquisition& first = acquire_lock(1, kEx);
  const Acquisition& second = acquire_lock(2, kEx);
  get_hooks(1).conflict_action = [&] { first.get_guard() = {}; };
  // The worker task is ready before the grant wakes the waiter.
  get_manager(1).prefetch({kLock.type, 1}, kPr);
  Bytes grant;
  encode_lock_message({{1, 0}, 1, LockGrant{kLock, kNl, kEx, {.fair_mode = kEx}}}, grant);
  ASSERT_OK(get_node(1).inject_message(get_node(0).get_id(), grant));
  run_until_idle();
  EXPECT_TRUE(second.is_granted());
}

TEST_F(LockManagerTest, TryFailsWithoutACallback) {
  Acquisition& reader = acquire_lock(1, kPr);
  EXPECT_EQ(start_acquisition(1, kEx, kTry).get_error_code(), EAGAIN);
  release_lock(reader);
  EXPECT_EQ(acquire_lock(2, kEx, kTry).get_error_code(), EAGAIN);
  EXPECT_TRUE(acquire_lock(2, kPr, kTry).is_granted());
  EXPECT_EQ(count_messages<LockCallback>(), 0);
  EXPECT_TRUE(acquire_lock(3, kEx).is_pending());
  EXPECT_EQ(acquire_lock(0, kPr, kTry).get_error_code(), EAGAIN);
  EXPECT_EQ(acquire_lock(2, kPr, kTry).get_error_code(), EAGAIN);
}

TEST_F(LockManagerTest, YieldingRequestWaitsForEveryHolderAndDelaysNone) {
  cache_lock(0, kPr);
  Acquisition& open = acquire_lock(1, kPr);
  const Acquisition& reclaimer = acquire_lock(3, kEx, kYielding);
  EXPECT_THAT(get_hooks(0).downconversions, ElementsAre(Pair(kPr, kNl)));
  EXPECT_TRUE(get_manager(1).acquire_if_cached(kLock, kPr));
  Acquisition& late_open = acquire_lock(2, kPr);
  Acquisition& own_open = acquire_lock(3, kPr);
  EXPECT_TRUE(late_open.is_granted());
  EXPECT_TRUE(own_open.is_granted());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_THAT(get_hooks(index).conflicts, ElementsAre(kEx));
  }
  open.reset();
  EXPECT_FALSE(get_manager(1).acquire_if_cached(kLock, kPr));
  release_lock(late_open);
  EXPECT_TRUE(reclaimer.is_pending());
  // Node 3 has EX now, but its own guard blocks the reclaimer, which must not delay node 2.
  Acquisition& last_open = acquire_lock(2, kPr);
  EXPECT_TRUE(last_open.is_granted());
  release_lock(own_open);
  EXPECT_TRUE(reclaimer.is_pending());
  release_lock(last_open);
  EXPECT_TRUE(reclaimer.is_granted());
}

TEST_F(LockManagerTest, YieldingRequestIsSentAfterTheLastLocalGuard) {
  Acquisition& open = acquire_lock(1, kPr);
  take_messages();
  const Acquisition& reclaimer = acquire_lock(1, kEx, kYielding);
  EXPECT_THAT(take_messages(), IsEmpty());
  release_lock(open);
  EXPECT_TRUE(reclaimer.is_granted());
}

TEST_F(LockManagerTest, CancellationWithdrawsTheRequestAndItsCallback) {
  acquire_lock(1, kPr);
  Acquisition& writer = acquire_lock(2, kEx);
  const Acquisition& local = acquire_lock(1, kPr);
  const Acquisition& remote = acquire_lock(3, kPr);
  EXPECT_TRUE(local.is_pending());
  release_lock(writer);
  EXPECT_TRUE(local.is_granted());
  EXPECT_TRUE(remote.is_granted());
}

TEST_F(LockManagerTest, CachesAGrantThatCrossesItsCancellation) {
  write_value(2, 9);
  set_link_blocked(0, 1, true);
  release_lock(acquire_lock(1, kEx));
  set_link_blocked(0, 1, false);
  EXPECT_TRUE(get_manager(1).acquire_if_cached(kLock, kEx));
  EXPECT_EQ(read_value(2), 9);
}

TEST_F(LockManagerTest, CancellationAfterTheWakeupReleasesTheGuard) {
  Acquisition& holder = acquire_lock(1, kEx);
  Acquisition& cancelled = acquire_lock(1, kEx);
  holder.reset();
  cancelled.reset();
  EXPECT_TRUE(acquire_lock(2, kEx).is_granted());
}

TEST_F(LockManagerTest, IgnoresAReleaseThatCrossesAGrant) {
  Acquisition& writer = acquire_lock(1, kPw);
  writer.get_guard().set_value(make_lock_value(3));
  release_lock(writer);
  set_link_blocked(0, 1, true);
  Acquisition& conversion = acquire_lock(1, kEx, kYielding);
  get_node(1).get_scope().spawn([](LockManager& manager) -> Task<> {
    EXPECT_OK(co_await manager.release_all());
  }(get_manager(1)));
  run_until_idle();
  ASSERT_EQ(count_messages<LockRelease>(), 1);
  const Acquisition& reader = acquire_lock(2, kPr);
  set_link_blocked(0, 1, false);
  ASSERT_TRUE(conversion.is_granted());
  EXPECT_TRUE(reader.is_pending());
  EXPECT_EQ(conversion.get_guard().get_value(), make_lock_value(3));
}

TEST_F(LockManagerTest, AppliesAGrantAfterTheRunningHook) {
  cache_lock(1, kPr);
  Acquisition& blocker = acquire_lock(3, kPr);
  const Acquisition& conversion = acquire_lock(1, kEx);
  get_hooks(1).is_suspended = true;
  const Acquisition& reclaimer = acquire_lock(2, kEx, kYielding);
  release_lock(blocker);
  EXPECT_TRUE(conversion.is_pending());
  take_messages();
  get_hooks(1).resume_hooks();
  run_until_idle();
  EXPECT_TRUE(conversion.is_granted());
  EXPECT_TRUE(reclaimer.is_pending());
  EXPECT_THAT(take_messages(), IsEmpty());
}

TEST_F(LockManagerTest, KeepsALockWhoseHookFailed) {
  cache_lock(1, kEx);
  cache_lock(1, kEx, {.type = 2});
  get_hooks(1).result = make_error(kErrorFenced, "write rejected");
  const Acquisition& remote = acquire_lock(2, kPr);
  EXPECT_EQ(acquire_lock(1, kPr).get_error_code(), kErrorFenced);
  EXPECT_EQ(get_error_code(get_cluster().get_simulator().run_task(get_node(1).get_process(),
                                                                  get_manager(1).release_all())),
            kErrorFenced);
  EXPECT_EQ(get_manager(1).get_statistics().cached_lock_count, 1);
  EXPECT_TRUE(remote.is_pending());
}

TEST_F(LockManagerTest, StopCancelsHooksAndReleasesNothing) {
  const LockName other{kLock.type, 1};
  cache_lock(1, kEx);
  Acquisition& holder = acquire_lock(1, kEx, kFair, other);
  const Acquisition& local = acquire_lock(1, kEx, kFair, other);
  get_hooks(1).is_suspended = true;
  acquire_lock(2, kEx);
  acquire_lock(2, kEx, kFair, other);
  get_manager(1).stop();
  EXPECT_FALSE(get_hooks(1).resumed.has_waiters());
  release_lock(holder);
  EXPECT_EQ(local.get_error_code(), ESHUTDOWN);
  EXPECT_EQ(acquire_lock(1, kPr, kFair, other).get_error_code(), ESHUTDOWN);
  EXPECT_EQ(get_hooks(1).downconversions.size(), 1);
  EXPECT_EQ(count_messages<LockRelease>(), 0);
}

TEST_F(LockManagerTest, PrefetchCachesTheLockWithOneRequest) {
  get_manager(1).prefetch(kLock, kPr);
  run_until_idle();
  get_manager(1).prefetch(kLock, kPr);
  run_until_idle();
  EXPECT_TRUE(get_manager(1).acquire_if_cached(kLock, kPr));
  EXPECT_EQ(take_messages().size(), 2);
}

TEST_F(LockManagerTest, ReleaseAllWaitsForGuardsButNotForYieldingRequests) {
  const LockName other{kLock.type, 1};
  acquire_lock(2, kPr, kFair, other);
  cache_lock(1, kPr, other);
  acquire_lock(1, kEx, kYielding, other);
  Acquisition& holder = acquire_lock(1, kEx);
  Simulator& simulator = get_cluster().get_simulator();
  EXPECT_EQ(
      get_error_code(simulator.run_task(get_node(1).get_process(), get_manager(1).release_all())),
      ETIMEDOUT);
  holder.reset();
  EXPECT_OK(simulator.run_task(get_node(1).get_process(), get_manager(1).release_all()));
  run_until_idle();
  EXPECT_EQ(get_manager(1).get_statistics().cached_lock_count, 0);
  EXPECT_EQ(get_manager(0).get_statistics().mastered_resource_count, 1);
}

class LockFailureTest : public LockFixture {
 protected:
  LockFailureTest()
      : LockFixture({.handle_failure = [this](const Error& cause) {
          error_codes_.push_back(cause.code);
        }}) {}

  std::vector<int> error_codes_;
};

TEST_F(LockFailureTest, ReportsAFailedHookToItsOwner) {
  cache_lock(1, kEx);
  get_hooks(1).result = make_error(EIO, "read failed");
  EXPECT_TRUE(acquire_lock(2, kPr).is_pending());
  EXPECT_THAT(error_codes_, ElementsAre(EIO));
}

class LockLimitTest : public LockFixture {
 protected:
  LockLimitTest() : LockFixture({.max_cached_lock_count = 3, .max_retained_value_count = 2}) {}
};

TEST_F(LockLimitTest, ReleasesIdleLocksInLruOrder) {
  acquire_lock(1, kEx);
  for (const uint64_t number : {1, 2, 1, 3, 4}) {
    cache_lock(1, kEx, {kLock.type, number});
  }
  EXPECT_THAT(get_hooks(1).names, ElementsAre(LockName{kLock.type, 2}, LockName{kLock.type, 1}));
  EXPECT_EQ(get_manager(1).get_statistics().cached_lock_count, 3);
}

class GuardedLockLimitTest : public LockFixture {
 protected:
  GuardedLockLimitTest() : LockFixture({.max_cached_lock_count = 8}) {}
};

TEST_F(GuardedLockLimitTest, KeepsSomeIdleLocksWhileGuardsExceedTheLimit) {
  for (uint64_t number = 100; number < 110; ++number) {
    acquire_lock(1, kEx, LockQueueing::kFair, {kLock.type, number});
  }
  for (const uint64_t number : {1, 2, 3}) {
    cache_lock(1, kEx, {kLock.type, number});
  }
  EXPECT_THAT(get_hooks(1).names, ElementsAre(LockName{kLock.type, 1}));
}

TEST_F(LockLimitTest, DropsRetainedValuesInLruOrder) {
  for (const uint64_t number : {1, 2, 1, 3}) {
    write_value(1, number, {kLock.type, number});
    get_manager(1).release_when_idle({kLock.type, number});
    run_until_idle();
  }
  EXPECT_EQ(get_manager(0).get_statistics().mastered_resource_count, 2);
  EXPECT_EQ(read_value(2, {kLock.type, 1}), 1);
  EXPECT_EQ(read_value(2, {kLock.type, 2}), 0);
  EXPECT_EQ(read_value(2, {kLock.type, 3}), 3);
}

}  // namespace
}  // namespace rollfs
