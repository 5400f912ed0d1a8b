// A ReservationPort that, by default, supports everything and accepts every command.
#pragma once

#include "disk/reservation_port.h"
#include "support/result_matchers.h"

namespace rollfs {

class MockReservationPort : public ReservationPort {
 public:
  MockReservationPort() {
    ON_CALL(*this, read_capabilities)
        .WillByDefault(testing::Return(ReservationCapabilities{true, true}));
    ON_CALL(*this, is_persistence_active).WillByDefault(testing::Return(true));
  }

  MOCK_METHOD(Result<ReservationCapabilities>, read_capabilities, (), (override));
  MOCK_METHOD(Result<bool>, is_scsi_device, (), (override));
  MOCK_METHOD(Result<bool>, has_volatile_cache, (), (override));
  MOCK_METHOD(Result<bool>, is_persistence_active, (), (override));
  MOCK_METHOD(Result<>, register_key, (ReservationKey), (override));
  MOCK_METHOD(Result<>, confirm_registration, (ReservationKey), (override));
  MOCK_METHOD(Result<>, unregister_key, (ReservationKey), (override));
  MOCK_METHOD(Result<>, reserve, (ReservationKey), (override));
  MOCK_METHOD(Result<>, preempt_and_abort, (ReservationKey, ReservationKey), (override));
  MOCK_METHOD(Result<std::vector<ReservationKey>>, read_keys, (), (override));
  MOCK_METHOD(Result<std::vector<ReservationKey>>, select_host_keys, (std::vector<ReservationKey>),
              (override));
  MOCK_METHOD(Result<std::optional<ReservationKey>>, read_reservation, (), (override));
};

using NiceReservationPort = testing::NiceMock<MockReservationPort>;

}  // namespace rollfs
