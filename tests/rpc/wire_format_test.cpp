// The bytes on the wire, and the response to malformed ones. The test plays node 1 by hand.
#include <boost/algorithm/hex.hpp>

#include "rpc/messenger_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Frames in hexadecimal; spaces are ignored. The proofs were computed with Python's hmac module.
const std::string kNonce(64, 'a');
const std::string kClientGreeting = "524f4c4c52504331" + kNonce;
const std::string kServerProof = "e5bd1b72afbd8b19528cdeaa5d77d67468b7e943cd7a5e4e88b293057851f8ce";
const std::string kClientProof = "4d06ee44e2f8da3494933dfca9a76f782112af302ece749b7962cce4f0fef19e";
// With kNonce, the test plays a release without frame tags. This one has frame version 1.
const std::string kVersionedNonce = std::string(48, 'a') + "524f4c4c4d4143 01";
const std::string kVersionedGreeting = "524f4c4c52504331" + kVersionedNonce;
const std::string kSessionRequest = "01 0100 0b00000000000000 0000 0a00000000000000";
const std::string kFirstBatchHeader = "0100 0000 0100000000000000 0000000000000000";
const std::string kMessageHi = "01 02000000 6869";

class ConstantRandom final : public Random {
 public:
  void fill_bytes(MutableByteSpan output) override { std::ranges::fill(output, std::byte{0xaa}); }
};

std::string decode_hex(std::string text) {
  std::erase(text, ' ');
  return boost::algorithm::unhex(text);
}

class WireFormatTest : public MessengerFixture {
 protected:
  WireFormatTest() {
    start_cluster(2);
    nodes_[0].messenger.reset();
    nodes_[1].messenger.reset();
    const Environment environment = nodes_[0].process->get_environment();
    nodes_[0].start_messenger({environment.loop, environment.network, random_});
    install_view(nodes_[0]);
  }
  ~WireFormatTest() override { nodes_[0].messenger.reset(); }

  Network& get_network() { return nodes_[1].process->get_environment().network; }

  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    return simulator_->run_task(*nodes_[1].process, std::move(task), 10s);
  }

  void send_frame(const std::string& hex) {
    connection_->send({Buffer::copy_from(as_bytes(std::string_view(decode_hex(hex))))});
  }

  void expect_frame(std::string hex) {
    std::erase(hex, ' ');
    const Result<Buffer> frame = run_task(connection_->receive());
    ASSERT_OK(frame);
    EXPECT_EQ(boost::algorithm::hex_lower(std::string(as_text(frame->get_span()))), hex);
  }

  void open_connection() {
    connection_ = run_task(get_network().connect(nodes_[0].peer.address)).value();
  }

  Task<Result<>> append_connection(std::vector<std::unique_ptr<Connection>>& connections) {
    auto connection = CO_TRY(co_await get_network().connect(nodes_[0].peer.address));
    connections.push_back(std::move(connection));
    co_return {};
  }

  void exchange_greetings() {
    open_connection();
    send_frame(kClientGreeting);
    expect_frame(kNonce + kServerProof);
  }

  void complete_handshake() {
    exchange_greetings();
    send_frame(kClientProof);
  }

  void open_session() {
    complete_handshake();
    send_frame(kSessionRequest);
    expect_frame("00");
  }

  void expect_rejection(const std::string& hex) {
    SCOPED_TRACE(hex.substr(0, 100));
    const uint64_t previous_count = probes_.get_count("rpc.invalid_input");
    send_frame(hex);
    Result<Buffer> frame;
    while (frame) {
      frame = run_task(connection_->receive());
    }
    EXPECT_EQ(get_error_code(frame), ECONNRESET);
    EXPECT_EQ(probes_.get_count("rpc.invalid_input"), previous_count + 1);
    EXPECT_THAT(nodes_[0].received, IsEmpty());
  }

  ConstantRandom random_;
  std::unique_ptr<Connection> connection_;
};

