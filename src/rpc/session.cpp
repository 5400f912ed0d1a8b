#include "rpc/session.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "rpc/handshake.h"
#include "rpc/protocol_version.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// An acknowledgement waits for a batch to carry it until the next tick on a monitored link, and
// until the one after that on another.
constexpr Duration kTickInterval = 100ms;
constexpr uint64_t kMonitorProbeTickCount = 200ms / kTickInterval;
// A busy cluster uses every link, and a failure of one that is not monitored matters only after
// seconds.
constexpr uint64_t kProbeTickCount = 800ms / kTickInterval;
constexpr uint64_t kResponsiveTickCount = 400ms / kTickInterval;
constexpr uint64_t kFailureTickCount = 300ms / kTickInterval;
constexpr uint64_t kInUseTickCount = 5s / kTickInterval;
// A new connection recovers from an outage sooner than the exponential backoff of TCP.
constexpr uint64_t kStallTickCount = 5s / kTickInterval;

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;

constexpr size_t kMaxUnacknowledgedSize = 256 * kMiB;
constexpr size_t kUrgentAcknowledgementSize = 256 * kKiB;
constexpr size_t kMaxIdleBufferSize = 16 * kKiB;

std::string describe_link(const PeerAddress& peer) {
  return fmt::format("the connection to node {} (incarnation {}) at {}", peer.id.slot,
                     peer.id.incarnation, peer.address.to_string());
}

ProtocolVersion get_batch_version(const BatchHeader& header) {
  return {.major = header.major_version, .minor = header.minor_version};
}

Result<> decode_messages(NodeId sender, const Buffer& input, std::vector<Inbox::Message>& output) {
  ByteReader reader(input.get_span());
  while (!reader.get_remaining().empty()) {
    const auto header = reader.read<MessageHeader>();
    const size_t offset = input.size() - reader.get_remaining().size();
    reader.read_bytes(header.size);
    if (reader.has_failed()) {
      return make_error(EPROTO, "message {} of a batch is truncated", output.size());
    }
    if (static_cast<size_t>(header.channel) >= kChannelCount) {
      return make_error(EPROTO, "unknown channel {}", static_cast<int>(header.channel));
    }
    output.push_back({sender, header.channel, input.slice(offset, header.size)});
  }
  return {};
}

// Keeps the allocation for the next batch unless it is large.
template <typename T>
void clear_buffer(std::vector<T>& buffer) {
  buffer.clear();
  if (buffer.capacity() * sizeof(T) > kMaxIdleBufferSize) {
    buffer = std::vector<T>();
  }
}

}  // namespace

Session::Session(SessionContext& context, PeerAddress peer)
    : context_(context),
      peer_(std::move(peer)),
      retry_delay_(kMinRetryDelay),
      link_task_(context.environment.loop),
      tasks_(context.environment.loop) {
  tasks_.spawn_inline(write_batches());
  tasks_.spawn_inline(run_ticks());
}

void Session::send_message(Channel channel, ByteSpan message) {
  const MessageHeader header{.channel = channel, .size = static_cast<uint32_t>(message.size())};
  if (sizeof(BatchHeader) + pending_messages_.size() + sizeof(header) + message.size() >
      kMaxPeerFrameSize) {
    seal_batch();
  }
  if (is_abandoned_) {
    return;
  }
  append_packed(pending_messages_, header);
  append_bytes(pending_messages_, message);
  mark_in_use();
  has_output_.notify_all();
}

void Session::flush_messages() {
  if (!pending_messages_.empty()) {
    seal_batch();
  }
}

void Session::probe_link() {
  if (std::exchange(monitored_tick_count_, kInUseTickCount) == 0) {
    send_probe_if_idle();
  }
  mark_in_use();
}

Task<> Session::write_batches() {
  while (true) {
    co_await has_output_.wait();
    co_await context_.environment.loop.wait_for_iteration_end();
    flush_messages();
    if (is_acknowledgement_urgent_) {
      send_acknowledgement();
    }
  }
}

