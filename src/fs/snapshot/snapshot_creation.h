// The result of SnapshotService::create_snapshot().
#pragma once

#include "base/units.h"
#include "format/snapshot_table.h"

namespace rollfs {

struct SnapshotCreation {
  SnapshotEntry entry;  // All members were holding their changes at its creation time.
  uint32_t attempt_count = 0;
  Duration drain_duration{};  // These two are of the last attempt.
  Duration hold_duration{};
};

}  // namespace rollfs
