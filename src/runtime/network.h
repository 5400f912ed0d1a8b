// The injected network: reliable, ordered connections that carry frames.
#pragma once

#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace rollfs {

class StateReader;
class StateWriter;

struct Address {
  std::string host;
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  [[nodiscard]] std::string to_string() const;
};

// Parses "HOST:PORT" or "[IPV6]:PORT".
Result<Address> parse_address(std::string_view text);

// Returns the error of Connection::receive() for a frame that exceeds the size limit.
Failure make_frame_size_error(size_t frame_size, size_t limit);

// Consumes frames without a copy, an allocation or a return from Connection::receive().
class FrameHandler {
 public:
  // Returns false to have receive() return `frame`, which is valid during the call only. Must not
  // destroy the connection.
  virtual bool try_handle_frame(ByteSpan frame) = 0;

 protected:
  ~FrameHandler() = default;
};

// Destruction closes the connection, after a best-effort delivery of the queued frames. Cancel a
// pending receive() first.
class Connection {
 public:
  // The frame size limit of a new connection, which suits a peer that has not authenticated.
  static constexpr size_t kInitialFrameSizeLimit = 4 * kKiB;

  virtual ~Connection() = default;

  // Queues one frame. The frames queued in one iteration of the event loop are sent together.
  // A failure is reported by receive().
  virtual void send(BufferList frame) = 0;
  // Sends a copy of one frame, for a caller that batches its output itself: a small frame leaves at
  // once and without an allocation.
  virtual void send_copy(ByteSpan frame) { send({Buffer::copy_from(frame)}); }
  // Returns the next frame. Fails once the connection is closed (ECONNRESET) or broken, or if the
  // frame exceeds the size limit (EMSGSIZE). One call at a time; cancelling it loses no frame.
  virtual Task<Result<Buffer>> receive() = 0;
  // Lets a pending receive() offer frames to `handler`. It may still return any frame instead.
  virtual void set_frame_handler(FrameHandler& handler) = 0;

  virtual void set_frame_size_limit(size_t size) = 0;
  // Returns the number of bytes that are queued for sending.
  [[nodiscard]] virtual size_t get_queued_size() const = 0;
  [[nodiscard]] virtual Address get_local_address() const = 0;
  // Declares the listening address of the peer of an accepted connection, for TrafficFilter.
  virtual void set_peer_address(const Address& /*address*/) {}
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<Result<std::unique_ptr<Connection>>> accept() = 0;
  // Includes the port that was assigned for port 0.
  [[nodiscard]] virtual Address get_address() const = 0;
  // Lets another process accept on the address, without a moment in which it refuses connections.
  virtual void save_state(StateWriter& writer) const = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;
  // The inverse of Listener::save_state().
  virtual Result<std::unique_ptr<Listener>> restore_listener(StateReader& reader) = 0;
  // Has no timeout of its own. Fails with ECONNREFUSED if the host has no listener on the port.
  virtual Task<Result<std::unique_ptr<Connection>>> connect(Address address) = 0;
};

}  // namespace rollfs
