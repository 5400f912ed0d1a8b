// Adds up the usage counters of all slots, without any lock.
#pragma once

#include "fs/space/slot_table.h"

namespace rollfs {

struct UsedUnits {
  int64_t block_count = 0;
  int64_t record_count = 0;
  bool has_unadopted_slot = false;
};

// Each result has the current counters of this node's slot.
class UsageReader {
 public:
  // Small beside the interval at which the other nodes write their counters.
  static constexpr Duration kMaxAge = 10ms;

  UsageReader(const Volume& volume, const SlotTable& table) : volume_(volume), table_(table) {}

  Task<Result<UsedUnits>> read_units();
  // Shares one read among concurrent calls and those of the next kMaxAge.
  Task<Result<UsedUnits>> read_recent_units();

 private:
  Task<Result<UsedUnits>> read_other_slots();
  [[nodiscard]] UsedUnits add_own_slot(UsedUnits units) const;

  const Volume& volume_;
  const SlotTable& table_;
  Mutex mutex_;
  UsedUnits recent_units_;  // Of the other slots.
  TimePoint recent_expiry_ = TimePoint::min();
};

}  // namespace rollfs