TEST_F(WireFormatTest, InitiatorSendsGoldenBytesAndOneBatchPerIteration) {
  const std::unique_ptr<Listener> listener = get_network().listen(nodes_[1].peer.address).value();
  nodes_[0].send_text(nodes_[1], "hi");
  nodes_[0].send_text(nodes_[1], "", Channel::kMembership);
  connection_ = run_task(listener->accept()).value();
  expect_frame(kVersionedGreeting);
  send_frame(kNonce + "3e3c94ddef72e1e0491ca878f23db34f222d5f67d348d101b977a9fe3692f494");
  expect_frame("81d8f049689858ea9529d87698e51b3bd4b1d7a1fb542c355e5f161495cf4177");
  expect_frame("01 0000 0a00000000000000 0100 0b00000000000000");
  send_frame("00");
  expect_frame(kFirstBatchHeader + kMessageHi + "00 00000000");
}

// The tags were computed with OpenSSL.
TEST_F(WireFormatTest, AppendsGoldenTagsUnderFrameVersion1) {
  open_connection();
  send_frame(kVersionedGreeting);
  expect_frame(kVersionedNonce +
               "dfe627f03ad7e73d9b3a6b6e87b5f835ad92f19da7ff34a72dac3873973a7db3");
  send_frame("e88e8af427ab56fea2f90abf5a6afdcbbffb07f735fe80fb9c26dc41d3841290");
  send_frame(kSessionRequest + "50e3d082ee7666ec9f5fb3a46537258a");
  expect_frame("00 159619dc29e2dab0748d04d167071f01");
  send_frame(kFirstBatchHeader + kMessageHi + "aed7a845bf5177d5d460a21c7efee191");
  expect_frame("0100 0000 0000000000000000 0100000000000000 d8d577b2e4fc160a0ec1e656e5b83f9c");
  EXPECT_THAT(std::exchange(nodes_[0].received, {})[1], ElementsAre("hi"));
  expect_rejection("0100 0000 0200000000000000 0000000000000000" + kMessageHi);
}

TEST_F(WireFormatTest, ChoosesItsHighestFrameVersionForANewerClient) {
  open_connection();
  send_frame(kVersionedGreeting.substr(0, kVersionedGreeting.size() - 1) + "2");
  expect_frame(kVersionedNonce +
               "fa5301d255013af3ff2d8b87442352276a6b7e15838175b8208ef0db5a7e425e");
}

TEST_F(WireFormatTest, AcknowledgesAloneOrWithReply) {
  open_session();
  send_frame(kFirstBatchHeader + kMessageHi);
  expect_frame("0100 0000 0000000000000000 0100000000000000");

  nodes_[0].messenger->set_handler(Channel::kLock, [&](NodeId sender, ByteSpan text) -> Result<> {
    nodes_[0].messenger->send(sender, Channel::kLock, text);
    return {};
  });
  send_frame("0100 0000 0200000000000000 0000000000000000" + kMessageHi);
  expect_frame("0100 0000 0100000000000000 0200000000000000" + kMessageHi);
}

TEST_F(WireFormatTest, RetransmitsAndDeduplicatesAfterReconnection) {
  nodes_[0].send_text(nodes_[1], "hi");
  simulator_->run_for(1ms);
  for (int attempt = 0; attempt < 2; ++attempt) {
    open_session();
    expect_frame(kFirstBatchHeader + kMessageHi);
    send_frame(kFirstBatchHeader + kMessageHi);
    expect_frame("0100 0000 0000000000000000 0100000000000000");
  }
  EXPECT_THAT(nodes_[0].received[1], ElementsAre("hi"));
}

TEST_F(WireFormatTest, LabelsBatchWithVersionThatWasActiveAtSend) {
  open_session();
  nodes_[0].send_text(nodes_[1], "hi");
  nodes_[0].messenger->set_identity(nodes_[0].peer.id, {.major = 2, .minor = 3});
  nodes_[0].send_text(nodes_[1], "hi");
  expect_frame(kFirstBatchHeader + kMessageHi);
  expect_frame("0200 0300 0200000000000000 0000000000000000" + kMessageHi);
}

