// Reads the requests of the kernel: on the event loop, or on threads during a stream of writes.
#pragma once

#include "base/stream_detector.h"
#include "fuse/protocol/reader_threads.h"

namespace rollfs {

class RequestReader {
 public:
  // `watch` is that of the descriptor of `channel`.
  RequestReader(Reactor& reactor, FuseChannel channel, std::unique_ptr<DescriptorWatch> watch)
      : reactor_(reactor),
        loop_(reactor.get_environment().loop),
        channel_(channel),
        watch_(std::move(watch)) {}

  // As FuseChannel::read_request(). May replace `buffer` with another one of its size.
  Result<size_t> read_request(Buffer& buffer);
  // Call it after read_request() has returned 0.
  Suspension wait_for_request();

  // Returns true if the kernel has every request that read_request() has not returned. Otherwise it
  // stops the threads, so that this holds after a few more calls of read_request().
  bool try_stop_threads();
  Task<> stop_threads();

 private:
  // Returns true if the request is part of a stream.
  bool record_request(const Buffer& buffer, size_t size);
  Result<size_t> read_on_loop(Buffer& buffer);
  Result<size_t> read_from_threads(Buffer& buffer);

  Reactor& reactor_;
  EventLoop& loop_;
  FuseChannel channel_;
  ParallelStreamDetector detector_;
  std::unique_ptr<ReaderThreads> threads_;
  std::unique_ptr<DescriptorWatch> watch_;  // Of `threads_` if they exist, else of `channel_`.
  WaitQueue threads_stopped_;
};

}  // namespace rollfs
