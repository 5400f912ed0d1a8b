#include "format/log_sector.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/copy_bytes.h"

namespace rollfs {
namespace {

struct DiskLogSectorHeader {
  Le32 checksum;  // Of the volume identifier, the slot and the rest of the sector.
  Le64 log_id;
  Le64 position;
  Le16 entry_distance;  // In sectors, back from `position`.
  Le16 tail_distance;   // Likewise.
};
static_assert(sizeof(DiskLogSectorHeader) == 24);

size_t get_payload_size(const Superblock& superblock) {
  return superblock.sector_size - sizeof(DiskLogSectorHeader);
}

uint32_t compute_sector_checksum(ByteSpan sector, const Superblock& superblock, SlotIndex slot) {
  const std::array<Le64, 2> prefix{superblock.volume_id, slot};
  return compute_checksum(sector.subspan(sizeof(Le32)), compute_checksum(as_bytes(prefix)));
}

// `output` is one sector of zeros.
void encode_log_sector(const LogSector& sector, const Superblock& superblock, SlotIndex slot,
                       MutableByteSpan output) {
  const auto get_distance = [&](uint64_t position) {
    return static_cast<uint16_t>((sector.position - position) / superblock.sector_size);
  };
  const DiskLogSectorHeader header{.log_id = sector.log_id,
                                   .position = sector.position,
                                   .entry_distance = get_distance(sector.entry_position),
                                   .tail_distance = get_distance(sector.tail_position)};
  copy_bytes(sector.payload, copy_bytes(as_bytes(header), output.begin()));
  const Le32 checksum = compute_sector_checksum(output, superblock, slot);
  copy_bytes(as_bytes(checksum), output.begin());
}

}  // namespace

uint64_t get_framed_size(size_t entry_size, const Superblock& superblock) {
  return divide_rounding_up(entry_size, get_payload_size(superblock)) * superblock.sector_size;
}

Bytes encode_log_sectors(ByteSpan entry, uint64_t position, const LogHeader& header,
                         const Superblock& superblock, SlotIndex slot) {
  Bytes sectors(get_framed_size(entry.size(), superblock));
  for (size_t offset = 0; offset < sectors.size(); offset += superblock.sector_size) {
    const ByteSpan payload = entry.first(std::min(entry.size(), get_payload_size(superblock)));
    entry = entry.subspan(payload.size());
    encode_log_sector({header.log_id, position + offset, position, header.tail_position, payload},
                      superblock, slot,
                      MutableByteSpan(sectors).subspan(offset, superblock.sector_size));
  }
  return sectors;
}

Bytes encode_empty_ring(const Superblock& superblock, SlotIndex slot) {
  Bytes ring(get_mirrored_ring_size(superblock));
  for (size_t offset = 0; offset < ring.size(); offset += superblock.sector_size) {
    encode_log_sector({LogHeader::kClosed, offset, offset, offset}, superblock, slot,
                      MutableByteSpan(ring).subspan(offset, superblock.sector_size));
  }
  return ring;
}

std::optional<LogSector> decode_log_sector(ByteSpan sector, uint64_t ring_offset,
                                           const Superblock& superblock, SlotIndex slot) {
  ByteReader reader(sector);
  const auto header = reader.read<DiskLogSectorHeader>();
  const uint64_t position = header.position;
  const uint64_t entry_distance = uint64_t{header.entry_distance} * superblock.sector_size;
  const uint64_t tail_distance = uint64_t{header.tail_distance} * superblock.sector_size;
  if (header.checksum != compute_sector_checksum(sector, superblock, slot) ||
      position % get_mirrored_ring_size(superblock) != ring_offset || position > INT64_MAX ||
      entry_distance > tail_distance || tail_distance > position) {
    return std::nullopt;
  }
  return LogSector{header.log_id, position, position - entry_distance, position - tail_distance,
                   reader.get_remaining()};
}

}  // namespace rollfs
