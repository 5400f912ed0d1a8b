#include "rpc/inbox.h"

#include "base/log.h"
#include "base/probe.h"
#include "rpc/byte_queue.h"

namespace rollfs {
namespace {

struct RecordHeader {
  Le16 sender_slot;
  Le64 sender_incarnation;
  MessageHeader message;

  [[nodiscard]] NodeId get_sender() const { return {sender_slot, sender_incarnation}; }
};

struct SavedMessage {
  NodeId sender;
  Channel channel;
  Buffer payload;

  static constexpr auto get_state_fields() {
    return std::tuple(&SavedMessage::sender, &SavedMessage::channel, &SavedMessage::payload);
  }
};

}  // namespace

Inbox::Inbox(EventLoop& loop, std::function<bool(NodeId)> is_member)
    : is_member_(std::move(is_member)), tasks_(loop) {
  tasks_.spawn(deliver_messages());
}

void Inbox::set_handler(Channel channel, Transport::Handler handler) {
  handlers_.at(static_cast<size_t>(channel)) =
      handler ? std::make_shared<Transport::Handler>(std::move(handler)) : nullptr;
  queue_.insert(queue_.begin() + static_cast<ptrdiff_t>(delivered_size_), unhandled_.begin(),
                unhandled_.end());
  unhandled_ = Bytes();
  queued_.notify_all();
}

void Inbox::add_message(NodeId sender, Channel channel, ByteSpan payload) {
  append_packed(queue_, RecordHeader{sender.slot,
                                     sender.incarnation,
                                     {channel, static_cast<uint32_t>(payload.size())}});
  append_bytes(queue_, payload);
  queued_.notify_all();
}

Task<> Inbox::deliver_messages() {
  while (true) {
    // Messages that the handlers add wait for the next pass, so that other tasks run.
    for (const size_t size = queue_.size(); delivered_size_ < size;) {
      deliver_next_message();
    }
    drop_prefix(queue_, std::exchange(delivered_size_, 0));
    drop_prefix(payload_, payload_.size());
    delivered_.notify_all();
    co_await (queue_.empty() ? queued_.wait() : yield_to_loop());
  }
}

void Inbox::deliver_next_message() {
  ByteReader reader(ByteSpan(queue_).subspan(delivered_size_));
  const auto header = reader.read<RecordHeader>();
  const ByteSpan payload = reader.read_bytes(header.message.size);
  delivered_size_ += sizeof(header) + payload.size();
  // A copy, because the handler may replace itself.
  const std::shared_ptr<Transport::Handler> handler =
      handlers_.at(static_cast<size_t>(header.message.channel));
  if (!handler) {
    append_packed(unhandled_, header);
    append_bytes(unhandled_, payload);
    return;
  }
  const NodeId sender = header.get_sender();
  if (!is_member_(sender)) {
    return;
  }
  payload_.assign(payload.begin(), payload.end());
  if (const Result<> result = (*handler)(sender, payload_); !result) {
    count_probe("rpc.malformed_message");
    log_warning("ignored a message on channel {} from node {} (incarnation {}): {}",
                static_cast<int>(header.message.channel), sender.slot, sender.incarnation,
                result.error().to_string());
  }
}

void Inbox::save_state(StateWriter& writer) const {
  std::vector<SavedMessage> messages;
  for (const ByteSpan records : {ByteSpan(unhandled_), ByteSpan(queue_).subspan(delivered_size_)}) {
    for (ByteReader reader(records); !reader.get_remaining().empty();) {
      const auto header = reader.read<RecordHeader>();
      messages.push_back({header.get_sender(), header.message.channel,
                          Buffer::copy_from(reader.read_bytes(header.message.size))});
    }
  }
  writer.write(messages);
}

void Inbox::restore_state(StateReader& reader) {
  for (const SavedMessage& message : reader.read<std::vector<SavedMessage>>()) {
    add_message(message.sender, message.channel, message.payload.get_span());
  }
}

}  // namespace rollfs
