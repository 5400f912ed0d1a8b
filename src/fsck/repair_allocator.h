// Hands out the units that nothing claims and no quarantine withholds, lowest first.
#pragma once

#include "fsck/repair_context.h"

namespace rollfs {

// The claims must be sorted, and must not change while this is used. Assigning an earlier copy
// undoes the allocations since then.
class RepairAllocator {
 public:
  explicit RepairAllocator(RepairContext& context) : context_(&context) {}

  // Returns between 1 and `max_count` units, or fails with ENOSPC.
  Result<UnitRange> allocate_units(UnitKind kind, uint64_t max_count);

 private:
  struct Cursor {
    GroupIndex group = 0;
    uint64_t unit_index = 0;
    size_t claim_index = 0;
  };

  RepairContext* context_;
  std::array<Cursor, 2> cursors_{{{.unit_index = 1}, {}}};  // By UnitKind. Record 0 is reserved.
};

}  // namespace rollfs
