#include "node/admin/growth_message.h"

namespace rollfs {
namespace {

struct PackedGrowthMessage {
  Le16 major_version;
  Le16 minor_version;
  GrowthMessageType type;
  Le64 device_size;
  Le32 group_count;
};
static_assert(sizeof(PackedGrowthMessage) == 17);

}  // namespace

Bytes encode_growth_message(const GrowthMessage& message) {
  Bytes bytes;
  append_packed(bytes, PackedGrowthMessage{message.version.major, message.version.minor,
                                           message.type, message.device_size, message.group_count});
  return bytes;
}

Result<GrowthMessage> decode_growth_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto packed = reader.read<PackedGrowthMessage>();
  if (!reader.is_complete() || packed.type < GrowthMessageType::kQuery ||
      packed.type > GrowthMessageType::kFormatAnswer) {
    return make_error(EPROTO, "malformed growth message: type {}, {} bytes",
                      static_cast<int>(packed.type), bytes.size());
  }
  return GrowthMessage{{packed.major_version, packed.minor_version},
                       packed.type,
                       packed.device_size,
                       packed.group_count};
}

}  // namespace rollfs
