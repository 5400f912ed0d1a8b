// Threads that read /dev/fuse, so that the copy of a large WRITE delays no other request.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "fuse/protocol/channel.h"
#include "runtime/reactor.h"

namespace rollfs {

// Returns a buffer in which the data of a WRITE starts at a page, so that direct I/O needs no copy.
Buffer allocate_request_buffer(size_t size);

// Requests keep the order of the kernel's queue, except that others overtake the WRITE of a large
// write() call, as they would if its caller had been preempted. The kernel copies the header of a
// request before its data, so a read starts when the previous one has ended or shows such a header.
class ReaderThreads {
 public:
  static Result<std::unique_ptr<ReaderThreads>> create(FuseChannel channel);
  ReaderThreads(const ReaderThreads&) = delete;
  ReaderThreads& operator=(const ReaderThreads&) = delete;
  ~ReaderThreads() { request_stop(); }

  // Has an edge whenever take_request() or is_drained() may have a new result.
  [[nodiscard]] int get_event_descriptor() const { return progress_event_.get(); }

  void start_reading(size_t buffer_size);
  // Exchanges `buffer` for that of the next request and returns its size, or returns 0.
  Result<size_t> take_request(Buffer& buffer);

  void request_stop();
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  // True after request_stop(), once every request that the threads will read has been taken.
  [[nodiscard]] bool is_drained();

 private:
  struct Read {
    Buffer buffer;
    std::optional<Result<size_t>> size;  // Absent while the read is in progress.
  };

  explicit ReaderThreads(FuseChannel channel) : channel_(channel) {}

  void read_requests();
  // Returns nothing after request_stop().
  std::optional<std::list<Read>::iterator> begin_read();

  FuseChannel channel_;
  FileDescriptor progress_event_;
  FileDescriptor stop_event_;
  std::mutex begin_mutex_;  // Held during begin_read(), so that a request wakes one thread.

  std::mutex mutex_;  // Guards the members up to `is_stopping_`, which only the event loop sets.
  std::condition_variable buffer_returned_;
  std::vector<Buffer> free_buffers_;
  std::list<Read> reads_;  // In the order of the kernel's queue.
  bool is_stopping_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace rollfs
