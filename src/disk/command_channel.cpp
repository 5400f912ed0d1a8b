#include "disk/command_channel.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "disk/stream_connection.h"

namespace rollfs {
namespace {

constexpr Duration kMinReconnectDelay = 5ms;
constexpr Duration kMaxReconnectDelay = 250ms;
// A server that lost power closes no connection, so silence also causes a reconnection. The answer
// to a ping shows that the commands are merely slow. The timeout doubles, in case the link is slow.
constexpr Duration kMinStallTimeout = 5s;
constexpr Duration kMaxStallTimeout = 40s;
constexpr uint64_t kPingRequestId = UINT64_MAX;
// One command of the window is left for a ping.
constexpr size_t kMaxUnansweredCount = kDiskWindowCommandCount - 1;

}  // namespace

CommandChannel::CommandChannel(Environment environment, DiskEndpoint endpoint,
                               DiskClientIdentity identity, const DiskDescription& description,
                               std::unique_ptr<Connection> connection)
    : environment_(environment),
      endpoint_(std::move(endpoint)),
      identity_(std::move(identity)),
      description_(description),
      connection_(std::move(connection)),
      stall_timeout_(kMinStallTimeout),
      scope_(environment.loop) {
  scope_.spawn(maintain_connection());
}

std::unique_ptr<CommandChannel> CommandChannel::create_stream_channel(size_t index) const {
  DiskClientIdentity identity = identity_;
  identity.lane = static_cast<DiskLane>(static_cast<size_t>(DiskLane::kFirstStream) + index);
  return std::make_unique<CommandChannel>(environment_, endpoint_, std::move(identity),
                                          description_, nullptr);
}

Task<CommandChannel::Reply> CommandChannel::execute_command(DiskRequestHeader header,
                                                            BufferList payload) {
  header.request_id = ++last_request_id_;
  Command command{.header = header, .payload = std::move(payload)};
  if (waiting_command_count_++ == 0) {
    stall_start_time_ = environment_.loop.get_time();
  }
  const ScopeExit detach_command([&] {
    --waiting_command_count_;
    if (const auto sent = unanswered_.find(header.request_id); sent != unanswered_.end()) {
      sent->second.command = nullptr;
    }
  });
  unsent_.push_back(command);
  send_commands();
  command_queued_.notify_all();
  while (!command.reply) {
    co_await command.completed.wait();
  }
  co_return std::move(*command.reply);
}

Task<> CommandChannel::drain_cancelled_commands() {
  const auto is_cancelled = [newest_request_id = last_request_id_](const auto& entry) {
    return entry.first <= newest_request_id && entry.second.command == nullptr;
  };
  while (std::ranges::any_of(unanswered_, is_cancelled)) {
    count_probe("disk.drain_cancelled_command");
    co_await command_retired_.wait();
  }
}

void CommandChannel::send_commands() {
  while (connection_ && !unsent_.empty() && unanswered_.size() < kMaxUnansweredCount) {
    Command& command = unsent_.front();
    const uint64_t transfer_size = get_transfer_size(command.header);
    if (unanswered_size_ + transfer_size > kDiskWindowSize) {
      return;
    }
    if (unanswered_.empty()) {
      last_progress_time_ = environment_.loop.get_time();
    }
    unsent_.pop_front();
    unanswered_.emplace(command.header.request_id, SentCommand{&command, transfer_size});
    unanswered_size_ += transfer_size;
    connection_->send(encode_disk_request(command.header, command.payload));
  }
}

void CommandChannel::complete_command(DiskResponse response) {
  const SentCommand sent = unanswered_.at(response.request_id);
  unanswered_.erase(response.request_id);
  unanswered_size_ -= sent.transfer_size;
  if (sent.command != nullptr) {
    sent.command->reply = Reply{std::move(response.result), description_.power_cycle_id};
    sent.command->completed.notify_all();
  }
  stall_start_time_ = last_progress_time_ = environment_.loop.get_time();
  stall_timeout_ = kMinStallTimeout;
  command_retired_.notify_all();
}

void CommandChannel::requeue_unanswered_commands() {
  const auto first_unsent = unsent_.begin();
  for (const auto& [request_id, sent] : unanswered_) {
    if (sent.command != nullptr) {
      count_probe("disk.reissue");
      if (const DiskOpcode opcode = sent.command->header.opcode;
          is_write_opcode(opcode) || opcode == DiskOpcode::kDiscard) {
        write_reissue_time_ = environment_.loop.get_time();
      }
      unsent_.insert(first_unsent, *sent.command);
    }
  }
  unanswered_.clear();
  unanswered_size_ = 0;
  command_retired_.notify_all();
}

Task<> CommandChannel::maintain_connection() {
  while (true) {
    if (!connection_) {
      co_await reconnect();
    }
    Completion<Error> failure;
    TaskScope connection_scope(environment_.loop);
    connection_scope.spawn(receive_responses(failure));
    connection_scope.spawn(detect_stall(failure));
    const Error error = co_await failure.take_value();
    connection_scope.cancel_all();
    connection_.reset();
    log_info("connection to disk {} ended: {}", endpoint_.address.to_string(), error.to_string());
    co_await sleep_for(environment_.loop, kMinReconnectDelay);
  }
}

Task<> CommandChannel::reconnect() {
  for (Duration delay = kMinReconnectDelay;; delay = std::min(2 * delay, kMaxReconnectDelay)) {
    while (!std::exchange(is_login_due_, false) && unsent_.empty() && unanswered_.empty()) {
      co_await command_queued_.wait();
    }
    Result<DiskConnection> result = co_await connect_lane();
    if (!result && result.error().code == EPROTO && is_stream_lane()) {
      is_unsupported_ = true;
      fail_commands(result.error());
      continue;
    }
    if (result) {
      // The login has aborted the commands of the previous connection.
      connection_ = std::move(result->connection);
      description_ = result->description;
      if (is_stream_lane()) {
        count_probe("disk.stream_lane_connected");
      }
      requeue_unanswered_commands();
      send_commands();
      co_return;
    }
    if (delay == kMinReconnectDelay) {
      log_warning("{}; retrying", result.error().to_string());
    }
    co_await sleep_for(environment_.loop, delay);
  }
}

Task<Result<DiskConnection>> CommandChannel::connect_lane() {
  DiskConnection lane = CO_TRY(co_await connect_to_disk(environment_, endpoint_, identity_));
  if (lane.description.image_id != description_.image_id) {
    co_return make_error(ENODEV, "disk {} now serves image {:x} instead of {:x}",
                         endpoint_.address.to_string(), lane.description.image_id.value(),
                         description_.image_id.value());
  }
  if (is_stream_lane() && environment_.reactor != nullptr) {
    lane.connection =
        CO_TRY(make_stream_connection(*environment_.reactor, std::move(lane.connection)));
    lane.connection->set_frame_size_limit(kMaxDiskFrameSize);
  }
  co_return lane;
}

// The unanswered commands went to an earlier server, which has exited.
void CommandChannel::fail_commands(const Error& error) {
  requeue_unanswered_commands();
  for (; !unsent_.empty(); unsent_.pop_front()) {
    unsent_.front().reply = Reply{Failure(error)};
    unsent_.front().completed.notify_all();
  }
}

Task<> CommandChannel::receive_responses(Completion<Error>& failure) {
  while (true) {
    const Result<Buffer> frame = co_await connection_->receive();
    Result<DiskResponse> response = frame ? decode_disk_response(*frame) : Failure(frame.error());
    if (response && response->request_id == kPingRequestId) {
      last_progress_time_ = environment_.loop.get_time();
      continue;
    }
    if (response && !unanswered_.contains(response->request_id)) {
      response = make_error(EPROTO, "response to unknown request {}", response->request_id);
    }
    if (!response) {
      failure.set_value(response.error());
      co_return;
    }
    complete_command(std::move(*response));
    send_commands();
  }
}

Task<> CommandChannel::detect_stall(Completion<Error>& failure) {
  while (true) {
    const TimePoint progress_time = last_progress_time_;
    const auto is_silent = [&] {
      return !unanswered_.empty() && last_progress_time_ == progress_time;
    };
    if (unanswered_.empty()) {
      co_await command_queued_.wait();
      continue;
    }
    co_await sleep_until(progress_time + stall_timeout_ / 2);
    if (is_silent()) {
      connection_->send(
          encode_disk_request({.request_id = kPingRequestId, .opcode = DiskOpcode::kPing}, {}));
      co_await sleep_for(environment_.loop, stall_timeout_ / 2);
    }
    if (is_silent()) {
      break;
    }
  }
  count_probe("disk.stall");
  failure.set_value({ETIMEDOUT, fmt::format("no response in {} ms", stall_timeout_ / 1ms)});
  stall_timeout_ = std::min(2 * stall_timeout_, kMaxStallTimeout);
}

// The server would take a reservation change with an earlier request identifier for a reissue.
void CommandChannel::save_state(StateWriter& writer) const {
  writer.write(identity_.initiator, last_request_id_);
}

void CommandChannel::restore_state(StateReader& reader) {
  CHECK(unsent_.empty());
  scope_.cancel_all();
  connection_.reset();
  unanswered_.clear();
  unanswered_size_ = 0;
  reader.read_into(identity_.initiator, last_request_id_);
  is_login_due_ = true;  // Otherwise the lanes would log in one after the other, during the pause.
  scope_.spawn(maintain_connection());
}

}  // namespace rollfs
