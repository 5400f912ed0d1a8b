// The queue between the connections and the channel handlers.
#pragma once

#include <boost/container/deque.hpp>

#include "base/snapshot.h"
#include "rpc/wire_format.h"
#include "runtime/task_scope.h"

namespace rollfs {

template <>
inline constexpr Channel kLastEnumerator<Channel> = static_cast<Channel>(kChannelCount - 1);

// Calls the handlers from a task of its own, so a handler can safely remove any session.
class Inbox {
 public:
  struct Message {
    NodeId sender;
    Channel channel;
    Buffer payload;

    static constexpr auto get_snapshot_fields() {
      return std::tuple(&Message::sender, &Message::channel, &Message::payload);
    }
  };

  // A message is dropped if `is_member` is false for its sender at the time of delivery.
  Inbox(EventLoop& loop, std::function<bool(NodeId)> is_member);

  void set_handler(Channel channel, Transport::Handler handler);
  void add_message(Message message);

  // Sessions stop reading while the inbox is full.
  [[nodiscard]] bool is_full() const { return queued_size_ >= kMaxQueuedSize; }
  Suspension wait_for_delivery() { return delivered_.wait(); }

  void save_state(SnapshotWriter& writer) const;
  void restore_state(SnapshotReader& reader);

 private:
  static constexpr size_t kMaxQueuedSize = 64 * kMiB;

  Task<> deliver_messages();
  void deliver_message(Message message);

  std::function<bool(NodeId)> is_member_;
  std::array<std::shared_ptr<Transport::Handler>, kChannelCount> handlers_;
  boost::container::deque<Message> queue_;
  std::vector<Message> unhandled_;  // Older than `queue_`; their channel has no handler.
  size_t queued_size_ = 0;          // The memory held by both.
  WaitQueue queued_;
  WaitQueue delivered_;
  TaskScope tasks_;
};

}  // namespace rollfs