Buffer Session::encode_batch(uint64_t sequence, ByteSpan messages) const {
  return encode_peer_frame(BatchHeader{.major_version = context_.active_version.major,
                                       .minor_version = context_.active_version.minor,
                                       .sequence = sequence,
                                       .acknowledged_sequence = received_sequence_},
                           messages);
}

void Session::seal_batch() {
  if (!awaits_acknowledgement()) {
    progress_tick_count_ = 0;
    activated_.notify_all();
  }
  const Buffer& batch =
      unacknowledged_batches_.emplace_back(encode_batch(++sent_sequence_, pending_messages_));
  unacknowledged_size_ += batch.size();
  clear_buffer(pending_messages_);

  if (unacknowledged_size_ > kMaxUnacknowledgedSize) {
    abandon_link();
  } else if (connection_ != nullptr) {
    connection_->send({batch});
    record_acknowledgement();
  } else if (link_task_.get_task_count() == 0) {
    restart_link(nullptr);
  }
}

void Session::send_probe_if_idle() {
  if (!awaits_acknowledgement() && pending_messages_.empty()) {
    seal_batch();
  }
}

void Session::send_acknowledgement() {
  // The size check bounds the queue of a peer that sends probes and never reads.
  if (connection_ != nullptr && connection_->get_queued_size() <= kMaxUnacknowledgedSize) {
    connection_->send({encode_batch(0, {})});
    record_acknowledgement();
  }
}

void Session::record_acknowledgement() {
  size_to_acknowledge_ = 0;
  is_acknowledgement_due_ = false;
  is_acknowledgement_urgent_ = false;
}

void Session::request_acknowledgement() {
  is_acknowledgement_urgent_ = true;
  has_output_.notify_all();
}

// The link then counts as failed until membership evicts one of its two nodes.
void Session::abandon_link() {
  count_probe("rpc.send_queue_overflow");
  log_error("abandoned {}: {} unacknowledged bytes exceed the limit of {}", describe_link(peer_),
            unacknowledged_size_, kMaxUnacknowledgedSize);
  is_abandoned_ = true;
  link_task_.cancel_all();
  unacknowledged_batches_.clear();
}

Task<Result<>> Session::receive_batches(Connection& connection) {
  while (true) {
    while (context_.inbox.is_full()) {
      co_await context_.inbox.wait_for_delivery();
    }
    const Buffer frame = CO_TRY(co_await connection.receive());
    if (frame.size() < sizeof(BatchHeader)) {
      co_return make_error(EPROTO, "batch of {} bytes is truncated", frame.size());
    }
    const auto header = ByteReader(frame.get_span()).read<BatchHeader>();
    const Buffer messages = frame.slice(sizeof(header), frame.size() - sizeof(header));
    const ProtocolVersion version = get_batch_version(header);
    const bool has_new_messages = !messages.empty() && header.sequence > received_sequence_;
    if (has_new_messages && version != context_.active_version &&
        version != context_.previous_version) {
      CO_TRY(co_await wait_for_version(version));
    }
    CO_TRY(accept_acknowledgement(header.acknowledged_sequence));
    CO_TRY(accept_batch(header.sequence, messages));
  }
}

Task<Result<>> Session::wait_for_version(ProtocolVersion version) {
  count_probe("rpc.stale_view");
  const TimePoint deadline = context_.environment.loop.get_time() + kViewWaitTimeout;
  while (version != context_.active_version) {
    if (!co_await context_.view_changed.wait_until(deadline)) {
      co_return make_error(EPROTO, "batch has protocol version {}, the active version is {}",
                           format_version(version), format_version(context_.active_version));
    }
  }
  co_return {};
}

Result<> Session::accept_acknowledgement(uint64_t sequence) {
  if (sequence > sent_sequence_) {
    return make_error(EPROTO, "acknowledgement of batch {}, but the last batch sent is {}",
                      sequence, sent_sequence_);
  }
  while (unacknowledged_batches_.size() > sent_sequence_ - sequence) {
    unacknowledged_size_ -= unacknowledged_batches_.front().size();
    unacknowledged_batches_.pop_front();
    progress_tick_count_ = 0;
    responsive_tick_count_ = kResponsiveTickCount;
    retry_delay_ = kMinRetryDelay;
  }
  return {};
}

