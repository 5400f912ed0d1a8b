// Reports the extensions and the expiries of the lease of an incarnation.
#pragma once

#include "node/incarnation.h"

namespace rollfs {

// Notifies `lease_extended` at once when an expired lease is renewed, and of any other extension
// with a short delay. Logs each lease expiry. Returns only with an error.
Task<Result<>> monitor_lease(EventLoop& loop, Incarnation& incarnation, WaitQueue& lease_extended);

// A node without the disk cannot read the view, but the other members drop their links to it when
// they evict it. True if every member answers, or, for the first 90 s without a lease, no member of
// a sample is silent, or, for the first 30 s, only a minority.
// Meaningful once monitor_lease() has seen a lease expiry for some seconds.
bool is_disk_outage_likely(Incarnation& incarnation, TimePoint now);

// Records a failure of `incarnation` once it has neither a lease nor an acknowledging majority.
Task<> fail_when_isolated(EventLoop& loop, Incarnation& incarnation);

}  // namespace rollfs
