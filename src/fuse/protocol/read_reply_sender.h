// Sends the replies of a stream of large read() calls from worker threads, which do their copies.
#pragma once

#include <atomic>

#include "base/stream_detector.h"
#include "fuse/protocol/request.h"
#include "runtime/worker_threads.h"

namespace rollfs {

class ReadReplySender {
 public:
  ReadReplySender(Reactor& reactor, FuseChannel channel)
      : loop_(reactor.get_environment().loop), channel_(channel), workers_(reactor) {}

  // Returns false if the caller must send `reply`. Otherwise later messages can overtake it.
  bool try_send_reply(const Request& request, const Reply& reply);

  [[nodiscard]] bool is_idle() const { return unsent_count_ == 0; }
  Task<> wait_until_idle() { return workers_.join(); }

 private:
  EventLoop& loop_;
  FuseChannel channel_;
  ParallelStreamDetector detector_;
  std::atomic<size_t> unsent_count_ = 0;
  WorkerThreads workers_;
};

}  // namespace rollfs