Result<> Session::accept_batch(uint64_t sequence, const Buffer& messages) {
  if (sequence == 0 && messages.empty()) {
    return {};
  }
  if (sequence == 0 || sequence > received_sequence_ + 1) {
    return make_error(EPROTO, "batch has sequence number {}, expected {}", sequence,
                      received_sequence_ + 1);
  }
  if (sequence <= received_sequence_) {
    count_probe("rpc.duplicate_batch");
    request_acknowledgement();
    return {};
  }
  // Decoded first, so that a malformed batch delivers none of its messages.
  const ScopeExit clear_messages([this] { clear_buffer(decoded_messages_); });
  TRY(decode_messages(peer_.id, messages, decoded_messages_));
  for (Inbox::Message& message : decoded_messages_) {
    context_.inbox.add_message(std::move(message));
  }
  received_sequence_ = sequence;
  size_to_acknowledge_ += sizeof(BatchHeader) + messages.size();
  if (!messages.empty()) {
    mark_in_use();
  }
  if (messages.empty() || size_to_acknowledge_ >= kUrgentAcknowledgementSize) {
    request_acknowledgement();
  }
  return {};
}

void Session::adopt_connection(std::unique_ptr<Connection> connection) {
  if (is_abandoned_) {
    return;
  }
  if (is_initiator_ && context_.local_id < peer_.id) {
    count_probe("rpc.simultaneous_connect");
    send_probe_if_idle();  // Reveals an established connection that the peer has already lost.
    return;
  }
  connection->set_peer_address(peer_.address);
  connection->send({encode_peer_frame(SessionResponse::kAccepted)});
  restart_link(std::move(connection));
}

void Session::restart_link(std::unique_ptr<Connection> accepted) {
  link_task_.cancel_all();
  link_task_.spawn(maintain_link(std::move(accepted)));
}

Task<> Session::maintain_link(std::unique_ptr<Connection> accepted) {
  while (true) {
    Task<Result<>> attempt =
        accepted ? serve_connection(std::exchange(accepted, nullptr)) : connect_and_serve();
    const Result<> result = co_await attempt;
    log_connection_error(describe_link(peer_), result.error());
    send_probe_if_idle();  // Starts counting the duration of the failure.
    const Duration jitter(context_.environment.random.generate_below(retry_delay_.count() / 2));
    co_await sleep_for(context_.environment.loop, retry_delay_ - jitter);
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  }
}

Task<Result<>> Session::connect_and_serve() {
  is_initiator_ = true;
  const ScopeExit clear_initiator([this] { is_initiator_ = false; });
  Result<std::unique_ptr<Connection>> connection =
      co_await run_with_timeout(context_.environment.loop, kHandshakeTimeout, open_connection());
  if (!connection) {
    is_process_dead_ = connection.error().code == ECONNREFUSED;
    responsive_tick_count_ = 0;
    co_return Failure(std::move(connection.error()));
  }
  co_return co_await serve_connection(std::move(*connection));
}

Task<Result<std::unique_ptr<Connection>>> Session::open_connection() {
  std::unique_ptr<Connection> connection = std::move(prepared_connection_);
  if (connection) {
    count_probe("rpc.prepared_connection_used");
  } else {
    connection =
        CO_TRY(co_await connect_to_peer(context_.environment, context_.secret, peer_.address));
  }
  connection->send(
      {encode_peer_frame(SessionRequest{.sender_slot = context_.local_id.slot,
                                        .sender_incarnation = context_.local_id.incarnation,
                                        .receiver_slot = peer_.id.slot,
                                        .receiver_incarnation = peer_.id.incarnation})});
  const Buffer frame = CO_TRY(co_await connection->receive());
  const auto response = CO_TRY(decode_peer_frame<SessionResponse>(frame, "session response"));
  if (response == SessionResponse::kOtherIncarnation) {
    co_return make_error(ECONNREFUSED, "another incarnation listens at the address");
  }
  if (response != SessionResponse::kAccepted) {
    co_return make_error(EPROTO, "unknown session response {}", static_cast<int>(response));
  }
  co_return connection;
}

