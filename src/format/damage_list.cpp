#include "format/damage_list.h"

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

// The path and the cause follow.
struct DiskDamageEntry {
  Le64 inode_number;
  Le32 generation;
  Le64 parent;
  Le64 version;
  Le64 first_key;
  Le64 last_key;
  DiskTimestamp detection_time;
  Le32 path_size;
  Le32 cause_size;
};
static_assert(sizeof(DiskDamageEntry) == 64);

}  // namespace

Bytes encode_damage_list(const DamageList& entries) {
  Bytes bytes;
  for (const DamageEntry& entry : entries) {
    append_packed(bytes, DiskDamageEntry{entry.inode.number, entry.inode.generation, entry.parent,
                                         entry.version, entry.first_key, entry.last_key,
                                         encode_timestamp(entry.detection_time),
                                         static_cast<uint32_t>(entry.path.size()),
                                         static_cast<uint32_t>(entry.cause.size())});
    append_bytes(bytes, as_bytes(entry.path));
    append_bytes(bytes, as_bytes(entry.cause));
  }
  return bytes;
}

Result<DamageList> decode_damage_list(ByteSpan bytes) {
  DamageList entries;
  for (ByteReader reader(bytes); !reader.is_complete();) {
    const auto encoded = reader.read<DiskDamageEntry>();
    const std::string_view path = as_text(reader.read_bytes(encoded.path_size));
    const std::string_view cause = as_text(reader.read_bytes(encoded.cause_size));
    if (reader.has_failed()) {
      return make_error(kErrorCorrupt, "entry {} of the damage list is truncated", entries.size());
    }
    entries.push_back({{encoded.inode_number, encoded.generation},
                       encoded.parent,
                       encoded.version,
                       encoded.first_key,
                       encoded.last_key,
                       decode_timestamp(encoded.detection_time),
                       std::string(path),
                       std::string(cause)});
  }
  return entries;
}

}  // namespace rollfs
