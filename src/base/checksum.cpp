#include "base/checksum.h"

#ifdef __x86_64__
#include <nmmintrin.h>
#include <wmmintrin.h>
#endif

#include <array>
#include <cstring>

namespace rollfs {
namespace {

// Polynomials are bit-reflected: bit 31 is the coefficient of x^0.
constexpr uint32_t kPolynomial = 0x82f63b78;

// Returns `value` * x^`exponent` modulo the polynomial.
constexpr uint32_t multiply_by_power(uint32_t value, size_t exponent) {
  for (size_t index = 0; index < exponent; ++index) {
    value = (value >> 1U) ^ ((value & 1U) != 0 ? kPolynomial : 0);
  }
  return value;
}

constexpr std::array<uint32_t, 256> kByteRemainders = [] {
  std::array<uint32_t, 256> remainders{};
  for (uint32_t byte = 0; byte < remainders.size(); ++byte) {
    remainders[byte] = multiply_by_power(byte, 8);
  }
  return remainders;
}();

#ifdef __x86_64__
// The CRC instruction has a latency of 3 cycles, so three stripes are computed side by side. They
// cover all but one word of a sector.
constexpr size_t kStripeSize = 168;

uint64_t load_word(ByteSpan bytes, size_t offset) {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof(word));
  return word;
}

// Returns `remainder` as it is after `kByteCount` zero bytes.
template <size_t kByteCount>
[[gnu::target("sse4.2,pclmul")]] uint64_t append_zeros(uint64_t remainder) {
  // The reflected product contributes x^1, and the reduction x^32.
  constexpr int64_t kFactor = multiply_by_power(1U << 31U, (8 * kByteCount) - 33);
  const __m128i product = _mm_clmulepi64_si128(_mm_cvtsi64_si128(static_cast<int64_t>(remainder)),
                                               _mm_cvtsi64_si128(kFactor), 0);
  return _mm_crc32_u64(0, _mm_cvtsi128_si64(product));
}

[[gnu::target("sse4.2,pclmul")]] uint32_t compute_x86_checksum(ByteSpan bytes,
                                                               uint32_t prefix_checksum) {
  uint64_t remainder = ~prefix_checksum;
  for (; bytes.size() >= 3 * kStripeSize; bytes = bytes.subspan(3 * kStripeSize)) {
    uint64_t second = 0;
    uint64_t third = 0;
    for (size_t offset = 0; offset < kStripeSize; offset += sizeof(uint64_t)) {
      remainder = _mm_crc32_u64(remainder, load_word(bytes, offset));
      second = _mm_crc32_u64(second, load_word(bytes, kStripeSize + offset));
      third = _mm_crc32_u64(third, load_word(bytes, (2 * kStripeSize) + offset));
    }
    remainder =
        append_zeros<2 * kStripeSize>(remainder) ^ append_zeros<kStripeSize>(second) ^ third;
  }
  for (; bytes.size() >= sizeof(uint64_t); bytes = bytes.subspan(sizeof(uint64_t))) {
    remainder = _mm_crc32_u64(remainder, load_word(bytes, 0));
  }
  for (const std::byte byte : bytes) {
    remainder = _mm_crc32_u8(remainder, static_cast<uint8_t>(byte));
  }
  return ~static_cast<uint32_t>(remainder);
}
#endif

}  // namespace

uint32_t compute_checksum(ByteSpan bytes, uint32_t prefix_checksum) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("pclmul")) {
    return compute_x86_checksum(bytes, prefix_checksum);
  }
#endif
  return compute_portable_checksum(bytes, prefix_checksum);
}

uint32_t compute_portable_checksum(ByteSpan bytes, uint32_t prefix_checksum) {
  uint32_t remainder = ~prefix_checksum;
  for (const std::byte byte : bytes) {
    remainder =
        (remainder >> 8U) ^ kByteRemainders[(remainder & 0xffU) ^ static_cast<uint8_t>(byte)];
  }
  return ~remainder;
}

}  // namespace rollfs
