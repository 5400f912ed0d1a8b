// The queue between the connections and the channel handlers.
#pragma once

#include "base/saved_state.h"
#include "rpc/wire_format.h"
#include "runtime/task_scope.h"

namespace rollfs {

template <>
inline constexpr Channel kLastEnumerator<Channel> = static_cast<Channel>(kChannelCount - 1);

// Calls the handlers from a task of its own, so a handler can safely remove any session.
class Inbox {
 public:
  // A message is dropped if `is_member` is false for its sender at the time of delivery.
  Inbox(EventLoop& loop, std::function<bool(NodeId)> is_member);

  void set_handler(Channel channel, Transport::Handler handler);
  // Copies `payload`.
  void add_message(NodeId sender, Channel channel, ByteSpan payload);

  // Sessions stop reading while the inbox is full.
  [[nodiscard]] bool is_full() const { return queue_.size() + unhandled_.size() >= kMaxQueuedSize; }
  Suspension wait_for_delivery() { return delivered_.wait(); }

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  static constexpr size_t kMaxQueuedSize = 64 * kMiB;

  Task<> deliver_messages();
  void deliver_next_message();

  std::function<bool(NodeId)> is_member_;
  std::array<std::shared_ptr<Transport::Handler>, kChannelCount> handlers_;
  // Arrays of records, each of which is a header and a payload.
  Bytes queue_;
  size_t delivered_size_ = 0;  // The start of `queue_` that the current pass has delivered.
  Bytes unhandled_;            // Older than `queue_`; their channel has no handler.
  Bytes payload_;              // Of the running handler, which may change `queue_`.
  WaitQueue queued_;
  WaitQueue delivered_;
  TaskScope tasks_;
};

}  // namespace rollfs
