// What fencing requires of a device, beyond the single commands.
#pragma once

#include "disk/reservation_port.h"

namespace rollfs {

// Registers `key`. Fails with EOPNOTSUPP unless the device has the reservation type, keeps
// registrations through a power loss and accepts preempt-and-abort. Disturbs no other registrant.
// Blocks.
Result<> register_if_able_to_fence(ReservationPort& port, ReservationKey key);

// For SCSI. The LIO target aborts commands only when the preempted key holds the reservation, and
// then those of all hosts. No inquiry data identifies it reliably, so on every target the holder
// also preempts itself, which SPC-4 allows. That removes the registrations of its other paths. This
// host must have no running command, since LIO deadlocks a session that aborts one of its own.
Result<> preempt_and_abort_all(ReservationPort& port, ReservationKey key, ReservationKey victim);

}  // namespace rollfs
