// The messages with which a node asks the members which superblock they see. See
// docs/design/growth.md.
#pragma once

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"

namespace rollfs {

enum class GrowthMessageType : uint8_t {
  kQuery = 1,
  kAnswer = 2,
  // Only release 1.3.1 asks. The answer means that the member writes disk format 2.
  kFormatQuery = 3,
  kFormatAnswer = 4,
};

struct GrowthMessage {
  ProtocolVersion version;
  GrowthMessageType type = GrowthMessageType::kQuery;
  // Both are 0 except in kAnswer. They never decrease on a member, so an old answer is still true.
  uint64_t device_size = 0;
  uint32_t group_count = 0;

  bool operator==(const GrowthMessage&) const = default;
};

Bytes encode_growth_message(const GrowthMessage& message);
Result<GrowthMessage> decode_growth_message(ByteSpan bytes);

}  // namespace rollfs
