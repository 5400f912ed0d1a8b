// Answers INIT once the volume is known. The kernel sends no other request before that.
#pragma once

#include <optional>

#include "base/saved_state.h"
#include "fuse/protocol/handshake.h"
#include "fuse/protocol/request.h"

namespace rollfs {

class Filesystem;

class InitResponder {
 public:
  explicit InitResponder(FuseChannel channel) : channel_(channel) {}

  // Fails if the kernel is unsuitable for any volume, so that the node does not join.
  Result<> accept_request(const Request& request);
  // Does nothing unless a request is pending.
  void send_reply(const Filesystem& filesystem, uint64_t mount_flags);

  // Returns nothing before the reply.
  [[nodiscard]] std::optional<KernelProtocol> get_protocol() const { return protocol_; }
  void save_state(StateWriter& writer) const { writer.write(protocol_); }
  void restore_state(StateReader& reader) { reader.read_into(protocol_); }

 private:
  struct PendingInit {
    uint64_t request_id = 0;
    fuse_init_in offer;
  };

  FuseChannel channel_;
  std::optional<PendingInit> pending_init_;
  std::optional<KernelProtocol> protocol_;
};

}  // namespace rollfs
