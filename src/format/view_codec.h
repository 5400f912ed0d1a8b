// The encoding of views, on the disk and in messages. docs/design/membership.md has the layout.
#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "format/superblock.h"
#include "format/view.h"

namespace rollfs {

// The limit on the bytes of each string, and on the entries of each version list, in a view.
inline constexpr size_t kMaxViewFieldLength = 255;

inline constexpr size_t kMaxQuarantineEntrySize = 32;

// Neither `text` nor `versions` may exceed kMaxViewFieldLength.
void append_short_string(Bytes& output, std::string_view text);
std::string read_short_string(ByteReader& reader);
void append_versions(Bytes& output, const std::vector<ProtocolVersion>& versions);
std::vector<ProtocolVersion> read_versions(ByteReader& reader);

void append_member(Bytes& output, const Member& member);
Member read_member(ByteReader& reader);

// Returns the entries in which `view` differs from `base`.
Bytes encode_view_delta(const View& base, const View& view);
// The inverse of encode_view_delta(). Fails with kErrorCorrupt unless the result is a consistent
// view of a volume with `slot_count` slots.
Result<View> apply_view_delta(const View& base, ByteSpan delta, SlotIndex slot_count);

// The start of a view record. Every release can decode it, whatever the active version.
struct ViewRecordHeader {
  uint64_t epoch = 0;
  ProtocolVersion active_version;
  uint64_t offset = 0;       // Of its copy.
  uint32_t record_size = 0;  // A multiple of the sector size.
  uint32_t body_size = 0;
  uint32_t body_checksum = 0;

  bool operator==(const ViewRecordHeader&) const = default;
};

// Returns the copy to which the view of `epoch` is written first. Successive epochs alternate.
uint64_t get_view_record_offset(const Superblock& superblock, uint64_t epoch);
// Returns an upper bound on the record size of `view`, whatever its shards and backups become.
size_t get_max_view_record_size(const View& view);
size_t get_encoded_size(const RegisteredNode& node);
size_t get_encoded_size(const Departure& departure);
size_t get_encoded_size(const Quarantine& quarantine);

// Returns whole sectors, for the copy at `offset`, which by default is the first one.
Bytes encode_view_record(const View& view, const Superblock& superblock,
                         std::optional<uint64_t> offset = std::nullopt);
// `sector` is the first sector of a copy. Returns nothing unless this volume wrote it at `offset`.
std::optional<ViewRecordHeader> decode_view_record_header(ByteSpan sector,
                                                          const Superblock& superblock,
                                                          uint64_t offset);
// Fails with kErrorCorrupt if `record` is torn or damaged, or is not the one that `header` starts.
Result<View> decode_view_record(ByteSpan record, const ViewRecordHeader& header,
                                const Superblock& superblock);

}  // namespace rollfs
