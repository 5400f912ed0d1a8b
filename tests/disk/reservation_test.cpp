// Persistent reservations, also across reconnections.
#include "disk/disk_fixture.h"
#include "tools/disk_server/reservation_table.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class ReservationTest : public testing::Test, public DiskFixture {
 public:
  // Lets the next command of the first initiator wait for 1 s at the disk, and no later one.
  void delay_pending_command() {
    disk.set_latency(1s, 0s);
    simulator->run_for(100ms);
    disk.set_latency(0s, 0s);
  }

  void execute_without_response() {
    set_responses_to_first_blocked(true);
    simulator->run_for(100ms);
    reset_first_connections();
  }
};

TEST_F(ReservationTest, UnregisteredInitiatorCanOnlyRead) {
  EXPECT_EQ(run_on_first(first->read_reservation()).value(), std::nullopt);
  EXPECT_EQ(get_error_code(run_on_first(first->reserve())), kErrorFenced);
  ASSERT_OK(run_on_second(second->register_key(2)));
  EXPECT_OK(run_on_first(write_filled(*first, 0, 512, 1)));
  ASSERT_OK(run_on_second(second->reserve()));

  const uint64_t digest = disk.compute_digest();
  EXPECT_EQ(get_error_code(run_on_first(write_filled(*first, 0, 512, 2))), kErrorFenced);
  EXPECT_EQ(get_error_code(run_on_first(first->discard(0, 512))), kErrorFenced);
  EXPECT_EQ(get_error_code(run_on_first(first->flush())), kErrorFenced);
  EXPECT_EQ(get_error_code(run_on_first(first->unregister_key())), kErrorFenced);
  EXPECT_EQ(get_error_code(run_on_first(first->preempt_and_abort(2))), kErrorFenced);
  EXPECT_EQ(disk.compute_digest(), digest);
  EXPECT_OK(run_on_first(first->read(0, 512)));
  EXPECT_EQ(run_on_first(first->read_reservation()).value(), 2);
  EXPECT_THAT(run_on_first(first->read_keys()).value(), ElementsAre(2));
}

TEST_F(ReservationTest, RegistrantWritesButCannotReserve) {
  ASSERT_OK(register_both_keys());
  EXPECT_OK(run_on_first(write_filled(*first, 0, 512, 1)));
  EXPECT_EQ(get_error_code(run_on_first(first->reserve())), kErrorFenced);
  EXPECT_OK(run_on_second(second->reserve()));
  EXPECT_EQ(get_error_code(run_on_first(first->preempt_and_abort(99))), kErrorFenced);
  EXPECT_EQ(get_error_code(run_on_first(first->preempt_and_abort(0))), EINVAL);
  EXPECT_EQ(get_error_code(run_on_first(first->register_key(0))), EINVAL);
  EXPECT_THAT(disk.get_registered_keys(), UnorderedElementsAre(1, 2));
}

TEST_F(ReservationTest, HolderChangesItsKeyAndReleases) {
  ASSERT_OK(register_both_keys());
  ASSERT_OK(run_on_second(second->register_key(3)));
  ASSERT_OK(run_on_second(second->preempt_and_abort(3)));
  EXPECT_EQ(disk.get_reservation_key(), 3);
  ASSERT_OK(run_on_second(second->unregister_key()));
  EXPECT_EQ(disk.get_reservation_key(), std::nullopt);
  EXPECT_THAT(disk.get_registered_keys(), ElementsAre(1));
}

TEST_F(ReservationTest, ExactlyOneOfTwoMutualPreemptionsSucceeds) {
  ASSERT_OK(register_both_keys());
  const PendingCommand by_first(first_process, first->preempt_and_abort(2));
  const PendingCommand by_second(second_process, second->preempt_and_abort(1));
  const bool has_first_won = wait_for_result(by_first).has_value();
  EXPECT_EQ(get_error_code(wait_for_result(by_second)), has_first_won ? kErrorFenced : 0);
  EXPECT_EQ(disk.get_reservation_key(), has_first_won ? 1 : 2);
  EXPECT_THAT(disk.get_registered_keys(), ElementsAre(has_first_won ? 1 : 2));
}

TEST_F(ReservationTest, AbortedWriteNeverExecutesAfterANewRegistration) {
  ASSERT_OK(register_both_keys());
  const uint64_t digest = disk.compute_digest();
  const PendingCommand write(first_process, write_filled(*first, 0, kMiB, 1));
  delay_pending_command();
  ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
  ASSERT_OK(run_on_first(first->register_key(3)));
  ASSERT_FALSE(write.is_complete());
  EXPECT_EQ(get_error_code(wait_for_result(write)), kErrorFenced);
  EXPECT_EQ(disk.compute_digest(), digest);
}

