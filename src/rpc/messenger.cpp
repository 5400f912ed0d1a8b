#include "rpc/messenger.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "base/work_counters.h"
#include "rpc/call.h"
#include "rpc/handshake.h"
#include "rpc/protocol_version.h"
#include "rpc/session.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Only the tests of the wire format use a version without it.
constexpr ProtocolFeature kEncryptionFeature{kProtocol13};

// The limit on accepted connections that belong to no session: handshakes and calls.
constexpr size_t kMaxPendingConnectionCount = 4096;
// The connection of a further inspection is closed. They never count against joins and sessions.
constexpr size_t kMaxInspectionCount = 32;
constexpr Duration kAcceptRetryDelay = 100ms;

Task<Result<Bytes>> reject_call() { co_return make_error(EAGAIN, "the node serves no calls yet"); }

struct Handshake : ListHook {
  WaitQueue ended;
};

class NetworkMessenger final : public Messenger {
 public:
  NetworkMessenger(Environment environment, const Secret& secret,
                   std::unique_ptr<Listener> listener)
      : loop_(environment.loop),
        listener_(std::move(listener)),
        inbox_(loop_, [this](NodeId id) { return id == context_.local_id || find_member(id); }),
        context_{.environment = environment,
                 .credentials = {secret},
                 .inbox = inbox_,
                 .scheduler = scheduler_} {
    tasks_.spawn(accept_connections());
  }

  [[nodiscard]] Address get_address() const override { return listener_->get_address(); }

  void set_secrets(const Secret& secret, const std::optional<Secret>& other_secret) override {
    const PeerCredentials previous = context_.credentials;
    context_.credentials.secret = secret;
    context_.credentials.other_secret = other_secret;
    if (has_retired_secret(previous)) {
      for (const MemberEntry& member : members_) {
        if (member.session) {
          member.session->renew_connection();
        }
      }
    }
  }

  void set_identity(NodeId id, ProtocolVersion active_version) override {
    CHECK(id.incarnation != 0 && (!has_identity() || id == context_.local_id));
    // A batch carries the version that its messages were encoded for.
    for (const MemberEntry& member : members_) {
      if (member.session) {
        member.session->flush_messages();
      }
    }
    if (has_identity() && active_version != context_.active_version) {
      context_.previous_version = context_.active_version;
    }
    context_.local_id = id;
    context_.active_version = active_version;
    context_.credentials.requires_encryption = has_feature(active_version, kEncryptionFeature);
    context_.view_changed.notify_all();
  }

  [[nodiscard]] std::optional<ProtocolVersion> get_previous_version() const override {
    return context_.previous_version;
  }

  [[nodiscard]] bool has_unacknowledged_previous_version() const override {
    return context_.previous_version &&
           std::ranges::any_of(members_, [](const MemberEntry& member) {
             return member.session && member.session->has_unacknowledged_previous_version();
           });
  }

  void retire_previous_version() override { context_.previous_version.reset(); }

  void set_members(const std::vector<PeerAddress>& members) override {
    CHECK(has_identity());
    std::vector<MemberEntry> entries;
    for (const PeerAddress& member : members) {
      if (member.id != context_.local_id) {
        entries.resize(std::max<size_t>(entries.size(), member.id.slot + 1));
        MemberEntry* previous = find_member(member.id);
        entries[member.id.slot] = {member, previous ? std::move(previous->session) : nullptr};
      }
    }
    members_ = std::move(entries);
    context_.is_large_cluster = members.size() > kMaxSmallClusterSize;
    context_.view_changed.notify_all();
  }

  void send(NodeId receiver, Channel channel, ByteSpan message) override {
    send_deferred(receiver, channel, message);
    flush_deferred_messages(receiver);
  }

  void flush_deferred_messages(NodeId receiver) override {
    if (const MemberEntry* member = find_member(receiver); member != nullptr && member->session) {
      member->session->schedule_flush();
    }
  }

  void send_deferred(NodeId receiver, Channel channel, ByteSpan message) override {
    CHECK(has_identity() && message.size() <= kMaxMessageSize);
    if (receiver == context_.local_id) {
      inbox_.add_message(receiver, channel, message);
    } else if (MemberEntry* member = find_member(receiver)) {
      ++get_work_counters().peer_messages;
      get_session(*member).add_message(channel, message);
    }
  }

  void set_handler(Channel channel, Handler handler) override {
    inbox_.set_handler(channel, std::move(handler));
  }

  Task<Result<Bytes>> call(Address address, Bytes request, Duration timeout) override {
    return run_with_timeout(loop_, timeout,
                            perform_call(context_.environment, context_.credentials,
                                         std::move(address), std::move(request)));
  }

