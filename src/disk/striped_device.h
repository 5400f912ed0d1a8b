// The client of a disk stand-in with several ports. See docs/development/disk-stand-in.md.
#pragma once

#include "disk/port_device.h"

namespace rollfs {

// `ports` are in the order of their indexes, and have one initiator identity. Fails unless they
// have one sector size.
//
// Invariant: when a reservation command returns, with any result, every port enforces a table at
// least as new as the one that gave that result. So whoever sees that a key is gone, also after the
// failure of the initiator that preempted it, knows that no port executes a command of its owner.
Result<std::unique_ptr<BlockDevice>> create_striped_device(
    EventLoop& loop, std::vector<std::unique_ptr<PortDevice>> ports);

}  // namespace rollfs
