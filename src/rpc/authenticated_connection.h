// Encryption, integrity and replay protection for the frames that follow the handshake.
#pragma once

#include "rpc/frame_cipher.h"
#include "runtime/network.h"

namespace rollfs {

// The keys must differ from each other, and from those of every other connection.
struct FrameKeys {
  FrameKey send_key;
  FrameKey receive_key;
};

// Appends a FrameTag to each frame. receive() fails with EPROTO for a frame that is not, unchanged,
// the next one that the other end has sent. The frame size limit excludes the tag.
std::unique_ptr<Connection> create_authenticated_connection(std::unique_ptr<Connection> connection,
                                                            FrameVersion version,
                                                            const FrameKeys& keys);

}  // namespace rollfs
