#include "tools/bench/data_pattern.h"

#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace rollfs {
namespace {

constexpr uint64_t kWordIncrement = 0xd1342543de82ef95;

uint64_t get_word(uint64_t key, uint64_t offset) {
  return key + (offset / kPatternWordSize * kWordIncrement);
}

std::byte get_byte(uint64_t key, uint64_t offset) {
  return static_cast<std::byte>(get_word(key, offset) >> (offset % kPatternWordSize * 8));
}

uint64_t to_little_endian(uint64_t word) { return boost::endian::native_to_little(word); }

}  // namespace

void generate_pattern(uint64_t key, uint64_t offset, MutableByteSpan output) {
  CHECK(offset % kPatternWordSize == 0);
  const size_t word_count = output.size() / kPatternWordSize;
  uint64_t word = get_word(key, offset);
  for (size_t index = 0; index < word_count; ++index, word += kWordIncrement) {
    const uint64_t encoded = to_little_endian(word);
    std::memcpy(&output[index * kPatternWordSize], &encoded, kPatternWordSize);
  }
  for (size_t index = word_count * kPatternWordSize; index < output.size(); ++index) {
    output[index] = get_byte(key, offset + index);
  }
}

Result<> verify_pattern(uint64_t key, uint64_t offset, ByteSpan data) {
  CHECK(offset % kPatternWordSize == 0);
  const size_t word_count = data.size() / kPatternWordSize;
  uint64_t word = get_word(key, offset);
  uint64_t difference = 0;
  // Without a branch, so that the compiler vectorizes it.
  for (size_t index = 0; index < word_count; ++index, word += kWordIncrement) {
    uint64_t actual = 0;
    std::memcpy(&actual, &data[index * kPatternWordSize], kPatternWordSize);
    difference |= actual ^ to_little_endian(word);
  }
  const size_t verified_size = difference == 0 ? word_count * kPatternWordSize : 0;
  for (size_t index = verified_size; index < data.size(); ++index) {
    const std::byte expected = get_byte(key, offset + index);
    if (data[index] != expected) {
      return make_error(kErrorWrongData, "byte at offset {} is {:#04x}, expected {:#04x}",
                        offset + index, std::to_integer<int>(data[index]),
                        std::to_integer<int>(expected));
    }
  }
  return {};
}

}  // namespace rollfs
