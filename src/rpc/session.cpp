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
constexpr Duration kTickInterval = SessionScheduler::kTickInterval;
constexpr uint64_t kMonitorProbeTickCount = 200ms / kTickInterval;
// A busy cluster uses every link, and a failure of one that is not monitored matters only after
// seconds.
constexpr uint64_t kProbeTickCount = 800ms / kTickInterval;
constexpr uint64_t kResponsiveTickCount = 400ms / kTickInterval;
// Added to kMonitorProbeTickCount and kResponsiveTickCount in a large cluster.
constexpr uint64_t kLargeClusterTickCount = 300ms / kTickInterval;
constexpr uint64_t kFailureTickCount = 300ms / kTickInterval;
constexpr uint64_t kInUseTickCount = 5s / kTickInterval;
// A new connection recovers from an outage sooner than the exponential backoff of TCP.
constexpr uint64_t kStallTickCount = 5s / kTickInterval;

constexpr Duration kMaxRoundTripAge = 400ms;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;

constexpr size_t kMaxUnacknowledgedSize = 256 * kMiB;
constexpr size_t kUrgentAcknowledgementSize = 256 * kKiB;

std::string describe_link(const PeerAddress& peer) {
  return fmt::format("the connection to node {} (incarnation {}) at {}", peer.id.slot,
                     peer.id.incarnation, peer.address.to_string());
}

ProtocolVersion get_batch_version(const BatchHeader& header) {
  return {.major = header.major_version, .minor = header.minor_version};
}

// Calls `visit` with the channel and the payload of each message, up to the first malformed one.
Result<> visit_messages(ByteSpan input, const auto& visit) {
  ByteReader reader(input);
  for (size_t index = 0; !reader.get_remaining().empty(); ++index) {
    const auto header = reader.read<MessageHeader>();
    const ByteSpan payload = reader.read_bytes(header.size);
    if (reader.has_failed()) {
      return make_error(EPROTO, "message {} of a batch is truncated", index);
    }
    if (static_cast<size_t>(header.channel) >= kChannelCount) {
      return make_error(EPROTO, "unknown channel {}", static_cast<int>(header.channel));
    }
    visit(header.channel, payload);
  }
  return {};
}

}  // namespace

Session::Session(SessionContext& context, PeerAddress peer)
    : context_(context),
      retry_delay_(kMinRetryDelay),
      peer_(std::move(peer)),
      link_task_(context.environment.loop),
      replacement_task_(context.environment.loop) {}

void Session::add_message(Channel channel, ByteSpan message) {
  if (batches_.get_open_messages().size() + message.size() > Transport::kMaxMessageSize) {
    seal_batch();
  }
  if (is_abandoned_) {
    return;
  }
  batches_.add_message(channel, message);
  mark_in_use();
}

void Session::flush_messages() {
  if (!batches_.get_open_messages().empty()) {
    seal_batch();
  }
}

void Session::probe_link() {
  if (std::exchange(monitored_tick_count_, kInUseTickCount) == 0) {
    send_probe_if_idle();
  } else if (probe_sequence_ == 0 &&
             context_.environment.loop.get_time() >= probe_time_ + kMaxRoundTripAge) {
    send_probe();  // Only a probe is acknowledged at once, and a busy link has no other.
  }
  mark_in_use();
}

void Session::flush_output() {
  flush_messages();
  if (is_acknowledgement_urgent_) {
    send_acknowledgement();
  }
}

BatchHeader Session::make_header(uint64_t sequence) const {
  return {.major_version = context_.active_version.major,
          .minor_version = context_.active_version.minor,
          .sequence = sequence,
          .acknowledged_sequence = received_sequence_};
}

void Session::seal_batch() {
  if (!awaits_acknowledgement()) {
    progress_tick_count_ = 0;
    context_.scheduler.schedule_tick(*this);
  }
  const ByteSpan batch = batches_.seal_batch(make_header(++sent_sequence_));
  if (batches_.get_sealed_size() > kMaxUnacknowledgedSize) {
    abandon_link();
  } else if (connection_ != nullptr) {
    connection_->send_copy(batch);
    record_acknowledgement();
  } else if (link_task_.get_task_count() == 0) {
    restart_link(nullptr);
  }
}

