// Copies of a disk that were taken at one instant, such as the snapshots of an array.
#pragma once

#include "node/node_options.h"

namespace rollfs {

// The result opens a copy as a volume that was shut down cleanly and has a secret of its own, so
// that its node knows no peer and accepts none. The replay of the logs and all later writes stay in
// memory. Fails with EBUSY if nodes use the disk. If one starts to, the device fails from its next
// read or heartbeat on. Opening it again fails with ESTALE if another copy has overwritten the
// disk. It updates `identity`, which must outlive it.
DiskOpener make_snapshot_opener(Environment environment, DiskOpener open_disk,
                                SnapshotIdentity& identity);

// Read-only. Fails with EXDEV if the view lists members, none of which is active, and the disk has
// another identity than theirs or no reservation. That survives a power loss, but not every copy.
Task<Result<>> refuse_copy(Environment environment, BlockDevice& disk,
                           const Superblock& superblock);

}  // namespace rollfs
