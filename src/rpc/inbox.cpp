#include "rpc/inbox.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

size_t get_memory_size(const Inbox::Message& message) {
  return sizeof(message) + message.payload.size();
}

}  // namespace

Inbox::Inbox(EventLoop& loop, std::function<bool(NodeId)> is_member)
    : is_member_(std::move(is_member)), tasks_(loop) {
  tasks_.spawn(deliver_messages());
}

void Inbox::set_handler(Channel channel, Transport::Handler handler) {
  handlers_.at(static_cast<size_t>(channel)) =
      handler ? std::make_shared<Transport::Handler>(std::move(handler)) : nullptr;
  queue_.insert(queue_.begin(), unhandled_.begin(), unhandled_.end());
  unhandled_.clear();
  queued_.notify_all();
}

void Inbox::add_message(Message message) {
  queued_size_ += get_memory_size(message);
  queue_.push_back(std::move(message));
  queued_.notify_all();
}

Task<> Inbox::deliver_messages() {
  while (true) {
    // Messages that the handlers add wait for the next pass, so that other tasks run.
    for (size_t count = queue_.size(); count > 0; --count) {
      Message message = std::move(queue_.front());
      queue_.pop_front();
      deliver_message(std::move(message));
    }
    delivered_.notify_all();
    co_await (queue_.empty() ? queued_.wait() : yield_to_loop());
  }
}

void Inbox::deliver_message(Message message) {
  // A copy, because the handler may replace itself.
  const std::shared_ptr<Transport::Handler> handler =
      handlers_.at(static_cast<size_t>(message.channel));
  if (!handler) {
    unhandled_.push_back(std::move(message));
    return;
  }
  queued_size_ -= get_memory_size(message);
  if (!is_member_(message.sender)) {
    return;
  }
  if (const Result<> result = (*handler)(message.sender, message.payload.get_span()); !result) {
    count_probe("rpc.malformed_message");
    log_warning("ignored a message on channel {} from node {} (incarnation {}): {}",
                static_cast<int>(message.channel), message.sender.slot, message.sender.incarnation,
                result.error().to_string());
  }
}

void Inbox::save_state(SnapshotWriter& writer) const {
  std::vector<Message> messages = unhandled_;
  messages.insert(messages.end(), queue_.begin(), queue_.end());
  writer.write(messages);
}

void Inbox::restore_state(SnapshotReader& reader) {
  for (Message& message : reader.read<std::vector<Message>>()) {
    add_message(std::move(message));
  }
}

}  // namespace rollfs
