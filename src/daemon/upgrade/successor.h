// The new daemon's part of a live upgrade (docs/handover.md).
#pragma once

#include "base/file_descriptor.h"

namespace rollfs {

// Takes the mount over from the daemon at the other end of `socket`, serves it as run_daemon()
// does, and exits. Until that daemon commits, it changes nothing and reports an error only to it.
[[noreturn]] void run_successor(FileDescriptor socket);

}  // namespace rollfs
