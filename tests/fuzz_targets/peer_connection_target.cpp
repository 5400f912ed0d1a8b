// The frames of a peer connection, into a Messenger. The records of an input are the frames.
#include "fuzz_targets/fuzz_target.h"
#include "rpc/handshake.h"
#include "rpc/messenger.h"
#include "rpc/protocol_version.h"
#include "rpc/wire_format.h"
#include "sim/simulator.h"
#include "support/probe_counter.h"

namespace rollfs {
namespace {

constexpr Secret kSecret{std::byte{1}};
const PeerAddress kNode{{0, 1}, {"node", 1}};
const PeerAddress kPeer{{1, 2}, {"peer", 1}};

enum class PeerRole : uint8_t { kClient, kServer };

Task<Result<Bytes>> echo_call(Bytes request) { co_return request; }

class PeerConnectionRun {
 public:
  PeerConnectionRun() {
    messenger_->set_identity(kNode.id, kProtocol13);
    messenger_->set_members({kNode, kPeer});
    messenger_->set_handler(Channel::kLock, [this](NodeId sender, ByteSpan message) -> Result<> {
      ++delivery_count_;
      messenger_->send(sender, Channel::kLock, message);
      return {};
    });
    const auto handle_call = [this](Bytes request) {
      ++delivery_count_;
      return echo_call(std::move(request));
    };
    messenger_->set_call_handler(handle_call);
    messenger_->set_inspection_handler(handle_call);
  }

  // Returns how often the Messenger has called the layers above it, or waited for a view.
  size_t send_frames(ByteSpan input, PeerRole role, bool has_secret) {
    const auto connection = simulator_->run_task(peer_, open_connection(role, has_secret)).value();
    for (const Bytes& frame : split_records(input)) {
      connection->send({Buffer::copy_from(frame)});
      simulator_->run_for(1ms);
    }
    simulator_->run_for(kHandshakeTimeout + 1s);
    return delivery_count_ + probes_.get_count("rpc.stale_view");
  }

 private:
  Task<Result<std::unique_ptr<Connection>>> open_connection(PeerRole role, bool has_secret) {
    const Environment environment = peer_.get_environment();
    if (role == PeerRole::kClient) {
      co_return co_await (has_secret ? connect_to_peer(environment, {kSecret}, kNode.address)
                                     : environment.network.connect(kNode.address));
    }
    const auto listener = CO_TRY(environment.network.listen(kPeer.address));
    messenger_->probe_peer(kPeer.id);
    auto connection = CO_TRY(co_await listener->accept());
    if (has_secret) {
      co_return co_await authenticate_peer(std::move(connection), environment.random, {kSecret});
    }
    co_return connection;
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedProcess& node_ = simulator_->add_process(kNode.address.host);
  SimulatedProcess& peer_ = simulator_->add_process(kPeer.address.host);
  std::unique_ptr<Messenger> messenger_ =
      Messenger::create(node_.get_environment(), kSecret, kNode.address).value();
  size_t delivery_count_ = 0;
  ProbeCounter probes_;
};

// No input of a peer without the secret may reach a handler.
FuzzTarget make_role_target(PeerRole role, bool has_secret, std::vector<Bytes> seeds) {
  const auto run_input = [=](ByteSpan input) -> Result<> {
    const size_t delivery_count = PeerConnectionRun().send_frames(input, role, has_secret);
    CHECK(has_secret || delivery_count == 0);
    if (has_secret && delivery_count == 0) {
      return make_error(EPROTO, "no message was delivered");
    }
    return {};
  };
  return {run_input, std::move(seeds)};
}

Bytes encode_batch(uint64_t sequence, uint64_t acknowledged_sequence) {
  return concatenate_bytes(BatchHeader{1, 0, sequence, acknowledged_sequence},
                           MessageHeader{Channel::kLock, 1}, uint8_t{7},
                           MessageHeader{Channel::kMembership, 0});
}

}  // namespace

FuzzTarget make_peer_connection_target() {
  const Bytes batches = join_records({encode_batch(1, 0), encode_batch(2, 1), encode_batch(2, 1)});
  const Bytes request = concatenate_bytes(SessionRequest{
      RequestType::kSession, kPeer.id.slot, kPeer.id.incarnation, 0, kNode.id.incarnation});
  const Bytes client_session = join_records({request, batches});
  const Bytes server_session =
      join_records({concatenate_bytes(SessionResponse::kAccepted), batches});
  const Bytes call = concatenate_bytes(RequestType::kCall, Le32(1));
  const Bytes inspection = concatenate_bytes(RequestType::kCall, Le32(0), Le32(1));
  const Bytes client_handshake =
      join_records({concatenate_bytes(ClientGreeting{}), concatenate_bytes(Proof{})});
  return combine_targets({
      make_role_target(PeerRole::kClient, true, {client_session, call, inspection}),
      make_role_target(PeerRole::kServer, true, {server_session}),
      make_role_target(PeerRole::kClient, false,
                       {client_session, concatenate_bytes(client_handshake, client_session),
                        concatenate_bytes(client_handshake, call),
                        concatenate_bytes(client_handshake, inspection)}),
      make_role_target(PeerRole::kServer, false,
                       {join_records({concatenate_bytes(ServerGreeting{}), server_session})}),
  });
}

}  // namespace rollfs
