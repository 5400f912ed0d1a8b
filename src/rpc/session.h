// The reliable, ordered message stream between this node and one member.
#pragma once

#include "rpc/batch_log.h"
#include "rpc/inbox.h"
#include "rpc/messenger.h"
#include "rpc/session_scheduler.h"

namespace rollfs {

// How long a connection waits for this node to load the view that the peer already uses.
inline constexpr Duration kViewWaitTimeout = 3s;

// The state that the sessions of one Messenger share.
struct SessionContext {
  Environment environment;
  PeerCredentials credentials;
  Inbox& inbox;
  SessionScheduler& scheduler;
  NodeId local_id;  // Its incarnation is 0 until it is known.
  ProtocolVersion active_version;
  std::optional<ProtocolVersion> previous_version;  // See Transport::get_previous_version().
  WaitQueue view_changed;
  bool is_large_cluster = false;  // See kMaxSmallClusterSize.
};

// Numbers its batches and keeps each until it is acknowledged, so it outlives any connection. From
// its first use on, it keeps one connection established.
class Session final : private SessionScheduler::Client, private FrameHandler {
 public:
  Session(SessionContext& context, PeerAddress peer);

  // Without schedule_flush(), the message replaces the next probe.
  void add_message(Channel channel, ByteSpan message);
  void schedule_flush() { context_.scheduler.schedule_flush(*this); }
  // Ends the current batch now instead of at the end of the iteration.
  void flush_messages();
  // See Messenger::probe_peer().
  void probe_link();
  // Continues on an authenticated connection from the peer, or closes it. If both nodes connect at
  // once, both keep the connection of the lower NodeId.
  void adopt_connection(std::unique_ptr<Connection> connection);
  // Replaces the connection, if there is one. No message is lost.
  void renew_connection();

  [[nodiscard]] std::optional<LinkFailure> get_link_failure() const;
  [[nodiscard]] bool has_unacknowledged_previous_version() const;
  [[nodiscard]] bool is_responsive() const { return responsive_tick_count_ > 0; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

  // The connection is not part of the state: the restored session continues on `authenticated`,
  // or opens a connection if that is null or fails.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader, std::unique_ptr<Connection> authenticated);

 private:
  // Sending.
  void flush_output() override;
  [[nodiscard]] BatchHeader make_header(uint64_t sequence) const;
  // Numbers and sends the pending messages, or a probe if there are none.
  void seal_batch();
  void send_probe();
  void send_probe_if_idle();
  void send_acknowledgement();
  void record_acknowledgement();
  void request_acknowledgement();
  void abandon_link();

  // Receiving.
  Task<Result<>> receive_batches(Connection& connection);
  bool try_handle_frame(ByteSpan frame) override;
  // Returns the protocol version that this node must have before it can accept `frame`.
  [[nodiscard]] std::optional<ProtocolVersion> find_missing_version(ByteSpan frame) const;
  // Accepting a malformed frame again fails in the same way.
  Result<> accept_frame(ByteSpan frame);
  Task<Result<>> wait_for_version(ProtocolVersion version);
  Result<> accept_acknowledgement(uint64_t sequence);
  Result<> accept_batch(uint64_t sequence, ByteSpan messages);

  // The connection.
  void restart_link(std::unique_ptr<Connection> accepted);
  Task<> maintain_link(std::unique_ptr<Connection> accepted);
  Task<Result<std::unique_ptr<Connection>>> open_connection();
  Task<Result<>> connect_and_serve();
  Task<Result<>> serve_connection(std::unique_ptr<Connection> connection);

  // Time is counted in ticks, so the message path reads no clock and sets no timer, and a pause of
  // this process is not blamed on the peer.
  bool handle_tick() override;
  void replace_stalled_connection();
  Task<> prepare_replacement();
  [[nodiscard]] bool is_probe_due() const;
  void mark_in_use();
  [[nodiscard]] bool awaits_acknowledgement() const;

  // Each message touches the members up to `is_acknowledgement_urgent_`.
  SessionContext& context_;
  Connection* connection_ = nullptr;  // Owned by serve_connection().
  BatchLog batches_;                  // The last sealed one is `sent_sequence_`.
  uint64_t sent_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  uint64_t probe_sequence_ = 0;     // Of the unanswered probe that was sent at `probe_time_`, or 0.
  size_t size_to_acknowledge_ = 0;  // Received since the last acknowledgement was sent.
  Duration retry_delay_;

  uint64_t progress_tick_count_ = 0;    // Since a round trip last started or completed.
  uint64_t connection_tick_count_ = 0;  // Since `connection_` was established.
  uint8_t in_use_tick_count_ = 0;       // Remaining until the link is idle.
  uint8_t monitored_tick_count_ = 0;    // Remaining of the effect of probe_link().
  uint8_t responsive_tick_count_ = 0;   // Remaining until the last round trip is too old.

  bool is_abandoned_ = false;  // Messages were dropped, so the stream can never continue.
  bool is_initiator_ = false;  // This node is opening, or has opened, the connection.
  bool is_process_dead_ = false;
  Duration duration_before_refusal_{};
  bool is_acknowledgement_due_ = false;  // At the next tick.
  bool is_acknowledgement_urgent_ = false;

  TimePoint probe_time_;
  Duration round_trip_time_{};
  PeerAddress peer_;
  std::unique_ptr<Connection> prepared_connection_;  // For the next open_connection().
  // For a stalled connection. It is null if the handshake has failed other than by its timeout.
  std::optional<std::unique_ptr<Connection>> replacement_;
  TaskScope link_task_;
  TaskScope replacement_task_;
};

}  // namespace rollfs
