#include "fs/snapshot/snapshot_message.h"

namespace rollfs {
namespace {

// The error text follows.
struct PackedSnapshotMessage {
  Le16 major_version;
  Le16 minor_version;
  Le64 request_id;
  SnapshotStep step;
  Le32 snapshot;
  Le64 view_epoch;
  uint8_t is_reply;
  Le16 error_code;
};
static_assert(sizeof(PackedSnapshotMessage) == 28);

}  // namespace

Bytes encode_snapshot_message(const SnapshotMessage& message) {
  const SnapshotRequest& request = message.request;
  Bytes bytes;
  append_packed(
      bytes, PackedSnapshotMessage{message.version.major, message.version.minor, message.request_id,
                                   request.step, request.snapshot, request.view_epoch,
                                   static_cast<uint8_t>(message.is_reply), message.error_code});
  append_bytes(bytes, as_bytes(message.error_text));
  return bytes;
}

Result<SnapshotMessage> decode_snapshot_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto packed = reader.read<PackedSnapshotMessage>();
  if (packed.step < SnapshotStep::kPrepare || packed.step > SnapshotStep::kFlushEntries ||
      packed.snapshot >= kMaxEpoch || packed.is_reply > 1) {
    return make_error(EPROTO, "malformed snapshot message: step {}, {} bytes",
                      static_cast<int>(packed.step), bytes.size());
  }
  return SnapshotMessage{{packed.major_version, packed.minor_version},
                         packed.request_id,
                         {packed.step, packed.snapshot, packed.view_epoch},
                         packed.is_reply != 0,
                         packed.error_code,
                         std::string(as_text(reader.get_remaining()))};
}

}  // namespace rollfs
