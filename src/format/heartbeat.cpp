#include "format/heartbeat.h"

#include <algorithm>

#include "base/check.h"
#include "format/sector.h"

namespace rollfs {
namespace {

constexpr uint16_t kLeavingFlag = 1;
// The flags also hold the active version, or 0: its major in bits 4 to 7, its minor in 8 to 15.
constexpr unsigned kMajorShift = 4;
constexpr unsigned kMaxMajor = 15;
constexpr unsigned kMinorShift = 8;
constexpr Duration kDurationUnit = 100ms;
constexpr uint64_t kMaxIssueTime = uint64_t{1} << 61U;  // 73 years, so that no sum overflows.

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

struct PackedObservations {
  static constexpr uint8_t kHasOutage = 1;
  static constexpr uint8_t kHasRecovery = 2;
  static constexpr uint8_t kHasLag = 4;
  static constexpr uint8_t kHasStall = 8;
  static constexpr uint8_t kHasIssueTime = 16;

  uint8_t flags;
  uint8_t silent_member_count;
  Le16 outage_start_age;
  Le16 outage_end_age;
};
static_assert(sizeof(PackedObservations) == 6);

struct PackedSilentMember {
  Le16 slot;
  Le16 sequence;
  Le16 duration;
};
static_assert(sizeof(PackedSilentMember) == 6);

struct PackedLag {
  static constexpr uint8_t kIsDiskBusy = 1;
  static constexpr uint8_t kIsCpuBusy = 2;
  static constexpr uint8_t kHasFailedPeerLink = 4;
  static constexpr uint8_t kIsCongested = 8;
  static constexpr uint8_t kHasWorkingLink = 16;

