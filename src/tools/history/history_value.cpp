#include "tools/history/history_value.h"

#include <algorithm>

#include "base/check.h"
#include "tools/bench/bench_random.h"
#include "tools/bench/data_pattern.h"

namespace rollfs {

uint64_t HistoryCodec::get_key(uint64_t object, uint64_t value) const {
  return derive_key(derive_key(salt_, object), value);
}

void HistoryCodec::encode(uint64_t object, uint64_t value, MutableByteSpan output) const {
  generate_pattern(get_key(object, value), 0, output);
  const HistoryBlockHeader header{.object = object, .value = value};
  for (size_t offset = 0; offset < output.size(); offset += kHistoryBlockSize) {
    CHECK(output.size() - offset >= sizeof(header));
    std::memcpy(&output[offset], &header, sizeof(header));
  }
}

HistoryObservation HistoryCodec::decode(uint64_t object, size_t expected_size,
                                        ByteSpan data) const {
  const uint64_t value = ByteReader(data).read<HistoryBlockHeader>().value;
  const size_t size = std::min(data.size(), expected_size);
  for (size_t offset = 0; offset < size; offset += kHistoryBlockSize) {
    ByteReader block(data.subspan(offset, std::min(kHistoryBlockSize, size - offset)));
    const auto header = block.read<HistoryBlockHeader>();
    if (block.has_failed() || header.object != object ||
        !verify_pattern(get_key(object, header.value), offset + sizeof(header),
                        block.get_remaining())) {
      return {.action = HistoryAction::kCorruptRead, .value = value, .argument = offset};
    }
    if (header.value != value) {
      return {.action = HistoryAction::kTornRead, .value = value, .argument = header.value};
    }
  }
  if (data.size() != expected_size) {
    return {.action = HistoryAction::kCorruptRead, .value = value, .argument = size};
  }
  return {.value = value};
}

}  // namespace rollfs
