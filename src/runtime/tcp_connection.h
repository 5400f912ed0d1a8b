// Length-prefixed frames on a non-blocking TCP socket.
#pragma once

#include <sys/uio.h>

#include <boost/container/deque.hpp>
#include <set>

#include "base/file_descriptor.h"
#include "runtime/reactor.h"

namespace rollfs {

class TcpConnection;

// The state that the connections of one reactor share.
struct TcpContext {
  IntrusiveList<TcpConnection> unflushed_connections;
  std::set<int> sockets;     // Of all connections.
  Buffer spare_read_buffer;  // Borrowed for each read, so that an idle connection holds none.
};

// Members are destroyed in reverse order, so the watch ends before the descriptor closes.
struct WatchedSocket {
  FileDescriptor descriptor;
  std::unique_ptr<DescriptorWatch> watch;
};

class TcpConnection final : public Connection, public ListHook {
 public:
  TcpConnection(EventLoop& loop, TcpContext& context, WatchedSocket socket);
  ~TcpConnection() override;

  void send(BufferList frame) override;
  void send_copy(ByteSpan frame) override;
  Task<Result<Buffer>> receive() override;
  void set_frame_handler(FrameHandler& handler) override { frame_handler_ = &handler; }
  void set_frame_size_limit(size_t size) override { frame_size_limit_ = size; }
  [[nodiscard]] size_t get_queued_size() const override { return queued_size_; }
  [[nodiscard]] Address get_local_address() const override;

  // Writes the queued frames, and leaves the list of unflushed connections.
  void flush_frames();
  // Gives up the socket of a connection that has no queued frame and no unread input.
  FileDescriptor release_socket();

 private:
  struct OutgoingFrame {
    Le32 size;
    BufferList buffers;
  };

  // Returns false if the socket buffer filled up first.
  bool write_frames();
  Task<> write_when_writable();
  // Describes the first unsent bytes in `vectors`, and returns the entries used.
  std::span<iovec> gather_unsent_bytes(std::span<iovec> vectors) const;
  void discard_sent_bytes(size_t size);

  // Offers the complete frames at the start of the buffered input, until the handler refuses one.
  void offer_frames();
  // Moves buffered input into the incoming frame. Returns true once the frame is complete.
  Result<bool> decode_frame();
  // Fills `output` from the buffered input as far as possible, and returns the unfilled rest.
  MutableByteSpan copy_buffered_input(MutableByteSpan output);
  Result<> read_socket();

  EventLoop& loop_;
  TcpContext& context_;
  WatchedSocket socket_;

  size_t queued_size_ = 0;

  FrameHandler* frame_handler_ = nullptr;
  size_t frame_size_limit_ = kInitialFrameSizeLimit;
  Buffer read_buffer_;
  ByteSpan buffered_input_;  // The undecoded part of `read_buffer_`.
  Le32 incoming_size_ = 0;
  MutableByteSpan unfilled_prefix_;  // The end of `incoming_size_`.
  std::optional<Buffer> incoming_frame_;
  MutableByteSpan unfilled_frame_;  // The end of `incoming_frame_`.

  boost::container::deque<OutgoingFrame> send_queue_;
  size_t front_sent_size_ = 0;  // Of the first queued frame, including its prefix.
  TaskScope writer_;            // Has a task while the socket buffer is full.
};

}  // namespace rollfs
