// Threads that write replies to /dev/fuse, which copies their data and wakes their callers.
#pragma once

#include <memory>
#include <vector>

#include "fuse/protocol/channel.h"

namespace rollfs {

// A submitted reply reaches the kernel at an unknown later time, in no order with other messages.
// So it must not change any cache of the kernel. All calls come from one thread.
class ReplyWriters {
 public:
  // Returns the number of threads that suits this machine, which can be 0.
  static size_t choose_thread_count();

  // Each thread starts when the earlier ones are busy.
  ReplyWriters(FuseChannel channel, size_t thread_count);
  ReplyWriters(const ReplyWriters&) = delete;
  ReplyWriters& operator=(const ReplyWriters&) = delete;
  // Writes the submitted replies first.
  ~ReplyWriters();

  // Never waits. Returns false unless a thread is awake and has capacity. The caller then writes
  // the reply, and a thread wakes for the next one.
  bool try_submit(uint64_t request_id, const BufferList& data);
  // True if the kernel has every submitted reply.
  [[nodiscard]] bool is_idle() const;

 private:
  class Writer;

  FuseChannel channel_;
  size_t thread_count_;
  std::vector<std::unique_ptr<Writer>> writers_;
};

}  // namespace rollfs