  void set_call_handler(CallHandler handler) override {
    calls_.cancel_all();
    call_handler_ = std::move(handler);
  }

  Task<Result<Bytes>> inspect_peer(Address address, ByteSpan request, Duration timeout) override {
    return call(std::move(address), make_inspection_call(request), timeout);
  }

  void set_inspection_handler(CallHandler handler) override {
    inspections_.cancel_all();
    inspection_handler_ = std::move(handler);
  }

  void probe_peer(NodeId peer) override {
    if (MemberEntry* member = find_member(peer)) {
      get_session(*member).probe_link();
    }
  }

  [[nodiscard]] std::vector<LinkFailure> get_link_failures() const override {
    std::vector<LinkFailure> failures;
    for (const MemberEntry& member : members_) {
      if (const auto failure = member.session ? member.session->get_link_failure() : std::nullopt) {
        failures.push_back(*failure);
      }
    }
    return failures;
  }

  [[nodiscard]] Duration get_round_trip_time(NodeId peer) override {
    const MemberEntry* member = find_member(peer);
    return member != nullptr && member->session ? member->session->get_round_trip_time() : 0s;
  }

  [[nodiscard]] size_t get_responsive_peer_count() const override {
    return std::ranges::count_if(members_, [](const MemberEntry& member) {
      return member.session && member.session->is_responsive();
    });
  }

  void save_listener(StateWriter& writer) const override { listener_->save_state(writer); }

  void save_sessions(StateWriter& writer) const override {
    inbox_.save_state(writer);
    writer.write_count(std::ranges::count_if(
        members_, [](const MemberEntry& member) { return member.session != nullptr; }));
    for (const MemberEntry& member : members_) {
      if (member.session) {
        writer.write(member.peer.id);
        member.session->save_state(writer);
      }
    }
  }

  void restore_sessions(StateReader& reader, ConnectionsByAddress connections) override {
    inbox_.restore_state(reader);
    for (size_t count = reader.read_count(); count > 0; --count) {
      MemberEntry* member = find_member(reader.read<NodeId>());
      if (!reader.require(member != nullptr && !member->session, "a session has no member")) {
        return;
      }
      get_session(*member).restore_state(reader,
                                         std::move(connections[member->peer.address.to_string()]));
    }
  }

 private:
  struct MemberEntry {
    PeerAddress peer;                  // Its incarnation is 0 in an unused slot.
    std::unique_ptr<Session> session;  // Null until first used.
  };

  [[nodiscard]] bool has_identity() const { return context_.local_id.incarnation != 0; }

  [[nodiscard]] bool is_retired(const Secret& secret) const {
    return secret != context_.credentials.secret && secret != context_.credentials.other_secret;
  }

  [[nodiscard]] bool has_retired_secret(const PeerCredentials& credentials) const {
    return is_retired(credentials.secret) ||
           is_retired(credentials.other_secret.value_or(credentials.secret));
  }

  MemberEntry* find_member(NodeId id) {
    const bool is_listed =
        id.incarnation != 0 && id.slot < members_.size() && members_[id.slot].peer.id == id;
    return is_listed ? &members_[id.slot] : nullptr;
  }

  Session& get_session(MemberEntry& member) {
    if (!member.session) {
      member.session = std::make_unique<Session>(context_, member.peer);
    }
    return *member.session;
  }

  Task<> accept_connections() {
    while (true) {
      Result<std::unique_ptr<Connection>> connection = co_await listener_->accept();
      if (!connection) {
        log_warning("peer listener: {}", connection.error().to_string());
        co_await sleep_for(loop_, kAcceptRetryDelay);
      } else if (try_admit_connection()) {
        tasks_.spawn(serve_connection(std::move(*connection)));
      }
    }
  }

  // At the limit, ends the oldest handshake, so that idle connections cannot keep a peer out.
  bool try_admit_connection() {
    if (tasks_.get_task_count() + calls_.get_task_count() <= kMaxPendingConnectionCount) {
      return true;
    }
    count_probe("rpc.too_many_connections");
    if (handshakes_.empty()) {
      return false;
    }
    Handshake& oldest = handshakes_.front();
    oldest.unlink();
    oldest.ended.notify_all();
    return true;
  }

  Task<> serve_connection(std::unique_ptr<Connection> connection) {
    if (const Result<> result = co_await dispatch_request(std::move(connection)); !result) {
      log_connection_error("an incoming peer connection", result.error());
    }
  }

  // Replaces `connection` with the authenticated one.
  Task<Result<Buffer>> receive_request(std::unique_ptr<Connection>& connection) {
    const Secret secret = context_.credentials.secret;
    connection = CO_TRY(co_await authenticate_peer(
        std::move(connection), context_.environment.random, context_.credentials));
    Result<Buffer> request = co_await connection->receive();
    if (is_retired(secret)) {
      co_return make_error(EAGAIN, "the secret was rotated during the handshake");
    }
    co_return request;
  }

