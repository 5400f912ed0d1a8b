#include "rpc/authenticated_connection.h"

namespace rollfs {
namespace {

// A larger frame is copied to the heap instead of the stack.
constexpr size_t kMaxStackFrameSize = 32 * kKiB;

size_t get_payload_size(ByteSpan frame) {
  return frame.size() - std::min(frame.size(), sizeof(FrameTag));
}

class AuthenticatedConnection final : public Connection, private FrameHandler {
 public:
  AuthenticatedConnection(std::unique_ptr<Connection> connection, FrameVersion version,
                          const FrameKeys& keys)
      : connection_(std::move(connection)),
        send_cipher_(version, keys.send_key),
        receive_cipher_(version, keys.receive_key) {}

  void send(BufferList frame) override {
    if (frame.size() == 1) {
      send_copy(frame.front().get_span());
      return;
    }
    Bytes payload;
    for (const Buffer& buffer : frame) {
      append_bytes(payload, buffer.get_span());
    }
    send_copy(payload);
  }

  void send_copy(ByteSpan payload) override {
    const size_t frame_size = payload.size() + sizeof(FrameTag);
    if (frame_size > kMaxStackFrameSize) {
      Buffer frame = Buffer::allocate(frame_size);
      send_cipher_.seal_frame(payload, frame.get_mutable_span());
      connection_->send({std::move(frame)});
    } else {
      std::array<std::byte, kMaxStackFrameSize> storage;
      const MutableByteSpan frame = MutableByteSpan(storage).first(frame_size);
      send_cipher_.seal_frame(payload, frame);
      connection_->send_copy(frame);
    }
    send_cipher_.finish_frame(frame_size);
  }

  Task<Result<Buffer>> receive() override {
    const Buffer frame = CO_TRY(co_await connection_->receive());
    Buffer payload = Buffer::allocate(get_payload_size(frame.get_span()));
    if (!receive_cipher_.open_frame(frame.get_span(), payload.get_mutable_span())) {
      co_return make_error(EPROTO, "a frame of {} bytes has a wrong authentication tag",
                           frame.size());
    }
    receive_cipher_.finish_frame(frame.size());
    co_return payload;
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
  // receive() opens a frame again if it is not handled here, so this must not change it.
  bool try_handle_frame(ByteSpan frame) override {
    if (frame.size() > kMaxStackFrameSize) {
      return false;
    }
    std::array<std::byte, kMaxStackFrameSize> storage;
    const MutableByteSpan payload = MutableByteSpan(storage).first(get_payload_size(frame));
    if (!receive_cipher_.open_frame(frame, payload) || !frame_handler_->try_handle_frame(payload)) {
      return false;
    }
    receive_cipher_.finish_frame(frame.size());
    return true;
  }

  std::unique_ptr<Connection> connection_;
  FrameHandler* frame_handler_ = nullptr;
  FrameCipher send_cipher_;
  FrameCipher receive_cipher_;
};

}  // namespace

std::unique_ptr<Connection> create_authenticated_connection(std::unique_ptr<Connection> connection,
                                                            FrameVersion version,
                                                            const FrameKeys& keys) {
  return std::make_unique<AuthenticatedConnection>(std::move(connection), version, keys);
}

}  // namespace rollfs
