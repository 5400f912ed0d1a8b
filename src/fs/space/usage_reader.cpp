#include "fs/space/usage_reader.h"

#include "fs/space/slot_repair.h"

namespace rollfs {
namespace {

void add_counters(UsedUnits& units, const SlotHeader& header) {
  units.block_count += header.used_block_count + static_cast<int64_t>(header.cached_block_count);
  units.record_count += header.used_record_count;
}

}  // namespace

Task<Result<UsedUnits>> UsageReader::read_units() {
  co_return add_own_slot(CO_TRY(co_await read_other_slots()));
}

Task<Result<UsedUnits>> UsageReader::read_recent_units() {
  const Mutex::Guard guard = co_await mutex_.lock();
  if (volume_.get_loop().get_time() >= recent_expiry_) {
    recent_units_ = CO_TRY(co_await read_other_slots());
    recent_expiry_ = volume_.get_loop().get_time() + kMaxAge;
  }
  co_return add_own_slot(recent_units_);
}

Task<Result<UsedUnits>> UsageReader::read_other_slots() {
  const std::vector<Result<SlotHeader>> headers =
      CO_TRY(co_await read_slot_headers(volume_, 0, volume_.view->used_slot_count));
  UsedUnits units;
  for (size_t slot = 0; slot < headers.size(); ++slot) {
    if (slot != volume_.slot) {
      const SlotHeader header = CO_TRY(headers[slot]);
      add_counters(units, header);
      units.has_unadopted_slot |=
          header.entry_count > 0 && volume_.view->find_member_in_slot(slot) == nullptr;
    }
  }
  co_return units;
}

UsedUnits UsageReader::add_own_slot(UsedUnits units) const {
  add_counters(units, table_.get_header());
  return units;
}

}  // namespace rollfs