TEST_F(ReservationTest, RegistrationWaitsForCancelledWrites) {
  for (const size_t size : {kTestSectorSize, kMiB}) {
    ASSERT_OK(register_both_keys());
    ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
    const uint64_t digest = disk.compute_digest();
    PendingCommand write(first_process, write_filled(*first, 0, size, 1));
    delay_pending_command();
    write.cancel();
    ASSERT_OK(run_on_first(first->register_key(3)));
    simulator->run_for(2s);
    EXPECT_EQ(disk.compute_digest(), digest);
  }
}

TEST_F(ReservationTest, QueuedWriteOfADeadInitiatorExecutesUnlessPreempted) {
  for (const bool is_preempted : {true, false}) {
    ASSERT_OK(register_both_keys());
    PendingCommand write(first_process, write_filled(*first, 0, 512, 1));
    delay_pending_command();
    write.cancel();
    first = disk.open_device(first_process);
    if (is_preempted) {
      ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
    }
    simulator->run_for(2s);
    EXPECT_EQ(disk.read_image(0, 512) == make_filled_bytes(512, 1), !is_preempted);
  }
}

TEST_F(ReservationTest, ReissuedPreemptionSucceeds) {
  ASSERT_OK(register_both_keys());
  const PendingCommand preempt(first_process, first->preempt_and_abort(2));
  execute_without_response();
  ASSERT_THAT(disk.get_registered_keys(), ElementsAre(1));
  disk.inject_power_loss();
  set_responses_to_first_blocked(false);
  EXPECT_OK(wait_for_result(preempt));
  EXPECT_EQ(disk.get_reservation_key(), 1);
}

TEST_F(ReservationTest, ReissuedUnregistrationSucceeds) {
  ASSERT_OK(register_both_keys());
  const PendingCommand unregister(first_process, first->unregister_key());
  execute_without_response();
  ASSERT_THAT(disk.get_registered_keys(), ElementsAre(2));
  set_responses_to_first_blocked(false);
  EXPECT_OK(wait_for_result(unregister));
}

TEST_F(ReservationTest, ReissuedRegistrationDoesNotUndoAPreemption) {
  ASSERT_OK(register_both_keys());
  const PendingCommand registration(first_process, first->register_key(3));
  execute_without_response();
  ASSERT_OK(run_on_second(second->preempt_and_abort(3)));
  set_responses_to_first_blocked(false);
  EXPECT_OK(wait_for_result(registration));
  EXPECT_THAT(disk.get_registered_keys(), ElementsAre(2));
}

InitiatorId make_initiator_id(uint64_t number) {
  return std::bit_cast<InitiatorId>(std::array<Le64, 2>{number, 0});
}

Result<> apply_change(ReservationTable& table, uint64_t initiator_number, uint64_t request_id,
                      DiskOpcode opcode, ReservationKey key = 0) {
  TRY(table.apply_change(make_initiator_id(initiator_number), {request_id, opcode, key}));
  return {};
}

TEST(ReservationTableTest, BoundsRegistrationsAndHistory) {
  ReservationTable table;
  for (uint64_t number = 1; number <= kMaxInitiatorCount; ++number) {
    ASSERT_OK(apply_change(table, number, 1, DiskOpcode::kRegister, number));
  }
  EXPECT_EQ(get_error_code(apply_change(table, 0, 1, DiskOpcode::kRegister, 1)), ENOSPC);
  for (uint64_t number = 1; number <= (3 * kMaxInitiatorCount) + 10; ++number) {
    ASSERT_OK(apply_change(table, kMaxInitiatorCount + number, 1, DiskOpcode::kUnregister));
  }
  EXPECT_EQ(table.encode().size(), 4 * kMaxInitiatorCount * 41);
  EXPECT_EQ(table.get_keys().size(), kMaxInitiatorCount);
}

TEST(ReservationTableTest, EncodingIsStableAndRemembersTheLastRequest) {
  ReservationTable table;
  ASSERT_OK(apply_change(table, 0xaa, 5, DiskOpcode::kRegister, 0x0102));
  ASSERT_OK(apply_change(table, 0xaa, 6, DiskOpcode::kReserve));
  Bytes expected(41);
  for (const auto& [index, value] :
       {std::pair(0, 0xaa), {16, 2}, {17, 1}, {24, 6}, {32, 2}, {40, 1}}) {
    expected[index] = static_cast<std::byte>(value);
  }
  ASSERT_EQ(table.encode(), expected);

  ReservationTable decoded = ReservationTable::decode(expected).value();
  ASSERT_OK(apply_change(decoded, 0xaa, 6, DiskOpcode::kReserve));
  EXPECT_EQ(decoded.encode(), expected);
  expected.pop_back();
  EXPECT_EQ(get_error_code(ReservationTable::decode(expected)), kErrorCorrupt);
}

}  // namespace
}  // namespace rollfs
