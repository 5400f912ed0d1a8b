// Everything nondeterministic that node code may use, apart from the disk.
#pragma once

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/random.h"

namespace rollfs {

class Reactor;

struct Environment {
  EventLoop& loop;
  Network& network;
  Random& random;
  Reactor* reactor = nullptr;  // For block devices and worker threads. Null in the simulator.
};

}  // namespace rollfs
