#include "dlm/lock_router.h"

namespace rollfs {

NodeId LockRouter::get_master(ShardIndex shard_index) const {
  const Member* master = view_->find_member_in_slot(view_->shards[shard_index].master);
  return master != nullptr ? master->id : NodeId{};
}

void LockRouter::send_message(NodeId receiver, uint64_t epoch, LockMessageBody body) {
  if (!is_member(receiver)) {
    return;
  }
  buffer_.clear();
  encode_lock_message({view_->active_version, epoch, std::move(body)}, buffer_);
  remote_message_count_ += receiver != self_ ? 1 : 0;
  transport_.send(receiver, Channel::kLock, buffer_);
}

}  // namespace rollfs
