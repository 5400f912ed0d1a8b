#include "fs/directory/term_message.h"

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

// The tallies follow.
struct PackedHeader {
  Le16 major_version;
  Le16 minor_version;
  TermMessageKind kind;
  Le64 request_id;
  Le64 view_epoch;
  Le64 directory;
  Le32 generation;
  Le64 term;
};
static_assert(sizeof(PackedHeader) == 41);

struct PackedTally {
  Le64 origin;
  Le32 change_count;
  boost::endian::little_int32_t subdirectory_delta;
  DiskTimestamp latest_time;
};
static_assert(sizeof(PackedTally) == 28);

}  // namespace

Bytes encode_term_message(const TermMessage& message) {
  const InodeId directory = message.id.directory;
  Bytes bytes;
  bytes.reserve(sizeof(PackedHeader) + (message.tallies.size() * sizeof(PackedTally)));
  append_packed(bytes, PackedHeader{message.version.major, message.version.minor, message.kind,
                                    message.request_id, message.view_epoch, directory.number,
                                    directory.generation, message.id.term});
  for (const auto& [origin, summary] : message.tallies) {
    append_packed(bytes, PackedTally{origin, summary.change_count, summary.subdirectory_delta,
                                     encode_timestamp(summary.latest_time)});
  }
  return bytes;
}

Result<TermMessage> decode_term_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read<PackedHeader>();
  if (reader.has_failed() || header.kind > TermMessageKind::kRefusal ||
      reader.get_remaining().size() % sizeof(PackedTally) != 0) {
    return make_error(EPROTO, "malformed term message: kind {}, {} bytes",
                      static_cast<int>(header.kind), bytes.size());
  }
  TermMessage message{{header.major_version, header.minor_version},
                      header.kind,
                      header.request_id,
                      header.view_epoch,
                      {{header.directory, header.generation}, header.term}};
  while (!reader.is_complete()) {
    const auto tally = reader.read<PackedTally>();
    message.tallies.push_back(
        {tally.origin,
         {tally.change_count, tally.subdirectory_delta, decode_timestamp(tally.latest_time)}});
  }
  return message;
}

}  // namespace rollfs
