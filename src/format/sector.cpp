#include "format/sector.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/copy_bytes.h"

namespace rollfs {
namespace {

struct Envelope {
  Le32 checksum;  // Of the rest of the sector or block.
  Le16 type;
  Le16 payload_size;
  Le64 volume_id;
  Le64 offset;
  Le64 version;
};
static_assert(sizeof(Envelope) == kEnvelopeSize);

}  // namespace

void encode_metadata(const Metadata& metadata, VolumeId volume_id, uint64_t offset,
                     MutableByteSpan output) {
  CHECK(kEnvelopeSize + metadata.payload.size() <= output.size());
  const Envelope envelope{.type = static_cast<uint16_t>(metadata.type),
                          .payload_size = static_cast<uint16_t>(metadata.payload.size()),
                          .volume_id = volume_id,
                          .offset = offset,
                          .version = metadata.version};
  const auto payload_start = copy_bytes(as_bytes(envelope), output.begin());
  std::fill(copy_bytes(metadata.payload, payload_start), output.end(), std::byte{0});
  const Le32 checksum = compute_checksum(output.subspan(sizeof(Le32)));
  copy_bytes(as_bytes(checksum), output.begin());
}

uint64_t peek_home_offset(ByteSpan input) { return ByteReader(input).read<Envelope>().offset; }

Result<Metadata> decode_metadata(ByteSpan input, VolumeId volume_id, uint64_t offset) {
  ByteReader reader(input);
  const auto envelope = reader.read<Envelope>();
  if (reader.has_failed() || envelope.volume_id != volume_id || envelope.offset != offset) {
    return make_error(ENODATA, "no metadata of this volume at disk offset {}", offset);
  }
  const ByteSpan payload = reader.read_bytes(envelope.payload_size);
  if (reader.has_failed() || envelope.checksum != compute_checksum(input.subspan(sizeof(Le32)))) {
    return make_error(kErrorCorrupt, "metadata checksum mismatch at disk offset {}", offset);
  }
  return Metadata{.type = static_cast<MetadataType>(envelope.type.value()),
                  .version = envelope.version,
                  .payload = Bytes(payload.begin(), payload.end())};
}

Result<> check_type(const Metadata& metadata, MetadataType expected_type) {
  if (metadata.type != expected_type) {
    return make_error(kErrorCorrupt, "metadata has type {}, expected type {}",
                      static_cast<int>(metadata.type), static_cast<int>(expected_type));
  }
  return {};
}

}  // namespace rollfs
