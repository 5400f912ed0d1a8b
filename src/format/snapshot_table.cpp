#include "format/snapshot_table.h"

#include <set>

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

constexpr size_t kMaxSnapshotNameSize = 255;
constexpr uint8_t kCompleteFlag = 1;
constexpr uint8_t kScheduledFlag = 2;

struct DiskSnapshotHeader {
  Le32 current_epoch;
  Le16 hourly_count;
  Le16 daily_count;
  Le16 weekly_count;
  Le16 entry_count;
};
static_assert(sizeof(DiskSnapshotHeader) == 12);

// The name follows.
struct DiskSnapshotEntry {
  Le32 epoch;
  DiskTimestamp creation_time;
  uint8_t flags;
  uint8_t name_size;
};
static_assert(sizeof(DiskSnapshotEntry) == 18);

}  // namespace

const SnapshotEntry* SnapshotTable::find_by_name(std::string_view name) const {
  const auto found = std::ranges::find(entries, name, &SnapshotEntry::name);
  return found != entries.end() && found->is_complete ? &*found : nullptr;
}

const SnapshotEntry* SnapshotTable::find_by_epoch(Epoch epoch) const {
  const auto found = std::ranges::find(entries, epoch, &SnapshotEntry::epoch);
  return found != entries.end() && found->is_complete ? &*found : nullptr;
}

SnapshotSet SnapshotTable::get_snapshot_set() const {
  SnapshotSet snapshots{.current_epoch = current_epoch};
  for (const SnapshotEntry& entry : entries) {
    snapshots.epochs.push_back(entry.epoch);
  }
  return snapshots;
}

Result<> check_snapshot_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxSnapshotNameSize) {
    return make_error(EINVAL, "a snapshot name must have 1 to {} bytes, not {}",
                      kMaxSnapshotNameSize, name.size());
  }
  if (name == "." || name == "..") {
    return make_error(EINVAL, "a snapshot cannot have the name '{}'", name);
  }
  const auto is_forbidden = [](unsigned char byte) {
    return byte == '/' || byte < ' ' || byte == '\x7f';
  };
  if (std::ranges::any_of(name, is_forbidden)) {
    return make_error(EINVAL, "a snapshot name cannot contain '/' or a control character");
  }
  return {};
}

Bytes encode_snapshot_table(const SnapshotTable& table) {
  Bytes bytes;
  append_packed(bytes, DiskSnapshotHeader{table.current_epoch, table.schedule.hourly_count,
                                          table.schedule.daily_count, table.schedule.weekly_count,
                                          static_cast<uint16_t>(table.entries.size())});
  for (const SnapshotEntry& entry : table.entries) {
    const auto flags = static_cast<uint8_t>((entry.is_complete ? kCompleteFlag : 0) |
                                            (entry.is_scheduled ? kScheduledFlag : 0));
    append_packed(bytes, DiskSnapshotEntry{entry.epoch, encode_timestamp(entry.creation_time),
                                           flags, static_cast<uint8_t>(entry.name.size())});
    append_bytes(bytes, as_bytes(entry.name));
  }
  return bytes;
}

Result<SnapshotTable> decode_snapshot_table(ByteSpan bytes) {
  if (bytes.empty()) {
    return SnapshotTable();
  }
  ByteReader reader(bytes);
  const auto header = reader.read<DiskSnapshotHeader>();
  SnapshotTable table{header.current_epoch,
                      {header.hourly_count, header.daily_count, header.weekly_count}};
  const size_t entry_count = header.entry_count;
  if (table.current_epoch > kMaxEpoch || entry_count > kMaxSnapshotCount) {
    return make_error(kErrorCorrupt, "the snapshot table has epoch {} and {} entries",
                      table.current_epoch, entry_count);
  }
  std::set<std::string_view> names;
  for (size_t index = 0; index < entry_count; ++index) {
    const auto entry = reader.read<DiskSnapshotEntry>();
    const std::string_view name = as_text(reader.read_bytes(entry.name_size));
    if (entry.epoch >= table.current_epoch ||
        (index > 0 && entry.epoch <= table.entries.back().epoch) ||
        entry.flags > (kCompleteFlag | kScheduledFlag) || !check_snapshot_name(name) ||
        !names.insert(name).second) {
      return make_error(kErrorCorrupt, "entry {} of the snapshot table is invalid", index);
    }
    table.entries.push_back({entry.epoch, std::string(name), decode_timestamp(entry.creation_time),
                             (entry.flags & kCompleteFlag) != 0,
                             (entry.flags & kScheduledFlag) != 0});
  }
  if (!reader.is_complete()) {
    return make_error(kErrorCorrupt, "a snapshot table with {} entries cannot have {} bytes",
                      entry_count, bytes.size());
  }
  return table;
}

}  // namespace rollfs
