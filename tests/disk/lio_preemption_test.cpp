// The preemption sequence, against a model of which running writes the LIO target waits for.
#include <gtest/gtest-spi.h>

#include "disk/fencing_support.h"
#include "mock_reservation_port.h"

namespace rollfs {
namespace {

constexpr ReservationKey kCoordinatorKey = 1;
constexpr ReservationKey kVictimKey = 2;

// One write of the victim is in the backing store. The functions are those of drivers/target.
class LioPreemptionTest : public testing::Test {
 protected:
  LioPreemptionTest() {
    ON_CALL(port_, read_reservation).WillByDefault([this] { return holder_; });
    ON_CALL(port_, preempt_and_abort)
        .WillByDefault([this](ReservationKey key, ReservationKey victim) -> Result<> {
          // core_tmr_drain_state_list() and __target_check_io_state().
          has_write_ended_ |= write_key_ == victim && is_in_state_list_ && !has_fabric_stop_;
          holder_ = holder_ == victim ? key : holder_;
          return {};
        });
  }

  void expect_write_ends_before_replay() {
    ASSERT_OK(preempt_and_abort_all(port_, kCoordinatorKey, kVictimKey));
    EXPECT_TRUE(has_write_ended_);
  }

  NiceReservationPort port_;
  ReservationKey holder_ = kCoordinatorKey;
  ReservationKey write_key_ = holder_;  // LIO labels a command with the key of the holder.
  bool is_in_state_list_ = true;
  bool has_fabric_stop_ = false;
  bool has_write_ended_ = false;
};

TEST_F(LioPreemptionTest, WaitsForTheWriteOfAMember) { expect_write_ends_before_replay(); }

TEST_F(LioPreemptionTest, WaitsForTheWriteOfADeposedHolder) {
  holder_ = write_key_ = kVictimKey;
  expect_write_ends_before_replay();
}

// The remaining tests are expected failures: see journal/bugs/lio_write_lands_after_replay.md.
TEST_F(LioPreemptionTest, KnownIssueMissesTheWriteOfAClosingSession) {
  has_fabric_stop_ = true;  // iscsit_release_commands_from_conn()
  EXPECT_NONFATAL_FAILURE(expect_write_ends_before_replay(), "has_write_ended_");
}

TEST_F(LioPreemptionTest, KnownIssueMissesAWriteThatItsHostIsAborting) {
  is_in_state_list_ = false;  // core_tmr_abort_task()
  EXPECT_NONFATAL_FAILURE(expect_write_ends_before_replay(), "has_write_ended_");
}

TEST_F(LioPreemptionTest, KnownIssueMissesAWriteFromBeforeTheHolderReplacedItsKey) {
  write_key_ = 3;
  EXPECT_NONFATAL_FAILURE(expect_write_ends_before_replay(), "has_write_ended_");
}

}  // namespace
}  // namespace rollfs