void Session::send_probe() {
  flush_messages();
  probe_time_ = context_.environment.loop.get_time();
  seal_batch();
  probe_sequence_ = sent_sequence_;
}

void Session::send_probe_if_idle() {
  if (awaits_acknowledgement()) {
    return;
  }
  if (batches_.get_open_messages().empty()) {
    send_probe();
  } else {
    schedule_flush();
  }
}

void Session::send_acknowledgement() {
  // The size check bounds the queue of a peer that sends probes and never reads.
  if (connection_ != nullptr && connection_->get_queued_size() <= kMaxUnacknowledgedSize) {
    connection_->send_copy(as_bytes(make_header(0)));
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
  context_.scheduler.schedule_flush(*this);
}

// The link then counts as failed until membership evicts one of its two nodes.
void Session::abandon_link() {
  count_probe("rpc.send_queue_overflow");
  log_error("abandoned {}: {} unacknowledged bytes exceed the limit of {}", describe_link(peer_),
            batches_.get_sealed_size(), kMaxUnacknowledgedSize);
  is_abandoned_ = true;
  link_task_.cancel_all();
  batches_.retain_batches(0);
}

Task<Result<>> Session::receive_batches(Connection& connection) {
  connection.set_frame_handler(*this);
  while (true) {
    while (context_.inbox.is_full()) {
      co_await context_.inbox.wait_for_delivery();
    }
    const Buffer frame = CO_TRY(co_await connection.receive());
    if (const std::optional<ProtocolVersion> version = find_missing_version(frame.get_span())) {
      CO_TRY(co_await wait_for_version(*version));
    }
    CO_TRY(accept_frame(frame.get_span()));
  }
}

bool Session::try_handle_frame(ByteSpan frame) {
  return !context_.inbox.is_full() && !find_missing_version(frame) && accept_frame(frame);
}

std::optional<ProtocolVersion> Session::find_missing_version(ByteSpan frame) const {
  const auto header = ByteReader(frame).read<BatchHeader>();
  const ProtocolVersion version = get_batch_version(header);
  const bool has_new_messages =
      frame.size() > sizeof(header) && header.sequence > received_sequence_;
  if (!has_new_messages || version == context_.active_version ||
      version == context_.previous_version) {
    return std::nullopt;
  }
  return version;
}

Result<> Session::accept_frame(ByteSpan frame) {
  ByteReader reader(frame);
  const auto header = reader.read<BatchHeader>();
  if (reader.has_failed()) {
    return make_error(EPROTO, "batch of {} bytes is truncated", frame.size());
  }
  TRY(accept_acknowledgement(header.acknowledged_sequence));
  return accept_batch(header.sequence, reader.get_remaining());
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
  if (batches_.get_batch_count() > sent_sequence_ - sequence) {
    batches_.retain_batches(sent_sequence_ - sequence);
    progress_tick_count_ = 0;
    responsive_tick_count_ =
        kResponsiveTickCount + (context_.is_large_cluster ? kLargeClusterTickCount : 0);
    retry_delay_ = kMinRetryDelay;
    if (probe_sequence_ != 0 && sequence >= probe_sequence_) {
      probe_sequence_ = 0;
      round_trip_time_ = context_.environment.loop.get_time() - probe_time_;
    }
  }
  return {};
}

Result<> Session::accept_batch(uint64_t sequence, ByteSpan messages) {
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
  // Validated first, so that a malformed batch delivers none of its messages.
  TRY(visit_messages(messages, [](Channel /*channel*/, ByteSpan /*payload*/) {}));
  TRY(visit_messages(messages, [this](Channel channel, ByteSpan payload) {
    context_.inbox.add_message(peer_.id, channel, payload);
  }));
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

void Session::renew_connection() {
  prepared_connection_.reset();
  if (link_task_.get_task_count() > 0) {
    restart_link(nullptr);
  }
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
    if (!is_process_dead_) {
      duration_before_refusal_ = get_link_failure().value_or(LinkFailure{}).duration;
    }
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
        CO_TRY(co_await connect_to_peer(context_.environment, context_.credentials, peer_.address));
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
  for (const ByteSpan batch : batches_.list_batches()) {
    connection->send({Buffer::copy_from(batch)});
  }
  co_return co_await receive_batches(*connection);
}

bool Session::handle_tick() {
  ++progress_tick_count_;
  ++connection_tick_count_;
  responsive_tick_count_ -= is_responsive() ? 1 : 0;
  if (in_use_tick_count_ > 0) {
    --in_use_tick_count_;
    monitored_tick_count_ -= monitored_tick_count_ > 0 ? 1 : 0;
    if (is_probe_due()) {
      send_probe_if_idle();
    }
  }
  if (size_to_acknowledge_ > 0 &&
      (std::exchange(is_acknowledgement_due_, true) || monitored_tick_count_ > 0)) {
    send_acknowledgement();
  }
  if (connection_ != nullptr && awaits_acknowledgement() &&
      std::min(progress_tick_count_, connection_tick_count_) > kStallTickCount) {
    replace_stalled_connection();
  } else if (replacement_ || replacement_task_.get_task_count() > 0) {
    replacement_task_.cancel_all();
    replacement_.reset();
  }
  return in_use_tick_count_ > 0 || awaits_acknowledgement() || is_responsive();
}

// The stalled connection stays until the new one is authenticated. On a congested link it is more
// likely to recover than the handshake is to succeed.
void Session::replace_stalled_connection() {
  if (replacement_) {
    prepared_connection_ = *std::exchange(replacement_, std::nullopt);
    restart_link(nullptr);
  } else if (replacement_task_.get_task_count() == 0) {
    count_probe("rpc.stalled_connection");
    replacement_task_.spawn(prepare_replacement());
  }
}

Task<> Session::prepare_replacement() {
  Result<std::unique_ptr<Connection>> connection = co_await run_with_timeout(
      context_.environment.loop, kHandshakeTimeout,
      connect_to_peer(context_.environment, context_.credentials, peer_.address));
  if (connection || connection.error().code != ETIMEDOUT) {
    replacement_ = connection ? std::move(*connection) : nullptr;
  }
}

bool Session::is_probe_due() const {
  if (monitored_tick_count_ > 0) {
    return progress_tick_count_ >=
           kMonitorProbeTickCount + (context_.is_large_cluster ? kLargeClusterTickCount : 0);
  }
  // Without probes, the next sender notices a failure. A deferred message leaves as one would.
  return progress_tick_count_ >= kProbeTickCount &&
         (!context_.is_large_cluster || !batches_.get_open_messages().empty());
}

void Session::mark_in_use() {
  in_use_tick_count_ = kInUseTickCount;
  context_.scheduler.schedule_tick(*this);
}

bool Session::awaits_acknowledgement() const {
  return batches_.get_batch_count() > 0 || is_abandoned_;
}

bool Session::has_unacknowledged_previous_version() const {
  if (batches_.get_batch_count() == 0) {
    return is_abandoned_;
  }
  const auto oldest = ByteReader(batches_.get_oldest_batch()).read<BatchHeader>();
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
                     .is_process_dead = is_process_dead_,
                     .duration_before_refusal = duration_before_refusal_};
}

void Session::save_state(StateWriter& writer) const {
  writer.write(sent_sequence_, received_sequence_, is_abandoned_, progress_tick_count_);
  batches_.save_state(writer);
}

void Session::restore_state(StateReader& reader, std::unique_ptr<Connection> authenticated) {
  reader.read_into(sent_sequence_, received_sequence_, is_abandoned_, progress_tick_count_);
  batches_.restore_state(reader);
  reader.require(batches_.get_batch_count() <= sent_sequence_, "a batch was never numbered");
  context_.scheduler.schedule_tick(*this);
  context_.scheduler.schedule_flush(*this);
  if (!is_abandoned_) {
    prepared_connection_ = std::move(authenticated);
    restart_link(nullptr);  // Sooner than the retry of the peer.
  }
}

}  // namespace rollfs
