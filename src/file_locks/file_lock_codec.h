// The messages of the file lock channel.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/node_id.h"
#include "file_locks/range_table.h"

namespace rollfs {

// Requests a LockSnapshot.
struct SnapshotQuery {
  uint64_t query_id = 0;
  // The lock for which the sender will wait if it conflicts. kUnlocked if it will not wait.
  FileLock awaited_lock;

  bool operator==(const SnapshotQuery&) const = default;
};

// Every lock of the sender.
struct LockSnapshot {
  uint64_t query_id = 0;
  uint64_t view_epoch = 0;
  std::vector<FileLock> locks;

  bool operator==(const LockSnapshot&) const = default;
};

// The sender has lowered a lock in a range that the receiver awaits.
struct UnlockNotice {
  bool operator==(const UnlockNotice&) const = default;
};

struct FileLockMessage {
  using Body = std::variant<SnapshotQuery, LockSnapshot, UnlockNotice>;

  ProtocolVersion version;
  uint64_t table_number = 0;
  Body body;

  bool operator==(const FileLockMessage&) const = default;
};

// Omits the owners and the process identifiers.
Bytes encode_file_lock_message(const FileLockMessage& message);
// Fails with EPROTO if `input` is malformed.
Result<FileLockMessage> decode_file_lock_message(ByteSpan input);

}  // namespace rollfs
