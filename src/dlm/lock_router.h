// The current view of the lock manager, and the sending of messages according to it.
#pragma once

#include <memory>

#include "dlm/lock_codec.h"
#include "rpc/protocol_version.h"

namespace rollfs {

// kDeferred is for a message that no node waits for. See Transport::send_deferred().
enum class MessageUrgency : uint8_t { kImmediate, kDeferred };

class LockRouter {
 public:
  LockRouter(Transport& transport, NodeId self) : transport_(transport), self_(self) {}

  // Returns the previous view, or null for the first one.
  std::shared_ptr<const View> replace_view(std::shared_ptr<const View> view) {
    return std::exchange(view_, std::move(view));
  }
  [[nodiscard]] bool has_view() const { return view_ != nullptr; }
  [[nodiscard]] const View& get_view() const { return *view_; }

  [[nodiscard]] NodeId get_self() const { return self_; }
  [[nodiscard]] bool is_member(NodeId node) const { return view_->find_member(node) != nullptr; }
  // True for members and for former members that await recovery.
  [[nodiscard]] bool can_hold_locks(NodeId node) const {
    return is_member(node) || view_->find_recovery(node) != nullptr;
  }
  // Returns NodeId{} if the view has no members.
  [[nodiscard]] NodeId get_master(ShardIndex shard_index) const;
  [[nodiscard]] uint64_t get_shard_epoch(ShardIndex shard_index) const {
    return view_->shards[shard_index].epoch;
  }

  // Sends `body` with LockMessage::epoch set to `epoch`, unless `receiver` is not a member.
  void send_message(NodeId receiver, uint64_t epoch, LockMessageBody body,
                    MessageUrgency urgency = MessageUrgency::kImmediate);
  void flush_messages_to_master(LockName name) {
    transport_.flush_deferred_messages(get_master(get_shard_index(name)));
  }

  // Has a ViewNotice precede the next message to each client.
  void schedule_view_notices() {
    needs_view_notice_.assign(view_->members.empty() ? 0 : view_->members.back().id.slot + 1, true);
  }
  void send_to_client(NodeId client, const auto& body) {
    if (client.slot < needs_view_notice_.size() && needs_view_notice_[client.slot]) {
      needs_view_notice_[client.slot] = false;
      send_message(client, view_->epoch, ViewNotice{});
    }
    send_message(client, get_shard_epoch(get_shard_index(body.name)), body);
  }
  void send_to_master(const auto& body, MessageUrgency urgency = MessageUrgency::kImmediate) {
    const ShardIndex shard_index = get_shard_index(body.name);
    send_message(get_master(shard_index), get_shard_epoch(shard_index), body, urgency);
  }

  [[nodiscard]] uint64_t get_remote_message_count() const { return remote_message_count_; }

 private:
  Transport& transport_;
  NodeId self_;
  std::shared_ptr<const View> view_;
  std::vector<bool> needs_view_notice_;  // By slot.
  Bytes buffer_;
  uint64_t remote_message_count_ = 0;
};

// True if `node` can hold a lock that was granted before `shard_epoch`, and so must report to the
// master of that epoch.
constexpr bool is_report_required(NodeId node, uint64_t shard_epoch) {
  return node.incarnation < shard_epoch;
}

}  // namespace rollfs
