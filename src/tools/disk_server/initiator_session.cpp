#include "tools/disk_server/initiator_session.h"

#include "runtime/combinators.h"

namespace rollfs {

InitiatorSession::InitiatorSession(Environment environment, PostFunction post, DiskTarget& target,
                                   Connection& connection, DiskClientIdentity identity)
    : environment_(environment),
      post_(std::move(post)),
      target_(target),
      connection_(connection),
      queue_(std::move(identity),
             [this] { post_([changed = changed_] { changed->notify_all(); }); }),
      scope_(environment.loop) {}

Task<Result<>> InitiatorSession::run() {
  scope_.spawn(store_result(receive_requests(), receive_result_, *changed_));
  while (!queue_.is_closed()) {
    if (std::optional<ExecutedCommand> command = target_.execute_next_command(
            queue_, environment_.loop.get_time(), environment_.random)) {
      complete_command(std::move(*command));
    } else if (const std::optional<TimePoint> time = target_.get_next_execution_time(queue_)) {
      co_await changed_->wait_until(*time);
    } else if (receive_result_) {
      co_return *receive_result_;
    } else {
      co_await changed_->wait();
    }
  }
  co_return {};
}

Task<Result<>> InitiatorSession::receive_requests() {
  while (true) {
    const Buffer frame = CO_TRY(co_await connection_.receive());
    CO_TRY(accept_request(frame));
  }
}

Result<> InitiatorSession::accept_request(const Buffer& frame) {
  // Twice the window leaves room for the headers of the responses that are not sent yet.
  if (const uint64_t size = unanswered_size_ + connection_.get_queued_size();
      unanswered_count_ >= kDiskWindowCommandCount || size > 2 * kDiskWindowSize) {
    return make_error(EPROTO, "{} unanswered commands of {} bytes exceed the window",
                      unanswered_count_ + 1, size);
  }
  DiskRequest request = TRY(decode_disk_request(frame));
  const DiskRequestHeader header = request.header;
  if (header.opcode == DiskOpcode::kPing) {
    if (!queue_.is_closed() && !target_.is_paused(queue_, environment_.loop.get_time())) {
      connection_.send(encode_disk_response(header.request_id, Buffer()));
    }
    return {};
  }
  const Result<> queued = target_.enqueue_command(
      queue_, std::move(request), environment_.loop.get_time(), environment_.random);
  if (!queued) {
    connection_.send(encode_disk_response(header.request_id, Failure(queued.error())));
    return {};
  }
  ++unanswered_count_;
  unanswered_size_ += get_transfer_size(header);
  changed_->notify_all();
  return {};
}

void InitiatorSession::complete_command(ExecutedCommand command) {
  const DiskRequestHeader header = command.header;
  const bool needs_sync = command.result && target_.get_image().needs_sync();
  if (needs_sync && header.opcode == DiskOpcode::kWriteDurable) {
    scope_.spawn_inline(sync_and_respond(std::move(command), {header.argument, header.size}));
  } else if (needs_sync && header.opcode == DiskOpcode::kFlush) {
    const ImageRange whole_image{0, target_.get_image().get_geometry().size};
    scope_.spawn_inline(sync_and_respond(std::move(command), whole_image));
  } else {
    send_response(command);
  }
}

Task<> InitiatorSession::sync_and_respond(ExecutedCommand command, ImageRange range) {
  const auto synced = std::make_shared<Completion<Result<>>>();
  target_.get_image().start_sync(range, [post = post_, synced](const Result<>& result) {
    post([synced, result] { synced->set_value(result); });
  });
  if (const Result<> result = co_await synced->take_value(); !result) {
    command.result = Failure(result.error());
  }
  send_response(command);
}

void InitiatorSession::send_response(const ExecutedCommand& command) {
  --unanswered_count_;
  unanswered_size_ -= get_transfer_size(command.header);
  connection_.send(encode_disk_response(command.header.request_id, command.result));
}

}  // namespace rollfs
