// The messages of Channel::kSnapshot. See docs/design/wire-protocol.md.
#pragma once

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"
#include "format/snapshot_set.h"

namespace rollfs {

enum class SnapshotStep : uint8_t {
  // A creation runs these on all members, with a barrier after each.
  kPrepare = 1,     // Sets records aside for copies. Affects no call.
  kDrain = 2,       // Ends pending names and deferred writes, and allows no more.
  kHold = 3,        // Admits no change.
  kEnter = 4,       // Enters the next epoch.
  kCheckpoint = 5,  // Resumes, and writes the snapshot home.

  kAbort = 6,         // Resumes.
  kCleanUp = 7,       // A snapshot has left the table.
  kFlushEntries = 8,  // Moves the retention entries to the dead lists.
};

struct SnapshotRequest {
  SnapshotStep step = SnapshotStep::kPrepare;
  Epoch snapshot = 0;
  uint64_t view_epoch = 0;  // Of the creator, for kHold and kEnter.

  bool operator==(const SnapshotRequest&) const = default;
};

struct SnapshotMessage {
  ProtocolVersion version;
  uint64_t request_id = 0;  // 0 if the sender expects no reply.
  SnapshotRequest request;
  bool is_reply = false;
  uint16_t error_code = 0;  // An errno value, or 0.
  std::string error_text;

  bool operator==(const SnapshotMessage&) const = default;
};

Bytes encode_snapshot_message(const SnapshotMessage& message);
Result<SnapshotMessage> decode_snapshot_message(ByteSpan bytes);

}  // namespace rollfs
