// The messages with which a growing volume asks its members what they see. See docs/grow.md.
#pragma once

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"

namespace rollfs {

enum class GrowthMessageType : uint8_t { kQuery = 1, kAnswer = 2 };

struct GrowthMessage {
  ProtocolVersion version;
  GrowthMessageType type = GrowthMessageType::kQuery;
  // Both are 0 in a query. They never decrease on a member, so an old answer is still true.
  uint64_t device_size = 0;
  uint32_t group_count = 0;

  bool operator==(const GrowthMessage&) const = default;
};

Bytes encode_growth_message(const GrowthMessage& message);
Result<GrowthMessage> decode_growth_message(ByteSpan bytes);

}  // namespace rollfs
