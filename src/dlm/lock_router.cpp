#include "dlm/lock_router.h"

#include "base/work_counters.h"

namespace rollfs {
namespace {

void count_by_lock_type(const LockMessageBody& body) {
  std::visit(
      [](const auto& message) {
        if constexpr (requires { message.name; }) {
          ++get_work_counters().lock_messages[message.name.type];
        }
      },
      body);
}

}  // namespace

NodeId LockRouter::get_master(ShardIndex shard_index) const {
  const Member* master = view_->find_member_in_slot(view_->shards[shard_index].master);
  return master != nullptr ? master->id : NodeId{};
}

void LockRouter::send_message(NodeId receiver, uint64_t epoch, LockMessageBody body,
                              MessageUrgency urgency) {
  if (!is_member(receiver)) {
    return;
  }
  if (receiver != self_) {
    ++remote_message_count_;
    count_by_lock_type(body);
  }
  buffer_.clear();
  encode_lock_message({view_->active_version, epoch, std::move(body)}, buffer_);
  if (urgency == MessageUrgency::kDeferred) {
    transport_.send_deferred(receiver, Channel::kLock, buffer_);
  } else {
    transport_.send(receiver, Channel::kLock, buffer_);
  }
}

}  // namespace rollfs