  Le16 disk_latency_ms;
  Le16 run_delay_ms;
  Le16 round_trip_ms;
  uint8_t coordinator_delay;
  uint8_t flags;
};
static_assert(sizeof(PackedLag) == 8);

uint16_t encode_flags(const Heartbeat& heartbeat) {
  const ProtocolVersion version = heartbeat.active_version.value_or(ProtocolVersion{});
  const bool fits = version.major <= kMaxMajor && version.minor <= UINT8_MAX;
  return (heartbeat.is_leaving ? kLeavingFlag : 0) |
         (fits ? version.major << kMajorShift | version.minor << kMinorShift : 0);
}

std::optional<ProtocolVersion> decode_active_version(uint16_t flags) {
  const ProtocolVersion version{static_cast<uint16_t>(flags >> kMajorShift & kMaxMajor),
                                static_cast<uint16_t>(flags >> kMinorShift)};
  return version.major == 0 ? std::nullopt : std::optional(version);
}

uint16_t encode_duration(Duration duration) {
  return std::min<int64_t>(duration / kDurationUnit, UINT16_MAX);
}

Duration decode_duration(Le16 duration) { return duration.value() * kDurationUnit; }

PackedLag pack_lag(const LagReport& lag) {
  const int flags = (lag.is_disk_busy ? PackedLag::kIsDiskBusy : 0) |
                    (lag.is_cpu_busy ? PackedLag::kIsCpuBusy : 0) |
                    (lag.has_failed_peer_link ? PackedLag::kHasFailedPeerLink : 0) |
                    (lag.is_congested ? PackedLag::kIsCongested : 0) |
                    (lag.has_working_link ? PackedLag::kHasWorkingLink : 0);
  return {std::min<int64_t>(lag.disk_latency / 1ms, UINT16_MAX),
          std::min<int64_t>(lag.run_delay / 1ms, UINT16_MAX),
          std::min<int64_t>(lag.round_trip_time / 1ms, UINT16_MAX),
          static_cast<uint8_t>(std::min<int>(encode_duration(lag.coordinator_delay), UINT8_MAX)),
          static_cast<uint8_t>(flags)};
}

LagReport unpack_lag(const PackedLag& packed) {
  return {.disk_latency = packed.disk_latency_ms.value() * 1ms,
          .run_delay = packed.run_delay_ms.value() * 1ms,
          .coordinator_delay = decode_duration(packed.coordinator_delay),
          .round_trip_time = packed.round_trip_ms.value() * 1ms,
          .is_disk_busy = (packed.flags & PackedLag::kIsDiskBusy) != 0,
          .is_cpu_busy = (packed.flags & PackedLag::kIsCpuBusy) != 0,
          .has_failed_peer_link = (packed.flags & PackedLag::kHasFailedPeerLink) != 0,
          .is_congested = (packed.flags & PackedLag::kIsCongested) != 0,
          .has_working_link = (packed.flags & PackedLag::kHasWorkingLink) != 0};
}

void append_keys(Bytes& output, const std::vector<WaitKey>& keys) {
  CHECK(keys.size() <= StallReport::kMaxKeyCount);
  append_packed(output, static_cast<uint8_t>(keys.size()));
  for (const WaitKey key : keys) {
    append_packed(output, Le32(key));
  }
}

std::vector<WaitKey> read_keys(ByteReader& reader) {
  std::vector<WaitKey> keys(reader.read<uint8_t>());
  std::ranges::generate(keys, [&] { return reader.read<Le32>().value(); });
  keys.resize(std::min(keys.size(), StallReport::kMaxKeyCount));
  return keys;
}

void encode_observations(const Heartbeat& heartbeat, Bytes& output) {
  CHECK(heartbeat.silent_members.size() <= Heartbeat::kMaxSilentMemberCount);
  const OutageReport outage = heartbeat.outage.value_or(OutageReport{});
  const int flags = (heartbeat.outage ? PackedObservations::kHasOutage : 0) |
                    (outage.has_recovery ? PackedObservations::kHasRecovery : 0) |
                    (heartbeat.lag ? PackedObservations::kHasLag : 0) |
                    (heartbeat.stall ? PackedObservations::kHasStall : 0) |
                    (heartbeat.issue_time ? PackedObservations::kHasIssueTime : 0);
  append_packed(output, PackedObservations{.flags = static_cast<uint8_t>(flags),
                                           .silent_member_count = static_cast<uint8_t>(
                                               heartbeat.silent_members.size()),
                                           .outage_start_age = encode_duration(outage.start_age),
                                           .outage_end_age = encode_duration(outage.end_age)});
  for (const SilentMember& member : heartbeat.silent_members) {
    append_packed(
        output, PackedSilentMember{member.slot, member.sequence, encode_duration(member.duration)});
  }
  if (heartbeat.lag) {
    append_packed(output, pack_lag(*heartbeat.lag));
  }
  if (heartbeat.stall) {
    append_packed(output, Le16(encode_duration(heartbeat.stall->local_stall)));
    append_keys(output, heartbeat.stall->blocked_keys);
    append_keys(output, heartbeat.stall->awaited_keys);
  }
  if (heartbeat.issue_time) {
    append_packed(output, Le64(heartbeat.issue_time->time_since_epoch().count()));
  }
}

void decode_observations(ByteReader& reader, Heartbeat& heartbeat) {
  const auto packed = reader.read<PackedObservations>();
  if ((packed.flags & PackedObservations::kHasOutage) != 0) {
    heartbeat.outage = {.start_age = decode_duration(packed.outage_start_age),
                        .end_age = decode_duration(packed.outage_end_age),
                        .has_recovery = (packed.flags & PackedObservations::kHasRecovery) != 0};
  }
  for (size_t count = packed.silent_member_count; count > 0 && !reader.has_failed(); --count) {
    const auto member = reader.read<PackedSilentMember>();
    heartbeat.silent_members.push_back(
        {member.slot, member.sequence, decode_duration(member.duration)});
  }
  if ((packed.flags & PackedObservations::kHasLag) != 0) {
    heartbeat.lag = unpack_lag(reader.read<PackedLag>());
  }
  if ((packed.flags & PackedObservations::kHasStall) != 0) {
    heartbeat.stall = {decode_duration(reader.read<Le16>()), read_keys(reader), read_keys(reader)};
  }
  if ((packed.flags & PackedObservations::kHasIssueTime) != 0) {
    const uint64_t time = reader.read<Le64>();
    heartbeat.issue_time = TimePoint(Duration(std::min(time, kMaxIssueTime)));
  }
}

}  // namespace

Bytes encode_heartbeat(const Heartbeat& heartbeat, const Superblock& superblock) {
  CHECK(heartbeat.unreachable_peers.size() <= Heartbeat::kMaxUnreachablePeerCount);
  Metadata metadata{.type = MetadataType::kHeartbeat, .version = heartbeat.sequence};
  append_packed(metadata.payload,
                PackedHeartbeat{.incarnation = heartbeat.id.incarnation,
                                .view_epoch = heartbeat.view_epoch,
                                .flags = encode_flags(heartbeat),
                                .unreachable_peer_count = heartbeat.unreachable_peers.size()});
  for (const UnreachablePeer& peer : heartbeat.unreachable_peers) {
    append_packed(metadata.payload,
                  PackedUnreachablePeer{peer.slot, encode_duration(peer.duration)});
  }
  if (heartbeat.outage || !heartbeat.silent_members.empty() || heartbeat.lag || heartbeat.stall ||
      heartbeat.issue_time) {
    encode_observations(heartbeat, metadata.payload);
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
                      .is_leaving = (packed.flags & kLeavingFlag) != 0,
                      .active_version = decode_active_version(packed.flags)};
  for (size_t count = packed.unreachable_peer_count; count > 0 && !reader.has_failed(); --count) {
    const auto peer = reader.read<PackedUnreachablePeer>();
    heartbeat.unreachable_peers.push_back({peer.slot, decode_duration(peer.duration)});
  }
  if (!reader.has_failed() && !reader.get_remaining().empty()) {
    decode_observations(reader, heartbeat);
  }
  if (metadata.type != MetadataType::kHeartbeat || reader.has_failed()) {
    return make_error(kErrorCorrupt, "the heartbeat sector of slot {} is malformed", slot);
  }
  return heartbeat;
}

}  // namespace rollfs
