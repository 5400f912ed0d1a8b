// What protects the references of a mount, in memory that outlives its daemon.
#pragma once

#include <atomic>

#include "base/units.h"

namespace rollfs {

// The node writes it, and the ReferenceClaimer reads it.
struct ReferenceProtection {
  // Of the incarnation that holds the open lock of each reference, or 0.
  std::atomic<uint64_t> reservation_key;
  // A running node that knows of its eviction stops being a holder at this time, unless it is
  // admitted again.
  std::atomic<TimePoint> claim_deadline;

  [[nodiscard]] bool may_need_claim(TimePoint lease_expiry, TimePoint now) const {
    return (reservation_key == 0 || now >= lease_expiry) && now < claim_deadline.load();
  }
};

}  // namespace rollfs
