#include "runtime/tcp_connection.h"

#include <sys/socket.h>

#include <array>
#include <climits>

#include "base/copy_bytes.h"
#include "runtime/socket_address.h"

namespace rollfs {
namespace {

constexpr size_t kReadBufferSize = 64 * kKiB;
constexpr size_t kMaxDirectFrameSize = 4 * kKiB;

MutableByteSpan as_mutable_bytes(Le32& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

iovec make_io_vector(ByteSpan bytes) {
  return {.iov_base = const_cast<std::byte*>(bytes.data()), .iov_len = bytes.size()};
}

}  // namespace

TcpConnection::TcpConnection(EventLoop& loop, TcpContext& context, WatchedSocket socket)
    : loop_(loop),
      context_(context),
      socket_(std::move(socket)),
      unfilled_prefix_(as_mutable_bytes(incoming_size_)),
      writer_(loop) {
  context_.sockets.insert(socket_.descriptor.get());
}

TcpConnection::~TcpConnection() {
  write_frames();
  context_.sockets.erase(socket_.descriptor.get());
}

FileDescriptor TcpConnection::release_socket() {
  context_.sockets.erase(socket_.descriptor.get());
  return std::exchange(socket_, {}).descriptor;
}

Address TcpConnection::get_local_address() const {
  return get_socket_address(socket_.descriptor.get());
}

void TcpConnection::send(BufferList frame) {
  const size_t size = get_total_size(frame);
  CHECK(size <= UINT32_MAX);
  queued_size_ += sizeof(Le32) + size;
  send_queue_.push_back({.size = static_cast<uint32_t>(size), .buffers = std::move(frame)});
  if (!is_linked() && writer_.get_task_count() == 0) {
    context_.unflushed_connections.push_back(*this);
  }
}

void TcpConnection::send_copy(ByteSpan frame) {
  size_t sent_size = 0;
  if (queued_size_ == 0 && frame.size() <= kMaxDirectFrameSize) {
    std::array<std::byte, sizeof(Le32) + kMaxDirectFrameSize> output;
    const Le32 prefix = static_cast<uint32_t>(frame.size());
    copy_bytes(frame, copy_bytes(as_bytes(prefix), output.begin()));
    const size_t size = sizeof(prefix) + frame.size();
    // write_frames() handles a failure.
    sent_size =
        std::max<ssize_t>(::send(socket_.descriptor.get(), output.data(), size, MSG_NOSIGNAL), 0);
    if (sent_size == size) {
      return;
    }
  }
  send({Buffer::copy_from(frame)});
  discard_sent_bytes(sent_size);
}

void TcpConnection::flush_frames() {
  unlink();
  if (!write_frames()) {
    writer_.spawn_inline(write_when_writable());
  }
}

Task<> TcpConnection::write_when_writable() {
  do {
    co_await socket_.watch->writable.wait();
  } while (!write_frames());
}

bool TcpConnection::write_frames() {
  while (!send_queue_.empty()) {
    std::array<iovec, IOV_MAX> storage;
    const std::span<iovec> vectors = gather_unsent_bytes(storage);
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t sent_size = ::sendmsg(socket_.descriptor.get(), &message, MSG_NOSIGNAL);
    if (sent_size >= 0) {
      discard_sent_bytes(sent_size);
    } else if (errno == EAGAIN) {
      return false;
    } else {
      // receive() then returns the frames that have already arrived, and fails.
      ::shutdown(socket_.descriptor.get(), SHUT_RDWR);
      discard_sent_bytes(queued_size_);
    }
  }
  return true;
}

std::span<iovec> TcpConnection::gather_unsent_bytes(std::span<iovec> vectors) const {
  size_t vector_count = 0;
  size_t skip_size = front_sent_size_;
  const auto add_bytes = [&](ByteSpan bytes) {
    if (skip_size >= bytes.size()) {
      skip_size -= bytes.size();
    } else if (vector_count < vectors.size()) {
      vectors[vector_count++] = make_io_vector(bytes.subspan(std::exchange(skip_size, 0)));
    }
  };
  for (const OutgoingFrame& frame : send_queue_) {
    add_bytes(as_bytes(frame.size));
    for (const Buffer& buffer : frame.buffers) {
      add_bytes(buffer.get_span());
    }
    if (vector_count == vectors.size()) {
      break;
    }
  }
  return vectors.first(vector_count);
}

void TcpConnection::discard_sent_bytes(size_t size) {
  queued_size_ -= size;
  front_sent_size_ += size;
  while (!send_queue_.empty() && front_sent_size_ >= sizeof(Le32) + send_queue_.front().size) {
    front_sent_size_ -= sizeof(Le32) + send_queue_.front().size;
    send_queue_.pop_front();
  }
}

Task<Result<Buffer>> TcpConnection::receive() {
  while (true) {
    offer_frames();
    const bool is_complete = CO_TRY(decode_frame());
    if (is_complete) {
      unfilled_prefix_ = as_mutable_bytes(incoming_size_);
      co_return *std::exchange(incoming_frame_, std::nullopt);
    }
    // At most one read per iteration, so that a fast sender cannot starve the other tasks.
    co_await (socket_.watch->may_be_readable ? loop_.wait_for_iteration_end()
                                             : socket_.watch->readable.wait());
    CO_TRY(read_socket());
  }
}

void TcpConnection::offer_frames() {
  if (frame_handler_ == nullptr || unfilled_prefix_.size() != sizeof(Le32)) {
    return;
  }
  for (ByteReader reader(buffered_input_);; buffered_input_ = reader.get_remaining()) {
    const ByteSpan frame = reader.read_bytes(reader.read<Le32>());
    if (reader.has_failed() || frame.size() > frame_size_limit_ ||
        !frame_handler_->try_handle_frame(frame)) {
      return;
    }
  }
}

Result<bool> TcpConnection::decode_frame() {
  if (!incoming_frame_) {
    unfilled_prefix_ = copy_buffered_input(unfilled_prefix_);
    if (!unfilled_prefix_.empty()) {
      return false;
    }
    if (incoming_size_ > frame_size_limit_) {
      return make_frame_size_error(incoming_size_, frame_size_limit_);
    }
    unfilled_frame_ = incoming_frame_.emplace(Buffer::allocate(incoming_size_)).get_mutable_span();
  }
  unfilled_frame_ = copy_buffered_input(unfilled_frame_);
  return unfilled_frame_.empty();
}

MutableByteSpan TcpConnection::copy_buffered_input(MutableByteSpan output) {
  const size_t size = std::min(output.size(), buffered_input_.size());
  std::copy_n(buffered_input_.begin(), size, output.begin());
  buffered_input_ = buffered_input_.subspan(size);
  if (buffered_input_.empty() && !read_buffer_.empty()) {
    context_.spare_read_buffer = std::exchange(read_buffer_, {});
  }
  return output.subspan(size);
}

// Reads the rest of the incoming frame in place, and whatever follows into the read buffer.
Result<> TcpConnection::read_socket() {
  Buffer& spare = context_.spare_read_buffer;
  if (spare.empty()) {
    spare = Buffer::allocate(kReadBufferSize);
  }
  std::array vectors = {make_io_vector(unfilled_frame_), make_io_vector(spare.get_span())};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t result =
      unfilled_frame_.empty()
          ? ::recv(socket_.descriptor.get(), vectors[1].iov_base, vectors[1].iov_len, 0)
          : ::recvmsg(socket_.descriptor.get(), &message, 0);
  if (result == 0 || (result < 0 && errno != EAGAIN)) {
    return make_error(result == 0 ? ECONNRESET : errno);
  }
  const size_t read_size = std::max<ssize_t>(result, 0);
  // A short read drains the socket, but does not report an end of stream behind the data.
  socket_.watch->may_be_readable =
      read_size == unfilled_frame_.size() + spare.size() || socket_.watch->has_hangup;

  const size_t in_place_size = std::min(read_size, unfilled_frame_.size());
  unfilled_frame_ = unfilled_frame_.subspan(in_place_size);
  read_buffer_ = std::exchange(spare, {});
  buffered_input_ = read_buffer_.get_span().first(read_size - in_place_size);
  return {};
}

}  // namespace rollfs
