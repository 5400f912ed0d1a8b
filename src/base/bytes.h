// Byte sequences and little-endian encoding.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace rollfs {

using Bytes = std::vector<std::byte>;
using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

// Unaligned little-endian integers: a struct of these has no padding.
using Le16 = boost::endian::little_uint16_t;
using Le32 = boost::endian::little_uint32_t;
using Le64 = boost::endian::little_uint64_t;
using LeSigned64 = boost::endian::little_int64_t;

// A type whose memory representation is its encoding on every platform.
template <typename T>
concept Packed = std::has_unique_object_representations_v<T> && alignof(T) == 1;

template <Packed T>
ByteSpan as_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

inline ByteSpan as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline void append_bytes(Bytes& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

template <Packed T>
void append_packed(Bytes& output, const T& value) {
  append_bytes(output, as_bytes(value));
}

// Decodes untrusted input. A read past the end yields zeros and makes has_failed() true, so a
// decoder checks once, after its last read and in the condition of any loop.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : remaining_(input) {}

  template <Packed T>
  T read() {
    T value{};
    const ByteSpan bytes = read_bytes(sizeof(T));
    if (!bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof(T));
    }
    return value;
  }

  // Returns the next `size` bytes, or an empty span if fewer remain.
  ByteSpan read_bytes(size_t size) {
    if (size > remaining_.size()) {
      has_failed_ = true;
      remaining_ = {};
      return {};
    }
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // True if every read succeeded and no input remains.
  [[nodiscard]] bool is_complete() const { return !has_failed_ && remaining_.empty(); }

 private:
  ByteSpan remaining_;
  bool has_failed_ = false;
};

}  // namespace rollfs
