#include "rpc/frame_cipher.h"

namespace rollfs {
namespace {

struct FrameNonce {
  Le32 zero;
  Le64 frame_index;
};
static_assert(sizeof(FrameNonce) == crypto_aead_chacha20poly1305_ietf_NPUBBYTES);
static_assert(sizeof(FrameNonce) == crypto_aead_aes256gcm_NPUBBYTES);
static_assert(sizeof(FrameKey) == crypto_aead_chacha20poly1305_ietf_KEYBYTES);
static_assert(sizeof(FrameKey) == crypto_aead_aes256gcm_KEYBYTES);
static_assert(sizeof(FrameTag) == crypto_aead_chacha20poly1305_ietf_ABYTES);
static_assert(sizeof(FrameTag) == crypto_aead_aes256gcm_ABYTES);

const unsigned char* as_input(ByteSpan bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* as_output(MutableByteSpan bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

}  // namespace

FrameVersion get_highest_frame_version() {
  CHECK(sodium_init() >= 0);  // Detects the features of the CPU.
  return crypto_aead_aes256gcm_is_available() != 0 ? FrameVersion::kAes256Gcm
                                                   : FrameVersion::kChaCha20Poly1305;
}

FrameCipher::FrameCipher(FrameVersion version, const FrameKey& key) : version_(version), key_(key) {
  expand_key();
}

void FrameCipher::expand_key() {
  if (version_ == FrameVersion::kAes256Gcm) {
    crypto_aead_aes256gcm_beforenm(&expanded_key_, as_input(key_));
  }
}

void FrameCipher::seal_frame(ByteSpan payload, MutableByteSpan frame) const {
  const FrameNonce packed_nonce{.zero = 0, .frame_index = frame_index_};
  const unsigned char* nonce = as_input(as_bytes(packed_nonce));
  if (version_ == FrameVersion::kAes256Gcm) {
    crypto_aead_aes256gcm_encrypt_afternm(as_output(frame), nullptr, as_input(payload),
                                          payload.size(), nullptr, 0, nullptr, nonce,
                                          &expanded_key_);
    return;
  }
  const ByteSpan associated =
      payload.first(version_ == FrameVersion::kPoly1305 ? payload.size() : 0);
  const size_t offset = associated.size();
  std::copy(associated.begin(), associated.end(), frame.begin());
  crypto_aead_chacha20poly1305_ietf_encrypt(
      as_output(frame.subspan(offset)), nullptr, as_input(payload.subspan(offset)),
      payload.size() - offset, as_input(associated), offset, nullptr, nonce, as_input(key_));
}

bool FrameCipher::open_frame(ByteSpan frame, MutableByteSpan payload) const {
  const FrameNonce packed_nonce{.zero = 0, .frame_index = frame_index_};
  const unsigned char* nonce = as_input(as_bytes(packed_nonce));
  if (version_ == FrameVersion::kAes256Gcm) {
    return crypto_aead_aes256gcm_decrypt_afternm(as_output(payload), nullptr, nullptr,
                                                 as_input(frame), frame.size(), nullptr, 0, nonce,
                                                 &expanded_key_) == 0;
  }
  const ByteSpan associated = frame.first(version_ == FrameVersion::kPoly1305 ? payload.size() : 0);
  const size_t offset = associated.size();
  std::copy(associated.begin(), associated.end(), payload.begin());
  return crypto_aead_chacha20poly1305_ietf_decrypt(
             as_output(payload.subspan(offset)), nullptr, nullptr, as_input(frame.subspan(offset)),
             frame.size() - offset, as_input(associated), offset, nonce, as_input(key_)) == 0;
}

void FrameCipher::finish_frame(size_t frame_size) {
  ++frame_index_;
  size_under_key_ += frame_size;
  if (version_ == FrameVersion::kAes256Gcm && size_under_key_ >= kMaxSizePerKey) {
    size_under_key_ = 0;
    const FrameKey previous_key = key_;
    crypto_hash_sha256(as_output(key_), as_input(previous_key), previous_key.size());
    expand_key();
  }
}

}  // namespace rollfs
