// Keeps a slot usable while a sector of its header or table is damaged.
#pragma once

#include "format/slot.h"
#include "fs/volume.h"

namespace rollfs {

// Reads the headers of `count` slots from `first_slot` without their locks. A damaged one comes
// from its log, or is kErrorCorrupt if that has no copy.
Task<Result<std::vector<Result<SlotHeader>>>> read_slot_headers(const Volume& volume,
                                                                SlotIndex first_slot, size_t count);

// Restores a damaged header from its copy, and empties damaged sectors of the table, whose units
// leak. Requires the lock of `slot`. Fails with kErrorCorrupt if the header has no copy, or if such
// a sector may list pending names.
Task<Result<>> repair_slot(const Volume& volume, SlotIndex slot);

// For the conversion to format 2: gives each vacant slot the copies of its log and slot headers.
Task<Result<>> convert_unused_slots(const Volume& volume);

}  // namespace rollfs
