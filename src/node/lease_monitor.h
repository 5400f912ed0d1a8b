// Reports the extensions and the lapses of the lease of an incarnation.
#pragma once

#include "node/incarnation.h"

namespace rollfs {

// Notifies `lease_extended` at once when a lapsed lease is renewed, and of any other extension with
// a short delay. Logs each lapse. Returns only with an error.
Task<Result<>> monitor_lease(EventLoop& loop, Incarnation& incarnation, WaitQueue& lease_extended);

}  // namespace rollfs
