// The negotiation and the frame tags, with a relay that alters the frames between the two ends.
#include "rpc/frame_cipher.h"
#include "rpc/handshake.h"
#include "rpc/messenger_fixture.h"
#include "rpc/wire_format.h"

namespace rollfs {
namespace {

using ConnectionResult = Result<std::unique_ptr<Connection>>;

class AuthenticatedConnectionTest : public testing::Test, protected FrameHandler {
 protected:
  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    return simulator_->run_task(process_, std::move(task), 1s);
  }

  // Returns nothing once `connection` is closed.
  Bytes take_frame(Connection& connection) {
    const Buffer frame = run_task(connection.receive()).value_or(Buffer());
    return {frame.get_span().begin(), frame.get_span().end()};
  }

  // Flips the lowest bit at `offset` of the greeting with the index `altered_index`. Returns
  // whether either end has completed the handshake.
  bool run_handshake(int altered_index = -1, size_t offset = 0) {
    std::optional<ConnectionResult> client;
    std::optional<ConnectionResult> server;
    WaitQueue finished;
    TaskScope tasks(environment_.loop);
    tasks.spawn(
        store_result(connect_to_peer(environment_, {kTestSecret}, address_), client, finished));
    to_client_ = run_task(listener_->accept()).value();
    to_server_ = run_task(environment_.network.connect(address_)).value();
    to_client_->set_frame_size_limit(2 * kMaxPeerFrameSize);
    tasks.spawn(store_result(authenticate_peer(run_task(listener_->accept()).value(),
                                               environment_.random, {kTestSecret}),
                             server, finished));
    for (int index = 0; index < 3; ++index) {
      Bytes frame = take_frame(index == 1 ? *to_server_ : *to_client_);
      if (index == altered_index) {
        frame.at(offset) ^= std::byte{1};
      }
      (index == 1 ? to_client_ : to_server_)->send_copy(frame);
    }
    simulator_->run_for(1s);
    client_ = client && *client ? std::move(**client) : nullptr;
    server_ = server && *server ? std::move(**server) : nullptr;
    return client_ || server_;
  }

  // Returns the frame that the client sends for `text`.
  Bytes sign_text(std::string_view text) {
    client_->send_copy(as_bytes(text));
    return take_frame(*to_client_);
  }

  Result<std::string> deliver_frame(ByteSpan frame) {
    to_server_->send_copy(frame);
    const Buffer payload = TRY(run_task(server_->receive()));
    return std::string(as_text(payload.get_span()));
  }

  bool try_handle_frame(ByteSpan frame) override {
    return offered_frames_.emplace_back(as_text(frame)) != "declined";
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  Address address_{"host", 1};
  SimulatedProcess& process_ = simulator_->add_process(address_.host);
  Environment environment_ = process_.get_environment();
  std::unique_ptr<Listener> listener_ = environment_.network.listen(address_).value();
  std::unique_ptr<Connection> client_, to_client_, to_server_, server_;
  std::vector<std::string> offered_frames_;
};

TEST_F(AuthenticatedConnectionTest, NoChangeOfAGreetingDowngradesTheConnection) {
  for (const auto& [index, size] :
       {std::pair(0, sizeof(ClientGreeting)), {1, sizeof(ServerGreeting)}}) {
    for (size_t offset = 0; offset < size; ++offset) {
      EXPECT_FALSE(run_handshake(index, offset)) << index << " " << offset;
    }
  }
}

TEST_F(AuthenticatedConnectionTest, CarriesFramesUpToTheSizeLimit) {
  ASSERT_TRUE(run_handshake());
  for (const size_t size : {0UL, 1UL, 32752UL, 32753UL, kMaxPeerFrameSize}) {
    const std::string text(size, 'x');
    EXPECT_TRUE(deliver_frame(sign_text(text)) == text) << size;
  }
  const Buffer part = Buffer::copy_from(as_bytes(std::string_view("ab")));
  client_->send({part, part});
  EXPECT_EQ(deliver_frame(take_frame(*to_client_)), "abab");
  EXPECT_EQ(get_error_code(deliver_frame(sign_text(std::string(kMaxPeerFrameSize + 1, 'x')))),
            EMSGSIZE);
}

TEST_F(AuthenticatedConnectionTest, RejectsEachFlippedByteAndTruncation) {
  ASSERT_TRUE(run_handshake());
  const Bytes frame = sign_text("message");
  for (size_t offset = 0; offset < frame.size(); ++offset) {
    Bytes altered = frame;
    altered[offset] ^= std::byte{0x80};
    EXPECT_EQ(get_error_code(deliver_frame(altered)), EPROTO) << offset;
    EXPECT_EQ(get_error_code(deliver_frame(ByteSpan(frame).first(offset))), EPROTO) << offset;
  }
}

TEST_F(AuthenticatedConnectionTest, RejectsSkippedRepeatedAndReflectedFrames) {
  ASSERT_TRUE(run_handshake());
  const Bytes first = sign_text("first");
  EXPECT_EQ(get_error_code(deliver_frame(sign_text("second"))), EPROTO);
  EXPECT_EQ(deliver_frame(first), "first");
  EXPECT_EQ(get_error_code(deliver_frame(first)), EPROTO);
  to_client_->send_copy(first);
  EXPECT_EQ(get_error_code(run_task(client_->receive())), EPROTO);
}

TEST_F(AuthenticatedConnectionTest, RejectsAFrameOfAnEarlierConnection) {
  ASSERT_TRUE(run_handshake());
  const Bytes frame = sign_text("message");
  ASSERT_TRUE(run_handshake());
  EXPECT_EQ(get_error_code(deliver_frame(frame)), EPROTO);
}

TEST_F(AuthenticatedConnectionTest, OffersOnlyAuthenticFramesToTheHandler) {
  ASSERT_TRUE(run_handshake());
  server_->set_frame_handler(*this);
  to_server_->send_copy(sign_text("first"));
  EXPECT_EQ(deliver_frame(sign_text("declined")), "declined");
  const Bytes frame = sign_text("last");
  to_server_->send_copy(frame);
  EXPECT_EQ(get_error_code(deliver_frame(frame)), EPROTO);
  EXPECT_THAT(offered_frames_, testing::ElementsAre("first", "declined", "last"));
}

// Release 1.2.1 never replaces a key.
TEST(FrameCipherTest, ReplacesOnlyAKeyOfAesGcm) {
  for (const FrameVersion version : {FrameVersion::kPoly1305, get_highest_frame_version()}) {
    FrameCipher sender(version, {});
    FrameCipher receiver(version, {});
    FrameCipher with_first_key(version, {});
    sender.finish_frame(FrameCipher::kMaxSizePerKey);
    receiver.finish_frame(FrameCipher::kMaxSizePerKey);
    with_first_key.finish_frame(1);
    Bytes payload(5);
    Bytes frame(payload.size() + sizeof(FrameTag));
    sender.seal_frame(payload, frame);
    EXPECT_TRUE(receiver.open_frame(frame, payload));
    EXPECT_EQ(with_first_key.open_frame(frame, payload), version != FrameVersion::kAes256Gcm);
  }
}

}  // namespace
}  // namespace rollfs