TEST_F(WireFormatTest, RefusesSessionForOtherIncarnation) {
  complete_handshake();
  send_frame("01 0100 0b00000000000000 0000 0900000000000000");
  expect_frame("01");
}

Task<Result<Bytes>> echo_request(Bytes request) {
  if (request.empty()) {
    co_return make_error(EINVAL, "no");
  }
  co_return request;
}

TEST_F(WireFormatTest, AnswersCallWithGoldenBytes) {
  nodes_[0].messenger->set_call_handler(echo_request);
  complete_handshake();
  send_frame("02 6869");
  expect_frame("00000000 6869");
  complete_handshake();
  send_frame("02");
  expect_frame("16000000 6e6f");
}

TEST_F(WireFormatTest, RejectsMalformedGreeting) {
  for (const std::string& frame : {std::string(), kSessionRequest, kClientGreeting + "00",
                                   "524f4c4c52504332" + kNonce, std::string(10000, '0')}) {
    open_connection();
    expect_rejection(frame);
  }
}

TEST_F(WireFormatTest, RejectsWrongProof) {
  for (const std::string& frame : {kServerProof, kNonce, kSessionRequest, std::string()}) {
    exchange_greetings();
    expect_rejection(frame);
  }
}

TEST_F(WireFormatTest, RejectsMalformedRequest) {
  for (const std::string& frame :
       {std::string(), std::string("03"), std::string("01 0100"), kSessionRequest + "00"}) {
    complete_handshake();
    expect_rejection(frame);
  }
}

TEST_F(WireFormatTest, RejectsMalformedBatchAndRecovers) {
  const std::string valid_batch = kFirstBatchHeader + kMessageHi;
  for (const std::string& frame : {
           std::string("0100"),                                         // Truncated header.
           valid_batch + "01 02",                                       // Truncated message header.
           valid_batch + "01 ffffffff 00",                              // Truncated message.
           valid_batch + "ff 00000000",                                 // Unknown channel.
           "0100 0000 0200000000000000 0000000000000000" + kMessageHi,  // Sequence gap.
           "0100 0000 0000000000000000 0000000000000000" + kMessageHi,  // No sequence number.
           "0100 0000 0100000000000000 6300000000000000" + kMessageHi,  // Batch 99 was not sent.
           "0900 0000 0100000000000000 0000000000000000" + kMessageHi,  // Version 9.0.
           valid_batch + std::string(2 * kMiB, '0'),                    // Too large.
       }) {
    open_session();
    expect_rejection(frame);
  }
  open_session();
  send_frame(valid_batch);
  simulator_->run_for(10ms);
  EXPECT_THAT(nodes_[0].received[1], ElementsAre("hi"));
}

TEST_F(WireFormatTest, RefusesConnectionsAboveLimitUntilSilentOnesTimeOut) {
  const uint64_t previous_count = probes_.get_count("rpc.too_many_connections");
  std::vector<Task<Result<>>> attempts;
  std::vector<std::unique_ptr<Connection>> connections;
  constexpr size_t kConnectionCount = 4200;
  attempts.reserve(kConnectionCount);
  for (size_t count = 0; count < kConnectionCount; ++count) {
    attempts.push_back(append_connection(connections));
  }
  ASSERT_OK(run_task(run_all(nodes_[1].process->get_environment().loop, std::move(attempts))));
  simulator_->run_for(6s);
  EXPECT_GT(probes_.get_count("rpc.too_many_connections"), previous_count);
  open_session();
}

TEST_F(WireFormatTest, ClosesSilentConnectionAfterHandshakeTimeout) {
  open_connection();
  EXPECT_EQ(get_error_code(run_task(connection_->receive())), ECONNRESET);
  EXPECT_GE(simulator_->get_elapsed_time(), 5s);
}

}  // namespace
}  // namespace rollfs
