// Owners: nodes that admit readers before they have written their state home.
#include "dlm/lock_fixture.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr uint64_t kValue = 7;
constexpr size_t kOwner = 3;

// Stays the owner in each downconversion from EX. Any other one stands for the home write.
struct OwnerHooks : RecordingHooks {
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override {
    if (granted_mode == kEx) {
      manager->retain_ownership(name);
    }
    return RecordingHooks::prepare_downconversion(name, granted_mode, target_mode, value);
  }

  LockManager* manager = nullptr;
};

class LockOwnerTest : private OwnerHooks, public LockFixture {
 protected:
  LockOwnerTest() {
    get_cluster().set_active_version(kProtocol13);
    get_cluster().set_backup(get_node(kOwner).get_id(), get_node(2).get_id(), true);
    publish_view();
    manager = &get_manager(kOwner);
    manager->set_hooks(kLock.type, *this);
    write_value(kOwner, kValue);
  }

  RecordingHooks& get_owner_hooks() { return *this; }

  void become_owner() {
    get_manager(kOwner).try_downconvert(kLock, kPr);
    run_until_idle();
    downconversions.clear();
  }

  // Returns the mode of the guard that node `index` gets from acquire_for_update().
  LockMode acquire_for_update(size_t index) {
    const Result<LockGuard> guard = get_cluster().get_simulator().run_task(
        get_node(index).get_process(), get_manager(index).acquire_for_update(kLock));
    return guard ? guard->get_mode() : kNl;
  }
};

TEST_F(LockOwnerTest, ReadersGetTheValueWithoutAHomeWrite) {
  EXPECT_EQ(read_value(1), kValue);
  EXPECT_EQ(read_value(2), kValue);
  EXPECT_THAT(get_owner_hooks().downconversions, ElementsAre(Pair(kEx, kPr)));
}

TEST_F(LockOwnerTest, AnotherWriterWaitsForTheHomeWrite) {
  become_owner();
  get_owner_hooks().is_suspended = true;
  const Acquisition& writer = acquire_lock(1, kEx);
  EXPECT_TRUE(writer.is_pending());
  EXPECT_THAT(get_owner_hooks().downconversions, ElementsAre(Pair(kPw, kNl)));
  get_owner_hooks().resume_hooks();
  run_until_idle();
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(LockOwnerTest, MasterRepeatsTheConflictThatOwnershipDoesNotResolve) {
  EXPECT_TRUE(acquire_lock(1, kEx).is_granted());
  EXPECT_THAT(get_owner_hooks().downconversions, ElementsAre(Pair(kEx, kNl), Pair(kPw, kNl)));
}

TEST_F(LockOwnerTest, OwnerReturnsToExclusiveWithoutAHomeWrite) {
  become_owner();
  Acquisition& reader = acquire_lock(1, kPr);
  const Acquisition& writer = acquire_lock(kOwner, kEx);
  EXPECT_TRUE(writer.is_pending());
  release_lock(reader);
  EXPECT_TRUE(writer.is_granted());
  EXPECT_TRUE(get_owner_hooks().downconversions.empty());
  EXPECT_TRUE(acquire_lock(1, kPr).is_pending());
}

TEST_F(LockOwnerTest, UpdateRequestIsLoweredOnlyForAnOwner) {
  EXPECT_EQ(acquire_for_update(1), kPr);
  run_until_idle();
  EXPECT_THAT(get_owner_hooks().downconversions, ElementsAre(Pair(kEx, kNl)));
  EXPECT_EQ(acquire_for_update(1), kEx);  // A conversion.
  EXPECT_EQ(acquire_for_update(2), kEx);
}

TEST_F(LockOwnerTest, LostValueMakesAReaderWaitForTheHomeWrite) {
  become_owner();
  assign_all_shards(2);
  publish_view();
  get_owner_hooks().is_suspended = true;
  const Acquisition& reader = acquire_lock(1, kPr);
  EXPECT_TRUE(reader.is_pending());
  get_owner_hooks().resume_hooks();
  run_until_idle();
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(LockOwnerTest, ReadersContinueAfterTheDeathOfTheOwnerButWritersWait) {
  become_owner();
  kill_node(kOwner);
  publish_view();
  EXPECT_EQ(read_value(1), kValue);
  const Acquisition& writer = acquire_lock(1, kEx);
  EXPECT_TRUE(writer.is_pending());
  finish_recovery(kOwner);
  EXPECT_TRUE(writer.is_granted());
}

TEST_F(LockOwnerTest, LostValueMakesAReaderWaitForTheReplayOfADeadOwner) {
  become_owner();
  kill_node(0);
  kill_node(kOwner);
  assign_all_shards(2);
  publish_view();
  const Acquisition& reader = acquire_lock(1, kPr);
  EXPECT_TRUE(reader.is_pending());
  finish_recovery(kOwner);
  finish_recovery(0);
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(LockOwnerTest, ProxyReportsPreserveAnOwnerBesideAReader) {
  ASSERT_EQ(read_value(1), kValue);
  get_cluster().set_backup(get_node(kOwner).get_id(), get_node(2).get_id(), false);
  kill_node(kOwner);
  assign_all_shards(2);
  publish_view();
  ASSERT_EQ(read_value(0), kValue);
  for (const size_t index : {0, 1}) {
    get_manager(index).release_when_idle(kLock);
  }
  run_until_idle();
  assign_all_shards(0);
  publish_view();
  const Acquisition& reader = acquire_lock(1, kPr);
  EXPECT_TRUE(reader.is_pending());
  finish_recovery(kOwner);
  EXPECT_TRUE(reader.is_granted());
}

TEST_F(LockOwnerTest, ProxyReportsPreserveAReaderBesideAnOwner) {
  cache_lock(1, kPr);
  kill_node(1);
  assign_all_shards(2);
  publish_view();
  EXPECT_EQ(get_manager(2).inspect_lock(kLock).holders.at(get_node(1).get_id()), kPr);
}

TEST_F(LockOwnerTest, MasterKeepsTheValueOfAnOwnerAcrossAHandover) {
  become_owner();
  get_node(0).restore_manager();
  get_manager(0).resume_client();
  EXPECT_EQ(read_value(1), kValue);
  EXPECT_TRUE(get_owner_hooks().downconversions.empty());
}

}  // namespace
}  // namespace rollfs
