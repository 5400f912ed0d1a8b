// The socket on which the processes of a live upgrade exchange messages and descriptors.
#pragma once

#include "base/saved_state.h"
#include "runtime/reactor.h"

namespace rollfs {

// daemon/upgrade/handover_protocol.h has their contents.
enum class HandoverMessageType : uint32_t {
  kHello = 1,
  kMountDescription = 2,
  kNodeDescription = 3,
  kNodeState = 4,
  kMountState = 5,
  kAcceptance = 6,
  kRefusal = 7,
  kCommit = 8,
  kSupervisorState = 9,
};

struct HandoverMessage {
  HandoverMessageType type{};
  SavedState content;
};

// The framing is the same in every handover format. The calls block the thread, because the event
// loop must not run while a saved state is in transit. They fail with ETIMEDOUT after `timeout`,
// and with EPIPE if the other process has closed its end.
class HandoverChannel {
 public:
  static Result<std::pair<HandoverChannel, HandoverChannel>> create_pair();
  explicit HandoverChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  Result<> send_message(HandoverMessageType type, const SavedState& content, Duration timeout);
  // Fails with EBADMSG if the bytes are not a message.
  Result<HandoverMessage> receive_message(Duration timeout);
  // Returns when a message has begun to arrive or the channel is closed. The event loop runs.
  Task<Result<>> wait_until_readable(Reactor& reactor);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

 private:
  Result<> send_bytes(ByteSpan bytes, std::span<const FileDescriptor> descriptors,
                      TimePoint deadline);
  // Appends the descriptors that accompany the bytes.
  Result<> receive_bytes(MutableByteSpan bytes, std::vector<FileDescriptor>& descriptors,
                         TimePoint deadline);
  // Returns when a call that has just failed can be repeated.
  Result<> wait_for_retry(int16_t events, TimePoint deadline);

  FileDescriptor socket_;
};

}  // namespace rollfs
