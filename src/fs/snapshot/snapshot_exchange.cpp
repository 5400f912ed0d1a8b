#include "fs/snapshot/snapshot_exchange.h"

#include "base/scope_exit.h"

namespace rollfs {

SnapshotExchange::SnapshotExchange(const Volume& volume, Transport& transport,
                                   RequestHandler handle_request)
    : volume_(volume),
      transport_(transport),
      handle_request_(std::move(handle_request)),
      handlers_(volume.get_loop()) {
  transport_.set_handler(Channel::kSnapshot,
                         std::bind_front(&SnapshotExchange::receive_message, this));
}

void SnapshotExchange::send_request(SnapshotRequest request, uint64_t request_id) {
  const Bytes message =
      encode_snapshot_message({volume_.view->active_version, request_id, request});
  for (const Member& member : volume_.view->members) {
    transport_.send(member.id, Channel::kSnapshot, message);
  }
}

Task<Result<>> SnapshotExchange::call_members(SnapshotRequest request, TimePoint deadline,
                                              int ignored_error_code) {
  // Random, since the replies to a daemon can reach its successor.
  const uint64_t request_id = volume_.environment.random.generate_integer() | 1U;
  const std::shared_ptr<const View> view = volume_.view;
  const std::vector<NodeId> member_ids = view->get_member_ids();
  const Call& call =
      calls_[request_id] = {{member_ids.begin(), member_ids.end()}, ignored_error_code};
  const ScopeExit end_call([&] { calls_.erase(request_id); });
  send_request(request, request_id);
  while (call.result && !call.awaited_members.empty()) {
    const bool is_expired = !co_await call_changed_.wait_until(deadline);
    for (const NodeId id : call.awaited_members) {
      if (is_expired || volume_.view->find_member(id) == nullptr) {
        co_return make_error(EAGAIN, "node '{}' {}", view->find_member(id)->node_name,
                             is_expired ? "has not answered in time" : "has left");
      }
    }
  }
  co_return call.result;
}

Result<> SnapshotExchange::receive_message(NodeId sender, ByteSpan bytes) {
  SnapshotMessage message = TRY(decode_snapshot_message(bytes));
  TRY(check_message_version(message.version, volume_.view->active_version,
                            transport_.get_previous_version()));
  if (message.is_reply) {
    receive_reply(sender, message);
  } else {
    handlers_.spawn_inline(answer_request(sender, std::move(message)));
  }
  return {};
}

void SnapshotExchange::receive_reply(NodeId sender, const SnapshotMessage& reply) {
  const auto found = calls_.find(reply.request_id);
  const Member* member = volume_.view->find_member(sender);
  if (found == calls_.end() || member == nullptr) {
    return;
  }
  Call& call = found->second;
  call.awaited_members.erase(sender);
  if (reply.error_code != 0 && reply.error_code != call.ignored_error_code && call.result) {
    call.result =
        make_error(reply.error_code, "node '{}': {}", member->node_name, reply.error_text);
  }
  if (!call.result || call.awaited_members.empty()) {
    call_changed_.notify_all();
  }
}

Task<> SnapshotExchange::answer_request(NodeId sender, SnapshotMessage message) {
  const Result<> result = co_await handle_request_(message.request);
  if (message.request_id == 0) {
    co_return;
  }
  message.version = volume_.view->active_version;
  message.is_reply = true;
  message.error_code = result ? 0 : result.error().code;
  message.error_text = result ? "" : result.error().to_string();
  transport_.send(sender, Channel::kSnapshot, encode_snapshot_message(message));
}

}  // namespace rollfs
