// The preemption sequence, against a model of which running writes the LIO target waits for.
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
          // core_tmr_drain_state_list().
          has_write_ended_ |= write_key_ == victim;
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
  bool has_write_ended_ = false;
};

TEST_F(LioPreemptionTest, WaitsForTheWriteOfAMember) { expect_write_ends_before_replay(); }

TEST_F(LioPreemptionTest, WaitsForTheWriteOfADeposedHolder) {
  holder_ = write_key_ = kVictimKey;
  expect_write_ends_before_replay();
}

}  // namespace
}  // namespace rollfs
