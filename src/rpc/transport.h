// Messages between members, as the layers above rpc see them.
#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"

namespace rollfs {

enum class Channel : uint8_t {
  kMembership = 0,
  kLock = 1,
  kFileLock = 2,
  kWrite = 3,
  kGrowth = 4,
  kOpenFile = 5,
  kScratchTimes = 6,
  kSnapshot = 7,  // Only with disk format 2.
  kDirectoryTerm = 8
};

// Between two members, each message is delivered once and in order, across reconnections, for as
// long as both remain members. Messages to a NodeId that is not a member are discarded.
class Transport {
 public:
  // Returns an error for a malformed message, which the transport logs and counts. `message` is
  // valid during the call only.
  using Handler = std::function<Result<>(NodeId sender, ByteSpan message)>;

  static constexpr size_t kMaxMessageSize = size_t{1} << 20;

  virtual ~Transport() = default;

  // Copies `message` into the next batch for `receiver`, which may be this node. Never calls a
  // handler inline.
  virtual void send(NodeId receiver, Channel channel, ByteSpan message) = 0;
  // The same, but starts no batch for up to 1 s. The message keeps its order, so it leaves with the
  // next one for `receiver`, or after flush_deferred_messages().
  virtual void send_deferred(NodeId receiver, Channel channel, ByteSpan message) {
    send(receiver, channel, message);
  }
  virtual void flush_deferred_messages(NodeId /*receiver*/) {}
  // Messages that arrive before a channel has a handler wait for it. A null handler removes it.
  virtual void set_handler(Channel channel, Handler handler) = 0;

  // Has a value from a change of the active protocol version until no member has a message of the
  // earlier version in transit. Meanwhile, handlers receive messages of both versions.
  [[nodiscard]] virtual std::optional<ProtocolVersion> get_previous_version() const {
    return std::nullopt;
  }
};

}  // namespace rollfs
