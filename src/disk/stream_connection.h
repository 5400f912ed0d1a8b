// A TCP connection whose large frames are copied to and from the socket by worker threads.
#pragma once

#include "runtime/worker_threads.h"

namespace rollfs {

// Takes over the socket of `connection`, a TCP connection of `reactor` without queued frames or
// unread input. The event loop still allocates every buffer, so that they all share one heap.
Result<std::unique_ptr<Connection>> make_stream_connection(Reactor& reactor,
                                                           std::unique_ptr<Connection> connection);

}  // namespace rollfs
