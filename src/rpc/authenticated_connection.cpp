#include "rpc/authenticated_connection.h"

#include <sodium.h>

namespace rollfs {
namespace {

// A larger frame is copied to the heap instead of the stack.
constexpr size_t kMaxStackFrameSize = 4 * kKiB;

struct FrameNonce {
  Le32 zero;
  Le64 frame_index;
};
static_assert(sizeof(FrameNonce) == crypto_aead_chacha20poly1305_ietf_NPUBBYTES);
static_assert(sizeof(FrameKeys::Key) == crypto_aead_chacha20poly1305_ietf_KEYBYTES);
static_assert(sizeof(FrameTag) == crypto_aead_chacha20poly1305_ietf_ABYTES);

// `payload` is the associated data, and the plaintext is empty.
FrameTag compute_tag(const FrameKeys::Key& key, uint64_t frame_index, ByteSpan payload) {
  const FrameNonce nonce{.zero = 0, .frame_index = frame_index};
  unsigned char empty_text = 0;
  FrameTag tag;
  crypto_aead_chacha20poly1305_ietf_encrypt(
      reinterpret_cast<unsigned char*>(tag.data()), nullptr, &empty_text, 0,
      reinterpret_cast<const unsigned char*>(payload.data()), payload.size(), nullptr,
      reinterpret_cast<const unsigned char*>(&nonce),
      reinterpret_cast<const unsigned char*>(key.data()));
  return tag;
}

class AuthenticatedConnection final : public Connection, private FrameHandler {
 public:
  AuthenticatedConnection(std::unique_ptr<Connection> connection, const FrameKeys& keys)
      : connection_(std::move(connection)), keys_(keys) {}

  void send(BufferList frame) override {
    if (frame.size() != 1) {
      Bytes payload;
      for (const Buffer& buffer : frame) {
        append_bytes(payload, buffer.get_span());
      }
      frame = {Buffer::copy_from(payload)};
    }
    frame.push_back(Buffer::copy_from(sign_next_frame(frame.front().get_span())));
    connection_->send(std::move(frame));
  }

  void send_copy(ByteSpan payload) override {
    std::array<std::byte, kMaxStackFrameSize> frame;
    const size_t frame_size = payload.size() + sizeof(FrameTag);
    if (frame_size > frame.size()) {
      send({Buffer::copy_from(payload)});
      return;
    }
    std::ranges::copy(sign_next_frame(payload), std::ranges::copy(payload, frame.begin()).out);
    connection_->send_copy(ByteSpan(frame).first(frame_size));
  }

  Task<Result<Buffer>> receive() override {
    const Buffer frame = CO_TRY(co_await connection_->receive());
    if (!is_next_frame(frame.get_span())) {
      co_return make_error(EPROTO, "frame {} of {} bytes has a wrong authentication tag",
                           received_frame_count_, frame.size());
    }
    ++received_frame_count_;
    co_return frame.slice(0, frame.size() - sizeof(FrameTag));
  }

  void set_frame_handler(FrameHandler& handler) override {
    frame_handler_ = &handler;
    connection_->set_frame_handler(*this);
  }

  void set_frame_size_limit(size_t size) override {
    connection_->set_frame_size_limit(size + sizeof(FrameTag));
  }
  [[nodiscard]] size_t get_queued_size() const override { return connection_->get_queued_size(); }
  [[nodiscard]] Address get_local_address() const override {
    return connection_->get_local_address();
  }
  void set_peer_address(const Address& address) override { connection_->set_peer_address(address); }

 private:
  // receive() verifies a frame again if it is not handled here.
  bool try_handle_frame(ByteSpan frame) override {
    if (!is_next_frame(frame) ||
        !frame_handler_->try_handle_frame(frame.first(frame.size() - sizeof(FrameTag)))) {
      return false;
    }
    ++received_frame_count_;
    return true;
  }

  FrameTag sign_next_frame(ByteSpan payload) {
    return compute_tag(keys_.send_key, sent_frame_count_++, payload);
  }

  [[nodiscard]] bool is_next_frame(ByteSpan frame) const {
    if (frame.size() < sizeof(FrameTag)) {
      return false;
    }
    const FrameTag expected = compute_tag(keys_.receive_key, received_frame_count_,
                                          frame.first(frame.size() - sizeof(FrameTag)));
    return sodium_memcmp(expected.data(), frame.last(expected.size()).data(), expected.size()) == 0;
  }

  std::unique_ptr<Connection> connection_;
  FrameHandler* frame_handler_ = nullptr;
  FrameKeys keys_;
  uint64_t sent_frame_count_ = 0;
  uint64_t received_frame_count_ = 0;
};

}  // namespace

std::unique_ptr<Connection> create_authenticated_connection(std::unique_ptr<Connection> connection,
                                                            const FrameKeys& keys) {
  return std::make_unique<AuthenticatedConnection>(std::move(connection), keys);
}

}  // namespace rollfs
