// The old daemon's part of a live upgrade (docs/handover.md).
#pragma once

#include "daemon/daemon.h"

namespace rollfs {

// Starts `binary` and passes the mount to it, together with `client`, the control connection that
// awaits the outcome. On success the process exits. So this returns only an error, after which the
// new process is gone and `daemon` serves as before. The same holds after a cancellation.
Task<Error> hand_over_mount(Daemon& daemon, std::string binary, int client);

}  // namespace rollfs
