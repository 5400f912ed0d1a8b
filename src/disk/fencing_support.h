// The test that a device must pass before a host may write to it.
#pragma once

#include "disk/reservation_port.h"

namespace rollfs {

// Registers `key`. Fails with EOPNOTSUPP unless the device has the reservation type, keeps
// registrations through a power loss and accepts preempt-and-abort. Disturbs no other registrant.
// Blocks.
Result<> register_if_able_to_fence(ReservationPort& port, ReservationKey key);

}  // namespace rollfs