Task<Result<>> Session::serve_connection(std::unique_ptr<Connection> connection) {
  connection_ = connection.get();
  const ScopeExit clear_connection([this] { connection_ = nullptr; });
  connection_tick_count_ = 0;
  is_process_dead_ = false;
  for (const Buffer& batch : unacknowledged_batches_) {
    connection->send({batch});
  }
  co_return co_await receive_batches(*connection);
}

Task<> Session::run_ticks() {
  while (true) {
    while (in_use_tick_count_ == 0 && !awaits_acknowledgement() && !is_responsive()) {
      co_await activated_.wait();
    }
    // Aligned to the clock, so that one wakeup of the process serves all its sessions.
    const TimePoint now = context_.environment.loop.get_time();
    co_await sleep_until(now + kTickInterval - now.time_since_epoch() % kTickInterval);
    handle_tick();
  }
}

void Session::handle_tick() {
  ++progress_tick_count_;
  ++connection_tick_count_;
  responsive_tick_count_ -= is_responsive() ? 1 : 0;
  if (in_use_tick_count_ > 0) {
    --in_use_tick_count_;
    monitored_tick_count_ -= monitored_tick_count_ > 0 ? 1 : 0;
    if (progress_tick_count_ >=
        (monitored_tick_count_ > 0 ? kMonitorProbeTickCount : kProbeTickCount)) {
      send_probe_if_idle();
    }
  }
  if (size_to_acknowledge_ > 0 &&
      (std::exchange(is_acknowledgement_due_, true) || monitored_tick_count_ > 0)) {
    send_acknowledgement();
  }
  if (connection_ != nullptr && awaits_acknowledgement() &&
      std::min(progress_tick_count_, connection_tick_count_) > kStallTickCount) {
    count_probe("rpc.stalled_connection");
    restart_link(nullptr);
  }
}

void Session::mark_in_use() {
  in_use_tick_count_ = kInUseTickCount;
  activated_.notify_all();
}

bool Session::awaits_acknowledgement() const {
  return !unacknowledged_batches_.empty() || is_abandoned_;
}

bool Session::has_unacknowledged_previous_version() const {
  if (unacknowledged_batches_.empty()) {
    return is_abandoned_;
  }
  const auto oldest = ByteReader(unacknowledged_batches_.front().get_span()).read<BatchHeader>();
  return get_batch_version(oldest) != context_.active_version;
}

std::optional<LinkFailure> Session::get_link_failure() const {
  // The first tick ends a partial interval.
  const uint64_t tick_count = std::max<uint64_t>(progress_tick_count_, 1) - 1;
  if (!is_process_dead_ && (!awaits_acknowledgement() || tick_count < kFailureTickCount)) {
    return std::nullopt;
  }
  return LinkFailure{.peer = peer_.id,
                     .duration = static_cast<int64_t>(tick_count) * kTickInterval,
                     .is_process_dead = is_process_dead_};
}

void Session::save_state(SnapshotWriter& writer) const {
  writer.write(sent_sequence_, received_sequence_, is_abandoned_, progress_tick_count_,
               unacknowledged_batches_, pending_messages_);
}

void Session::restore_state(SnapshotReader& reader, std::unique_ptr<Connection> authenticated) {
  reader.read_into(sent_sequence_, received_sequence_, is_abandoned_, progress_tick_count_,
                   unacknowledged_batches_, pending_messages_);
  for (const Buffer& batch : unacknowledged_batches_) {
    unacknowledged_size_ += batch.size();
  }
  reader.require(unacknowledged_batches_.size() <= sent_sequence_, "a batch was never numbered");
  activated_.notify_all();
  has_output_.notify_all();
  if (!is_abandoned_) {
    prepared_connection_ = std::move(authenticated);
    restart_link(nullptr);  // Sooner than the retry of the peer.
  }
}

}  // namespace rollfs
