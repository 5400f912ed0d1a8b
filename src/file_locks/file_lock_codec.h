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

// One blocking call. Later calls compare greater, as far as the clocks of their nodes agree.
struct WaitId {
  uint64_t start_time = 0;  // Nanoseconds since 1970.
  SlotIndex slot = 0;

  auto operator<=>(const WaitId&) const = default;
};

// Each wait of `path` is for a lock of the process of the next one. The last is for `awaited_lock`,
// which conflicts with a lock of the receiver.
struct DeadlockProbe {
  // Of a longer path, the second element is a hash of all waits that do not fit.
  static constexpr size_t kMaxPathLength = 10;

  FileLock awaited_lock;
  uint32_t round = 0;  // Counts the probes of the first wait.
  std::vector<WaitId> path;

  bool operator==(const DeadlockProbe&) const = default;
};

struct FileLockMessage {
  using Body = std::variant<SnapshotQuery, LockSnapshot, UnlockNotice, DeadlockProbe>;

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
