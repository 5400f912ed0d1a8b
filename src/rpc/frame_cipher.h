// Encrypts and authenticates the frames in one direction of a connection.
#pragma once

#include <sodium.h>

#include "base/units.h"
#include "rpc/wire_format.h"

namespace rollfs {

using FrameKey = std::array<std::byte, 32>;

// Returns the highest version that this CPU can use.
FrameVersion get_highest_frame_version();

class FrameCipher {
 public:
  // A key of AES-GCM is replaced after this many bytes, far below its limit.
  static constexpr uint64_t kMaxSizePerKey = 16 * kMiB;

  // `version` is not kUnauthenticated.
  FrameCipher(FrameVersion version, const FrameKey& key);

  // These two concern the current frame, which is one FrameTag longer than its payload.
  void seal_frame(ByteSpan payload, MutableByteSpan frame) const;
  // Returns false if `frame` is not authentic.
  [[nodiscard]] bool open_frame(ByteSpan frame, MutableByteSpan payload) const;
  // Makes the next frame the current one.
  void finish_frame(size_t frame_size);

 private:
  void expand_key();

  FrameVersion version_;
  uint64_t frame_index_ = 0;
  uint64_t size_under_key_ = 0;
  FrameKey key_;
  crypto_aead_aes256gcm_state expanded_key_{};
};

}  // namespace rollfs
