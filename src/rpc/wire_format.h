// The frames of the peer protocol, as specified in docs/design/wire-protocol.md.
#pragma once

#include <array>

#include "base/buffer.h"
#include "base/copy_bytes.h"
#include "base/node_id.h"
#include "base/result.h"
#include "rpc/transport.h"

namespace rollfs {

using Proof = std::array<std::byte, 32>;
using FrameTag = std::array<std::byte, 16>;

// The protection of the frames that follow the handshake. Each connection negotiates it.
enum class FrameVersion : uint8_t {
  kUnauthenticated = 0,
  kPoly1305 = 1,  // Authenticates only.
  kChaCha20Poly1305 = 2,
  kAes256Gcm = 3,  // Three times as fast for small frames, but needs AES-NI.
};

inline constexpr std::array<char, 7> kFrameVersionMarker = {'R', 'O', 'L', 'L', 'M', 'A', 'C'};

// Unless it has kFrameVersionMarker, all of it is random, which means kUnauthenticated.
struct Nonce {
  std::array<std::byte, 24> random_bytes;
  std::array<char, 7> marker;
  FrameVersion frame_version;  // The highest one of the client, or the choice of the server.
};

// The last character is the version of the handshake, which precedes any version negotiation.
inline constexpr std::array<char, 8> kPeerMagic = {'R', 'O', 'L', 'L', 'R', 'P', 'C', '1'};

struct ClientGreeting {
  std::array<char, 8> magic = kPeerMagic;
  Nonce nonce{};
};
static_assert(sizeof(ClientGreeting) == 40);

// The client answers with its own Proof.
struct ServerGreeting {
  Nonce nonce{};
  Proof proof{};
};
static_assert(sizeof(ServerGreeting) == 64);

// The first byte of the first frame after the handshake.
enum class RequestType : uint8_t { kSession = 1, kCall = 2 };

struct SessionRequest {
  RequestType type = RequestType::kSession;
  Le16 sender_slot;
  Le64 sender_incarnation;
  Le16 receiver_slot;
  Le64 receiver_incarnation;
};
static_assert(sizeof(SessionRequest) == 21);

enum class SessionResponse : uint8_t { kAccepted = 0, kOtherIncarnation = 1 };

// Followed by the response, or by the error message if `error_code` is not 0.
struct CallResponseHeader {
  Le32 error_code;
};
static_assert(sizeof(CallResponseHeader) == 4);

// Followed by messages. A numbered batch without messages is a probe.
struct BatchHeader {
  Le16 major_version;
  Le16 minor_version;
  Le64 sequence;               // Counts from 1; 0 in a batch that only acknowledges.
  Le64 acknowledged_sequence;  // The sender has received every batch up to this one.
};
static_assert(sizeof(BatchHeader) == 20);

// Followed by `size` bytes.
struct MessageHeader {
  Channel channel;
  Le32 size;
};
static_assert(sizeof(MessageHeader) == 5);

inline constexpr size_t kChannelCount = static_cast<size_t>(Channel::kDirectoryTerm) + 1;
// Applies after the handshake.
inline constexpr size_t kMaxPeerFrameSize =
    sizeof(BatchHeader) + sizeof(MessageHeader) + Transport::kMaxMessageSize;

// Returns `header` followed by `payload`.
template <Packed T>
Buffer encode_peer_frame(const T& header, ByteSpan payload = {}) {
  Buffer frame = Buffer::allocate(sizeof(T) + payload.size());
  const auto output = copy_bytes(as_bytes(header), frame.get_mutable_span().begin());
  copy_bytes(payload, output);
  return frame;
}

// Decodes a frame that consists of one T, which `name` describes in the error.
template <Packed T>
Result<T> decode_peer_frame(const Buffer& frame, std::string_view name) {
  if (frame.size() != sizeof(T)) {
    return make_error(EPROTO, "{} has {} bytes, expected {}", name, frame.size(), sizeof(T));
  }
  return ByteReader(frame.get_span()).read<T>();
}

}  // namespace rollfs
