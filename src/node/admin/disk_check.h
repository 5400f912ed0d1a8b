// Tests whether a disk fences, by changing its reservation.
#pragma once

#include <string>
#include <vector>

#include "disk/block_device.h"
#include "runtime/environment.h"

namespace rollfs {

struct DiskCheckReport {
  // The holder that the check found. It shows that a reservation has survived a restart of the
  // array.
  std::optional<ReservationKey> previous_holder;
  ReservationKey holder = 0;  // The key of this check, which stays on the disk.
  // A host has one registration, so these tests need the reservation of another host: the rejection
  // of an unregistered write, and the preemption of a holder.
  bool has_tested_other_host = false;
};

// Fails with EOPNOTSUPP if a test fails. Fails with EBUSY, and changes nothing, if the volume on
// the disk is in use or if a disk without a volume has keys of other software. Changes no data.
Task<Result<DiskCheckReport>> check_disk(Environment environment, BlockDevice& disk);

}  // namespace rollfs
