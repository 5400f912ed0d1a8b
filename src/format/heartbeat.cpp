#include "format/heartbeat.h"

#include <algorithm>

#include "base/check.h"
#include "format/sector.h"

namespace rollfs {
namespace {

constexpr uint16_t kLeavingFlag = 1;
constexpr Duration kDurationUnit = 100ms;

struct PackedHeartbeat {
  Le64 incarnation;
  Le64 view_epoch;
  Le16 flags;
  Le16 unreachable_peer_count;
};
static_assert(sizeof(PackedHeartbeat) == 20);

struct PackedUnreachablePeer {
  Le16 slot;
  Le16 duration;
};
static_assert(sizeof(PackedUnreachablePeer) == 4);

}  // namespace

Bytes encode_heartbeat(const Heartbeat& heartbeat, const Superblock& superblock) {
  CHECK(heartbeat.unreachable_peers.size() <= Heartbeat::kMaxUnreachablePeerCount);
  Metadata metadata{.type = MetadataType::kHeartbeat, .version = heartbeat.sequence};
  append_packed(metadata.payload,
                PackedHeartbeat{.incarnation = heartbeat.id.incarnation,
                                .view_epoch = heartbeat.view_epoch,
                                .flags = heartbeat.is_leaving ? kLeavingFlag : 0,
                                .unreachable_peer_count = heartbeat.unreachable_peers.size()});
  for (const UnreachablePeer& peer : heartbeat.unreachable_peers) {
    const auto duration = std::min<int64_t>(peer.duration / kDurationUnit, UINT16_MAX);
    append_packed(metadata.payload, PackedUnreachablePeer{peer.slot, duration});
  }
  Bytes sector(superblock.sector_size);
  encode_metadata(metadata, superblock.volume_id,
                  superblock.get_heartbeat_offset(heartbeat.id.slot), sector);
  return sector;
}

Result<Heartbeat> decode_heartbeat(ByteSpan sector, const Superblock& superblock, SlotIndex slot) {
  const Metadata metadata =
      TRY(decode_metadata(sector, superblock.volume_id, superblock.get_heartbeat_offset(slot)));
  ByteReader reader(metadata.payload);
  const auto packed = reader.read<PackedHeartbeat>();
  Heartbeat heartbeat{.id = {slot, packed.incarnation},
                      .sequence = metadata.version,
                      .view_epoch = packed.view_epoch,
                      .is_leaving = (packed.flags & kLeavingFlag) != 0};
  for (size_t count = packed.unreachable_peer_count; count > 0 && !reader.has_failed(); --count) {
    const auto peer = reader.read<PackedUnreachablePeer>();
    heartbeat.unreachable_peers.push_back({peer.slot, peer.duration.value() * kDurationUnit});
  }
  if (metadata.type != MetadataType::kHeartbeat || reader.has_failed()) {
    return make_error(kErrorCorrupt, "the heartbeat sector of slot {} is malformed", slot);
  }
  return heartbeat;
}

}  // namespace rollfs
