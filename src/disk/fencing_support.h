// What fencing requires of a device, beyond the single commands.
#pragma once

#include "disk/reservation_port.h"

namespace rollfs {

// Registers `key`. Fails with EOPNOTSUPP unless the device has the reservation type, keeps
// registrations through a power loss and accepts preempt-and-abort. Disturbs no other registrant.
// Blocks.
Result<> register_if_able_to_fence(ReservationPort& port, ReservationKey key);

// LIO labels every running command with the key of the reservation holder, so preempting another
// key aborts nothing. A holder therefore also preempts itself, which waits for the commands of all
// hosts and unregisters its own other paths. No other command of this host may be running: LIO
// deadlocks the session if a preemption aborts one. Blocks.
Result<> preempt_and_abort_on_lio(ReservationPort& port, ReservationKey key, ReservationKey victim);

}  // namespace rollfs