  Task<Result<Buffer>> run_handshake(std::unique_ptr<Connection>& connection) {
    std::optional<Result<Buffer>> request;
    Handshake handshake;
    handshakes_.push_back(handshake);
    TaskScope scope(loop_);
    scope.spawn_inline(store_result(receive_request(connection), request, handshake.ended));
    if (!request) {
      co_await handshake.ended.wait_until(loop_.get_time() + kHandshakeTimeout);
    }
    co_return request ? std::move(*request) : make_error(ETIMEDOUT);
  }

  Task<Result<>> dispatch_request(std::unique_ptr<Connection> connection) {
    const Buffer frame = CO_TRY(co_await run_handshake(connection));
    ByteReader reader(frame.get_span());
    const auto type = reader.read<RequestType>();
    if (type == RequestType::kSession) {
      const auto request = CO_TRY(decode_peer_frame<SessionRequest>(frame, "session request"));
      co_return co_await accept_session(std::move(connection), request);
    }
    if (type != RequestType::kCall) {
      co_return make_error(EPROTO, "unknown request type {}", static_cast<int>(type));
    }
    dispatch_call(std::move(connection), reader.get_remaining());
    co_return {};
  }

  void dispatch_call(std::unique_ptr<Connection> connection, ByteSpan payload) {
    if (!as_text(payload).starts_with(as_text(kInspectionPrefix))) {
      calls_.spawn(answer_call(
          loop_, std::move(connection),
          call_handler_ ? call_handler_(Bytes(payload.begin(), payload.end())) : reject_call()));
    } else if (inspections_.get_task_count() < kMaxInspectionCount) {
      const Bytes request(payload.begin() + kInspectionPrefix.size(), payload.end());
      inspections_.spawn(
          answer_call(loop_, std::move(connection),
                      inspection_handler_ ? inspection_handler_(request) : reject_call()));
    }
  }

  // Nothing is lost if this times out: the peer keeps its batches and connects again.
  Task<Result<>> accept_session(std::unique_ptr<Connection> connection, SessionRequest request) {
    const NodeId sender{request.sender_slot, request.sender_incarnation};
    const NodeId receiver{request.receiver_slot, request.receiver_incarnation};
    const auto is_for_other_node = [&] { return has_identity() && receiver != context_.local_id; };
    const auto is_view_stale = [&] { return !is_for_other_node() && !find_member(sender); };

    const PeerCredentials credentials = context_.credentials;
    if (is_view_stale()) {
      count_probe("rpc.stale_view");
    }
    const TimePoint deadline = loop_.get_time() + kViewWaitTimeout;
    while (is_view_stale()) {
      if (!co_await context_.view_changed.wait_until(deadline)) {
        co_return make_error(ENOENT, "node {} (incarnation {}) is not a member", sender.slot,
                             sender.incarnation);
      }
    }
    if (has_retired_secret(credentials)) {
      co_return make_error(EAGAIN, "the secret was rotated during the wait for the view");
    }
    if (is_for_other_node()) {
      connection->send({encode_peer_frame(SessionResponse::kOtherIncarnation)});
    } else {
      get_session(*find_member(sender)).adopt_connection(std::move(connection));
    }
    co_return {};
  }

  EventLoop& loop_;
  std::unique_ptr<Listener> listener_;
  Inbox inbox_;
  SessionScheduler scheduler_{loop_};
  SessionContext context_;
  std::vector<MemberEntry> members_;  // Indexed by slot, without this node.
  CallHandler call_handler_;
  CallHandler inspection_handler_;
  TaskScope calls_{loop_};
  TaskScope inspections_{loop_};
  IntrusiveList<Handshake> handshakes_;  // Of incoming connections, oldest first.
  TaskScope tasks_{loop_};
};

}  // namespace

Result<std::unique_ptr<Messenger>> Messenger::create(Environment environment, const Secret& secret,
                                                     const Address& listen_address) {
  std::unique_ptr<Listener> listener = TRY(environment.network.listen(listen_address));
  return std::make_unique<NetworkMessenger>(environment, secret, std::move(listener));
}

Result<std::unique_ptr<Messenger>> Messenger::restore_listener(Environment environment,
                                                               const Secret& secret,
                                                               StateReader& reader) {
  std::unique_ptr<Listener> listener = TRY(environment.network.restore_listener(reader));
  return std::make_unique<NetworkMessenger>(environment, secret, std::move(listener));
}

}  // namespace rollfs
