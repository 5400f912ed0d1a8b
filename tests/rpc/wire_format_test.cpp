// The bytes on the wire, and the response to malformed ones. The test plays node 1 by hand.
#include <boost/algorithm/hex.hpp>

#include "rpc/messenger_fixture.h"
#include "rpc/protocol_version.h"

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

std::string set_frame_version(std::string hex, int version) {
  hex.back() = static_cast<char>('0' + version);
  return hex;
}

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
  expect_frame(set_frame_version(kVersionedGreeting, 3));
  send_frame(kNonce + "6500b22f38faa359af60658598c0efd089a681fae032e58a10be1459be2d36f4");
  expect_frame("c8aaa4a3a91c0670687e7925b11219ab0272aa9dc5fd5f6b7153cf18f4e64542");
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

TEST_F(WireFormatTest, EncryptsToGoldenBytesWithChaCha20) {
  open_connection();
  send_frame(set_frame_version(kVersionedGreeting, 2));
  expect_frame(set_frame_version(kVersionedNonce, 2) +
               "91ba6315e55560fe14ae100d11c6cf6fad1c17ede0d50231432b45763660701e");
  send_frame("618560c13793ff50731d2fa83b751a52d03d9da228a015fa4b8799b88b7b151a");
  send_frame("8fe35b81a2752ae4b17dd6b70159dbc211da9ac325a2d0407b11bbd879f2d6ae60c3c42fa9");
  expect_frame("7bce28187565195e806bece8b0ab5f7f1f");
  send_frame(
      "a6d67610f91f5025597e56ed3b923eb3eba1ef1d5161494c507bb2e6b87f76d34ea1aa342191883146bcbc");
  simulator_->run_for(10ms);
  EXPECT_THAT(nodes_[0].received[1], ElementsAre("hi"));
}

TEST_F(WireFormatTest, EncryptsToGoldenBytesWithAesGcm) {
  open_connection();
  send_frame(set_frame_version(kVersionedGreeting, 3));
  expect_frame(set_frame_version(kVersionedNonce, 3) +
               "e3b4709fe689d7cfe4bb8f2e48e388483babef4c7c212f677b9ee3b535aa5d30");
  send_frame("28b1702f940641832119b41590f139174aadfd7c8ce56412b25e69076cd18bc6");
  send_frame("680e025e02edc6933f714db311be4ea9304f18c968d4b07a1f7cebcfc5758407a3ec1353c1");
  expect_frame("cf3819a147fe9ece0f03d96af9422fde3c");
  send_frame(
      "5f8ca5e83a56ac6db480529f460244e07b89ccd4f48feb1a4dcac6daff97dd06ba58a30a511c4f1c975613");
  simulator_->run_for(10ms);
  EXPECT_THAT(nodes_[0].received[1], ElementsAre("hi"));
}

TEST_F(WireFormatTest, Protocol13RefusesAClientWithoutEncryption) {
  nodes_[0].messenger->set_identity(nodes_[0].peer.id, kProtocol13);
  exchange_greetings();
  expect_rejection(kClientProof);
  open_connection();
  send_frame(kVersionedGreeting);
  expect_rejection("e88e8af427ab56fea2f90abf5a6afdcbbffb07f735fe80fb9c26dc41d3841290");
}

TEST_F(WireFormatTest, Protocol13RefusesAServerWithoutEncryption) {
  nodes_[0].messenger->set_identity(nodes_[0].peer.id, kProtocol13);
  const std::unique_ptr<Listener> listener = get_network().listen(nodes_[1].peer.address).value();
  nodes_[0].send_text(nodes_[1], "hi");
  connection_ = run_task(listener->accept()).value();
  expect_rejection(kVersionedNonce +
                   "9503d12da8db2b2e60bba4cab420d09fb39aa3c6554e02a305a0b110f05344d7");
}

TEST_F(WireFormatTest, ChoosesItsHighestFrameVersionForANewerClient) {
  open_connection();
  send_frame(set_frame_version(kVersionedGreeting, 4));
  expect_frame(set_frame_version(kVersionedNonce, 3) +
               "799ffb0ce501d603212eaddc227c4c403f3f6b5942d04359b5ab2620d4e186ad");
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

TEST_F(WireFormatTest, SilentConnectionsAboveLimitDoNotDelayAPeer) {
  std::vector<Task<Result<>>> attempts;
  std::vector<std::unique_ptr<Connection>> connections;
  while (attempts.size() < 4200) {
    attempts.push_back(append_connection(connections));
  }
  ASSERT_OK(run_task(run_all(nodes_[1].process->get_environment().loop, std::move(attempts))));
  open_session();
  EXPECT_LT(simulator_->get_elapsed_time(), 5s);
}

TEST_F(WireFormatTest, ClosesSilentConnectionAfterHandshakeTimeout) {
  open_connection();
  EXPECT_EQ(get_error_code(run_task(connection_->receive())), ECONNRESET);
  EXPECT_GE(simulator_->get_elapsed_time(), 5s);
}

}  // namespace
}  // namespace rollfs
