#include "format/view_codec.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "format/view_fields.h"
#include "format/view_validation.h"

namespace rollfs {
namespace {

constexpr uint64_t kViewMagic = 0x574549564c4c4f52;  // "ROLLVIEW"

constexpr uint32_t kHasQuarantineFlag = 1;
constexpr uint32_t kExhaustedQuarantineFlag = 2;
constexpr uint32_t kHasEvictionsFlag = 4;
constexpr uint32_t kHasDeparturesFlag = 8;
constexpr uint32_t kKnownFlags =
    kHasQuarantineFlag | kExhaustedQuarantineFlag | kHasEvictionsFlag | kHasDeparturesFlag;

constexpr uint8_t kHasFailureDomainBit = 0x80;  // In PackedMember::master_preference.

struct PackedRecordHeader {
  Le64 magic;
  Le64 volume_id;
  Le64 offset;
  Le64 epoch;
  PackedVersion active_version;
  Le32 body_size;
  Le32 body_checksum;
  Le32 checksum;  // Of the preceding fields.
};
static_assert(sizeof(PackedRecordHeader) == 48);

struct PackedViewFields {
  Le64 epoch;
  PackedVersion active_version;
  Le32 flags;
  PackedNodeId coordinator;
  Le64 writer_key;
  Le16 used_slot_count;
  Le32 heartbeat_interval_ms;
  Le32 lease_ms;
  Le32 silence_ms;
  Le32 partial_failure_ms;
};
static_assert(sizeof(PackedViewFields) == 52);

struct PackedMember {
  PackedNodeId id;
  Le64 reservation_key;
  Le16 port;
  uint8_t master_preference;
  uint8_t suspicion;  // 0, or 1 plus the LagCause.
};
static_assert(sizeof(PackedMember) == 22);

struct PackedBackup {
  Le16 owner;
  Le16 backup;
  Le64 epoch;
};
static_assert(sizeof(PackedBackup) == 12);

struct PackedRecovery {
  PackedNodeId id;
  PackedNodeId replayer;
  Le64 reservation_key;
};
static_assert(sizeof(PackedRecovery) == 28);

struct PackedShard {
  Le16 index;
  Le16 master;
  Le64 epoch;
};
static_assert(sizeof(PackedShard) == 12);

struct PackedWithheldRange {
  Le64 offset;
  Le64 size;
  Le32 start_seconds;
};
static_assert(sizeof(PackedWithheldRange) == 20);

struct PackedRedirection {
  Le64 offset;
  Le32 size;
  Le32 start_seconds;
  Le64 location;
  Le64 destination;
};
static_assert(sizeof(PackedRedirection) == kMaxQuarantineEntrySize);

uint32_t compute_header_checksum(const PackedRecordHeader& header) {
  return compute_checksum(as_bytes(header).first(offsetof(PackedRecordHeader, checksum)));
}

void append_length(Bytes& output, size_t length) {
  CHECK(length <= kMaxViewFieldLength);
  append_packed(output, static_cast<uint8_t>(length));
}

void append_recovery(Bytes& output, const PendingRecovery& recovery) {
  append_packed(
      output, PackedRecovery{PackedNodeId::pack(recovery.id), PackedNodeId::pack(recovery.replayer),
                             recovery.reservation_key});
}

PendingRecovery read_recovery(ByteReader& reader) {
  const auto packed = reader.read<PackedRecovery>();
  return {packed.id.unpack(), packed.replayer.unpack(), packed.reservation_key};
}

void append_registered_node(Bytes& output, const RegisteredNode& node) {
  append_short_string(output, node.name);
  append_versions(output, node.supported_versions);
}

RegisteredNode read_registered_node(ByteReader& reader) {
  return {read_short_string(reader), read_versions(reader)};
}

void append_departure(Bytes& output, const Departure& departure) {
  append_short_string(output, departure.node_name);
  append_packed(output, Le64(departure.epoch));
}

Departure read_departure(ByteReader& reader) {
  return {read_short_string(reader), reader.read<Le64>()};
}

void append_eviction(Bytes& output, const EvictionRecord& record) {
  append_short_string(output, record.node_name);
  append_packed(output, Le64(record.epoch));
  append_packed(output, static_cast<uint8_t>(record.cause));
}

EvictionRecord read_eviction(ByteReader& reader) {
  return {read_short_string(reader), reader.read<Le64>(), EvictionCause{reader.read<uint8_t>()}};
}

void append_backup(Bytes& output, const BackupAssignment& assignment) {
  append_packed(output, PackedBackup{assignment.owner, assignment.backup, assignment.epoch});
}

BackupAssignment read_backup(ByteReader& reader) {
  const auto packed = reader.read<PackedBackup>();
  return {packed.owner, packed.backup, packed.epoch};
}

void append_withheld_range(Bytes& output, const WithheldRange& range) {
  append_packed(output, PackedWithheldRange{range.offset, range.size, range.start_time.count()});
}

WithheldRange read_withheld_range(ByteReader& reader) {
  const auto packed = reader.read<PackedWithheldRange>();
  return {{packed.offset, packed.size}, packed.start_seconds.value() * 1s};
}

void append_redirection(Bytes& output, const Redirection& range) {
  append_packed(output, PackedRedirection{range.offset, range.size, range.start_time.count(),
                                          range.location, range.destination});
}

Redirection read_redirection(ByteReader& reader) {
  const auto packed = reader.read<PackedRedirection>();
  return {{packed.offset, packed.size},
          packed.start_seconds.value() * 1s,
          packed.location,
          packed.destination};
}

uint64_t get_sort_key(const DiskRange& range) { return range.offset; }
std::pair<SlotIndex, SlotIndex> get_sort_key(const BackupAssignment& assignment) {
  return {assignment.owner, assignment.backup};
}
SlotIndex get_sort_key(const Member& member) { return member.id.slot; }
SlotIndex get_sort_key(const PendingRecovery& recovery) { return recovery.id.slot; }
std::string_view get_sort_key(const RegisteredNode& node) { return node.name; }
std::string_view get_sort_key(const EvictionRecord& record) { return record.node_name; }
std::string_view get_sort_key(const Departure& departure) { return departure.node_name; }

constexpr auto kSortOrder = [](const auto& left, const auto& right) {
  return get_sort_key(left) < get_sort_key(right);
};

template <typename Entry>
bool contains_entry(const std::vector<Entry>& entries, const Entry& entry) {
  const auto match = std::lower_bound(entries.begin(), entries.end(), entry, kSortOrder);
  return match != entries.end() && *match == entry;
}

// Appends the indexes of the entries of `base` that are gone or changed, then the new entries.
template <typename Entry>
void append_list_delta(Bytes& output, const std::vector<Entry>& base,
                       const std::vector<Entry>& entries,
                       void (*append_entry)(Bytes&, const Entry&)) {
  Bytes removed;
  for (size_t index = 0; index < base.size(); ++index) {
    if (!contains_entry(entries, base[index])) {
      append_packed(removed, Le32(index));
    }
  }
  Bytes added;
  uint32_t added_count = 0;
  for (const Entry& entry : entries) {
    if (!contains_entry(base, entry)) {
      append_entry(added, entry);
      ++added_count;
    }
  }
  append_packed(output, Le32(removed.size() / sizeof(Le32)));
  append_bytes(output, removed);
  append_packed(output, Le32(added_count));
  append_bytes(output, added);
}

template <typename Entry>
Result<std::vector<Entry>> apply_list_delta(ByteReader& reader, const std::vector<Entry>& base,
                                            Entry (*read_entry)(ByteReader&)) {
  std::vector<bool> is_removed(base.size());
  for (uint32_t count = reader.read<Le32>(); count > 0 && !reader.has_failed(); --count) {
    const uint32_t index = reader.read<Le32>();
    if (index >= base.size()) {
      return make_error(kErrorCorrupt, "view removes entry {} of {}", index, base.size());
    }
    is_removed[index] = true;
  }
  std::vector<Entry> entries;
  entries.reserve(base.size());
  for (size_t index = 0; index < base.size(); ++index) {
    if (!is_removed[index]) {
      entries.push_back(base[index]);
    }
  }
  for (uint32_t count = reader.read<Le32>(); count > 0 && !reader.has_failed(); --count) {
    entries.push_back(read_entry(reader));
  }
  if (!std::ranges::is_sorted(entries, kSortOrder)) {
    std::ranges::sort(entries, kSortOrder);
  }
  if (std::ranges::adjacent_find(entries, std::not_fn(kSortOrder)) != entries.end()) {
    return make_error(kErrorCorrupt, "view lists a slot, a node name or a range twice");
  }
  return entries;
}

}  // namespace

void append_short_string(Bytes& output, std::string_view text) {
  append_length(output, text.size());
  append_bytes(output, as_bytes(text));
}

std::string read_short_string(ByteReader& reader) {
  return std::string(as_text(reader.read_bytes(reader.read<uint8_t>())));
}

void append_versions(Bytes& output, const std::vector<ProtocolVersion>& versions) {
  append_length(output, versions.size());
  for (const ProtocolVersion version : versions) {
    append_packed(output, PackedVersion::pack(version));
  }
}

std::vector<ProtocolVersion> read_versions(ByteReader& reader) {
  std::vector<ProtocolVersion> versions(reader.read<uint8_t>());
  for (ProtocolVersion& version : versions) {
    version = reader.read<PackedVersion>().unpack();
  }
  return versions;
}

void append_member(Bytes& output, const Member& member) {
  const uint8_t domain_bit = member.failure_domain.empty() ? 0 : kHasFailureDomainBit;
  append_packed(
      output,
      PackedMember{
          PackedNodeId::pack(member.id), member.reservation_key, member.port,
          static_cast<uint8_t>(static_cast<uint8_t>(member.master_preference) | domain_bit),
          static_cast<uint8_t>(member.is_suspect ? 1 + static_cast<int>(member.lag_cause) : 0)});
  append_short_string(output, member.host);
  append_short_string(output, member.software_version);
  append_versions(output, member.supported_versions);
  append_short_string(output, member.node_name);
  if (domain_bit != 0) {
    append_short_string(output, member.failure_domain);
  }
}

Member read_member(ByteReader& reader) {
  const auto packed = reader.read<PackedMember>();
  const bool has_domain = (packed.master_preference & kHasFailureDomainBit) != 0;
  return {.id = packed.id.unpack(),
          .reservation_key = packed.reservation_key,
          .host = read_short_string(reader),
          .port = packed.port,
          .software_version = read_short_string(reader),
          .supported_versions = read_versions(reader),
          .node_name = read_short_string(reader),
          .master_preference =
              static_cast<MasterPreference>(packed.master_preference & ~kHasFailureDomainBit),
          .is_suspect = packed.suspicion != 0,
          .lag_cause = static_cast<LagCause>(std::max(packed.suspicion - 1, 0)),
          .failure_domain = has_domain ? read_short_string(reader) : ""};
}

Bytes encode_view_delta(const View& base, const View& view) {
  const bool has_quarantine = view.quarantine != Quarantine{};
  Bytes output;
  append_packed(output, PackedViewFields{
                            .epoch = view.epoch,
                            .active_version = PackedVersion::pack(view.active_version),
                            .flags = (has_quarantine ? kHasQuarantineFlag : 0) |
                                     (view.quarantine.is_exhausted ? kExhaustedQuarantineFlag : 0) |
                                     (view.evictions.empty() ? 0 : kHasEvictionsFlag) |
                                     (view.departures.empty() ? 0 : kHasDeparturesFlag),
                            .coordinator = PackedNodeId::pack(view.coordinator),
                            .writer_key = view.writer_key,
                            .used_slot_count = view.used_slot_count,
                            .heartbeat_interval_ms = view.timeouts.heartbeat_interval / 1ms,
                            .lease_ms = view.timeouts.lease / 1ms,
                            .silence_ms = view.timeouts.silence / 1ms,
                            .partial_failure_ms = view.timeouts.partial_failure / 1ms,
                        });
  append_list_delta(output, base.members, view.members, append_member);
  append_list_delta(output, base.recoveries, view.recoveries, append_recovery);
  append_list_delta(output, base.registered_nodes, view.registered_nodes, append_registered_node);
  append_list_delta(output, base.backups, view.backups, append_backup);
  Bytes shards;
  for (size_t index = 0; index < kShardCount; ++index) {
    if (const ShardAssignment& shard = view.shards[index]; shard != base.shards[index]) {
      append_packed(shards, PackedShard{index, shard.master, shard.epoch});
    }
  }
  append_packed(output, Le32(shards.size() / sizeof(PackedShard)));
  append_bytes(output, shards);
  if (has_quarantine) {
    append_packed(output, Le32(view.quarantine.time.count()));
    append_list_delta(output, base.quarantine.withheld_ranges, view.quarantine.withheld_ranges,
                      append_withheld_range);
    append_list_delta(output, base.quarantine.redirections, view.quarantine.redirections,
                      append_redirection);
  }
  if (!view.evictions.empty()) {
    append_list_delta(output, base.evictions, view.evictions, append_eviction);
  }
  if (!view.departures.empty()) {
    append_list_delta(output, base.departures, view.departures, append_departure);
  }
  return output;
}

Result<View> apply_view_delta(const View& base, ByteSpan delta, SlotIndex slot_count) {
  ByteReader reader(delta);
  const auto fields = reader.read<PackedViewFields>();
  if ((fields.flags & ~kKnownFlags) != 0) {
    return make_error(kErrorCorrupt, "view has unknown flags {:#x}", fields.flags.value());
  }
  View view{.epoch = fields.epoch,
            .active_version = fields.active_version.unpack(),
            .used_slot_count = fields.used_slot_count,
            .shards = base.shards,
            .coordinator = fields.coordinator.unpack(),
            .writer_key = fields.writer_key,
            .timeouts = {.heartbeat_interval = fields.heartbeat_interval_ms.value() * 1ms,
                         .lease = fields.lease_ms.value() * 1ms,
                         .silence = fields.silence_ms.value() * 1ms,
                         .partial_failure = fields.partial_failure_ms.value() * 1ms}};
  view.members = TRY(apply_list_delta(reader, base.members, read_member));
  view.recoveries = TRY(apply_list_delta(reader, base.recoveries, read_recovery));
  view.registered_nodes =
      TRY(apply_list_delta(reader, base.registered_nodes, read_registered_node));
  view.backups = TRY(apply_list_delta(reader, base.backups, read_backup));
  for (uint32_t count = reader.read<Le32>(); count > 0 && !reader.has_failed(); --count) {
    const auto shard = reader.read<PackedShard>();
    if (shard.index >= kShardCount) {
      return make_error(kErrorCorrupt, "view assigns shard {} of {}", shard.index.value(),
                        kShardCount);
    }
    view.shards[shard.index] = {shard.master, shard.epoch};
  }
  if ((fields.flags & kHasQuarantineFlag) != 0) {
    view.quarantine.is_exhausted = (fields.flags & kExhaustedQuarantineFlag) != 0;
    view.quarantine.time = reader.read<Le32>().value() * 1s;
    view.quarantine.withheld_ranges =
        TRY(apply_list_delta(reader, base.quarantine.withheld_ranges, read_withheld_range));
    view.quarantine.redirections =
        TRY(apply_list_delta(reader, base.quarantine.redirections, read_redirection));
  }
  if ((fields.flags & kHasEvictionsFlag) != 0) {
    view.evictions = TRY(apply_list_delta(reader, base.evictions, read_eviction));
  }
  if ((fields.flags & kHasDeparturesFlag) != 0) {
    view.departures = TRY(apply_list_delta(reader, base.departures, read_departure));
  }
  if (!reader.is_complete()) {
    return make_error(kErrorCorrupt, "view of {} bytes is truncated or too long", delta.size());
  }
  TRY(validate_view(view, slot_count));
  return view;
}

uint64_t get_view_record_offset(const Superblock& superblock, uint64_t epoch) {
  return superblock.get_view_offset(epoch % 2);
}

size_t get_max_view_record_size(const View& view) {
  constexpr size_t kEntryOverhead = 32;  // Covers the fixed fields and lengths of any entry.
  // The first block has room for these beside the fixed fields.
  static_assert(kMaxEvictionRecordCount * (kEntryOverhead + kMaxViewFieldLength) <
                kBlockSize - 512);
  size_t size = kBlockSize + get_encoded_size(view.quarantine) +
                (kShardCount * sizeof(PackedShard)) + (view.recoveries.size() * kEntryOverhead) +
                (view.used_slot_count * kMaxBackupCount * sizeof(PackedBackup));
  for (const Member& member : view.members) {
    size += kEntryOverhead + member.host.size() + member.software_version.size() +
            member.node_name.size() + member.failure_domain.size() +
            (member.supported_versions.size() * sizeof(PackedVersion));
  }
  for (const RegisteredNode& node : view.registered_nodes) {
    size += get_encoded_size(node);
  }
  // Each takes no more than the removal of its member has freed.
  for (const Departure& departure : view.departures) {
    size += get_encoded_size(departure);
  }
  return round_up(size, kBlockSize);
}

size_t get_encoded_size(const RegisteredNode& node) {
  return 2 + node.name.size() + (node.supported_versions.size() * sizeof(PackedVersion));
}

size_t get_encoded_size(const Departure& departure) {
  return 1 + departure.node_name.size() + sizeof(Le64);
}

size_t get_encoded_size(const Quarantine& quarantine) {
  return (quarantine.withheld_ranges.size() * sizeof(PackedWithheldRange)) +
         (quarantine.redirections.size() * sizeof(PackedRedirection));
}

Bytes encode_view_record(const View& view, const Superblock& superblock,
                         std::optional<uint64_t> offset) {
  const Bytes body = encode_view_delta(View{}, view);
  PackedRecordHeader header{
      .magic = kViewMagic,
      .volume_id = superblock.volume_id,
      .offset = offset.value_or(get_view_record_offset(superblock, view.epoch)),
      .epoch = view.epoch,
      .active_version = PackedVersion::pack(view.active_version),
      .body_size = body.size(),
      .body_checksum = compute_checksum(body),
      .checksum = 0};
  header.checksum = compute_header_checksum(header);
  Bytes record;
  append_packed(record, header);
  append_bytes(record, body);
  record.resize(round_up(record.size(), superblock.sector_size));
  CHECK(record.size() <= kViewCopySize);
  return record;
}

std::optional<ViewRecordHeader> decode_view_record_header(ByteSpan sector,
                                                          const Superblock& superblock,
                                                          uint64_t offset) {
  const auto header = ByteReader(sector).read<PackedRecordHeader>();
  const uint64_t record_size = round_up(sizeof(header) + header.body_size, superblock.sector_size);
  if (header.magic != kViewMagic || header.volume_id != superblock.volume_id ||
      header.offset != offset || header.checksum != compute_header_checksum(header) ||
      record_size > kViewCopySize) {
    return std::nullopt;
  }
  return ViewRecordHeader{.epoch = header.epoch,
                          .active_version = header.active_version.unpack(),
                          .offset = offset,
                          .record_size = static_cast<uint32_t>(record_size),
                          .body_size = header.body_size,
                          .body_checksum = header.body_checksum};
}

Result<View> decode_view_record(ByteSpan record, const ViewRecordHeader& header,
                                const Superblock& superblock) {
  ByteReader reader(record);
  reader.read<PackedRecordHeader>();
  const ByteSpan body = reader.read_bytes(header.body_size);
  if (compute_checksum(body) != header.body_checksum) {
    return make_error(kErrorCorrupt, "view {} does not match its checksum", header.epoch);
  }
  return apply_view_delta(View{}, body, superblock.slot_count);
}

}  // namespace rollfs
