// Reports the extensions and the expiries of the lease of an incarnation.
#pragma once

#include "node/incarnation.h"

namespace rollfs {

// Notifies `lease_extended` at once when an expired lease is renewed, and of any other extension
// with a short delay. Logs each lease expiry. Returns only with an error.
Task<Result<>> monitor_lease(EventLoop& loop, Incarnation& incarnation, WaitQueue& lease_extended);

// A node without the disk cannot read the view, but the other members drop their links to it when
// they evict it. True unless that has happened to half of a sample of the members. Meaningful once
// monitor_lease() has seen a lease expiry for some seconds.
bool is_acknowledged_by_peers(Incarnation& incarnation);

// Records a failure of `incarnation` once it has neither a lease nor acknowledging peers.
Task<> fail_when_isolated(EventLoop& loop, Incarnation& incarnation);

}  // namespace rollfs
