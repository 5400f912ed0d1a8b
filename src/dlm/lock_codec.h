// The messages of the lock protocol and their encoding (docs/design/lock-manager.md).
#pragma once

#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "dlm/lock_manager.h"
#include "dlm/lock_mode.h"
#include "dlm/lock_table.h"

namespace rollfs {

inline constexpr size_t kLockQueueingCount = 3;
// Keeps a report below Transport::kMaxMessageSize.
inline constexpr size_t kMaxReportedLockCount = 4096;
// The sum of LockValue::size() in one report.
inline constexpr size_t kMaxReportedValueSize = 2 * kMaxReportedLockCount * LockValue::kShortSize;

// Client to master. Replaces the sender's request with the same `queueing`; kNull cancels it.
struct LockRequest {
  LockName name;
  LockMode mode = LockMode::kNull;
  LockQueueing queueing = LockQueueing::kFair;
  // While the lock has an owner, a grant of kProtectedRead answers the request.
  bool accepts_read_mode = false;

  bool operator==(const LockRequest&) const = default;
};

// Master to client. Raises the held mode, and answers every request that `mode` covers.
struct LockGrant {
  LockName name;
  LockMode previous_mode = LockMode::kNull;
  LockMode mode = LockMode::kNull;
  LockConflicts conflicts;
  LockValue value{};  // Meaningless if `previous_mode` can write it: the client has the value.
  std::vector<NodeId> watchers;  // The other holders of the watch lock of `name`.

  bool operator==(const LockGrant&) const = default;
};

// Master to client. Refuses the kTry request for `mode`.
struct LockDenial {
  LockName name;
  LockMode mode = LockMode::kNull;

  bool operator==(const LockDenial&) const = default;
};

// Master to client. Replaces the conflicts of the previous grant or callback.
struct LockCallback {
  LockName name;
  LockConflicts conflicts;

  bool operator==(const LockCallback&) const = default;
};

// Client to master. Lowers the held mode, unless a grant has raised it above `previous_mode`.
struct LockRelease {
  LockName name;
  LockMode previous_mode = LockMode::kNull;
  LockMode mode = LockMode::kNull;
  LockValue value{};  // Meaningful if `previous_mode` can write it. Nonzero in PW for an owner.

  bool operator==(const LockRelease&) const = default;
};

struct ReportedLock {
  LockName name;
  LockMode mode = LockMode::kNull;
  LockValue value{};  // Meaningful if `mode` is kProtectedRead.

  bool operator==(const ReportedLock&) const = default;
};

// Client to master. One chunk of the sender's locks in the shards that one view assigned to the
// receiver.
struct LockReport {
  std::vector<ReportedLock> locks;
  std::vector<ShardIndex> completed_shards;  // No further chunk has a lock in these shards.
  // Unless NodeId{}, this is a proxy report: an upper bound on that node's modes, without values.
  NodeId represented_node;

  bool operator==(const LockReport&) const = default;
};

// Owner to backup. The fields take effect in their order.
struct MirrorUpdate {
  uint64_t sequence = 0;                 // 0 if no acknowledgement is required.
  std::vector<ReportedLock> locks;       // Each replaces the mode of its lock. Without values.
  std::vector<ShardIndex> added_shards;  // The replica is complete in these shards from now on.
  std::vector<ShardIndex> removed_shards;

  bool operator==(const MirrorUpdate&) const = default;
};

// Backup to owner. The replica includes the update with `sequence` and all earlier ones.
struct MirrorAcknowledgement {
  uint64_t sequence = 0;

  bool operator==(const MirrorAcknowledgement&) const = default;
};

// Master to client. Precedes the first grant after the master has freed the locks of a former
// member.
struct ViewNotice {
  bool operator==(const ViewNotice&) const = default;
};

using LockMessageBody = std::variant<LockRequest, LockGrant, LockDenial, LockCallback, LockRelease,
                                     LockReport, MirrorUpdate, MirrorAcknowledgement, ViewNotice>;

struct LockMessage {
  ProtocolVersion version;  // View::active_version of the sender.
  // The receiver needs this view. It is the epoch of the shard, that of the BackupAssignment for a
  // MirrorUpdate, or that of the sender's view for a MirrorAcknowledgement and a ViewNotice.
  uint64_t epoch = 0;
  LockMessageBody body;

  bool operator==(const LockMessage&) const = default;
};

// Sets every lock value in `body` to zero.
void discard_lock_values(LockMessageBody& body);

// Appends the encoding of `message` in `message.version` to `output`.
void encode_lock_message(const LockMessage& message, Bytes& output);

// Fails with EBADMSG unless `input` is exactly one valid message.
Result<LockMessage> decode_lock_message(ByteSpan input);

}  // namespace rollfs
