// The view and the reservation, for tools that are not members: mkfs and fsck.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"
#include "format/view.h"
#include "runtime/environment.h"

namespace rollfs {

// Returns the newest intact view. Read-only.
Task<Result<View>> read_current_view(BlockDevice& disk, const Superblock& superblock);

// Read-only. Answers at once after a clean shutdown, within a heartbeat interval or two if a
// member is alive, and otherwise after the silence timeout.
Task<Result<bool>> is_volume_in_use(Environment environment, BlockDevice& disk,
                                    const Superblock& superblock);

// Registers a new key, takes the reservation and removes every other key, so that only `disk` can
// write. `existing_volume` is the volume on the disk, if it is known. If the disk is in use, fails
// with EBUSY and changes nothing. The caller never unregisters: the next mount preempts it.
Task<Result<>> acquire_unused_disk(Environment environment, BlockDevice& disk,
                                   std::optional<Superblock> existing_volume);

// Writes the view of a new volume, which records a clean shutdown. Call it after
// acquire_unused_disk(). Fails with EINVAL if `timeouts` are inconsistent.
Task<Result<>> write_initial_view(BlockDevice& disk, const Superblock& superblock,
                                  ProtocolVersion active_version, Timeouts timeouts = {});

}  // namespace rollfs
