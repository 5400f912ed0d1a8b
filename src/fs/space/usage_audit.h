// Detects group headers of disk format 1 that have reverted, which no checksum exposes.
#pragma once

#include "fs/space/slot_table.h"

namespace rollfs {

// Fails with kErrorCorrupt if the groups have fewer allocated units than the slots count as used.
// Takes no lock, so it waits if the cause may be a node that has yet to write its slot header.
Task<Result<>> audit_group_usage(const Volume& volume, const SlotTable& table);

}  // namespace rollfs
