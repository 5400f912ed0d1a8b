// The messages of the write channel. See docs/design/write-forwarding.md.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"
#include "base/units.h"
#include "dlm/lock_types.h"
#include "fs/open_files/open_file_codec.h"
#include "rpc/protocol_version.h"

namespace rollfs {

inline constexpr size_t kMaxForwardedSize = 512 * kKiB;
inline constexpr size_t kMaxForwardedReadSize = 256 * kKiB;

// Random, so it is unique across nodes, incarnations and live upgrades.
using WriteRequestId = uint64_t;

struct WriteRequest {
  WriteRequestId id = 0;
  InodeId file;
  // The receipt file of the server, whose open lock the sender holds. Absent if it knows none.
  std::optional<InodeId> receipt_file;
  TimePoint deadline;  // On the clock of the server. It precedes the expiry of the sender's lease.
  uint64_t offset = 0;
  bool is_append = false;
  bool clears_privileges = false;
  std::vector<WriteRequestId> acknowledged_ids;  // The sender no longer needs their receipts.
  Bytes data;                                    // From 1 to kMaxForwardedSize bytes.
  // No call on the sender can observe the size of the file until the reply.
  bool defers_size = false;
  // Has no data, and asks whether the request `id` was applied after the time `deadline`. The
  // outcome kRefused means that the server does not know.
  bool is_query = false;

  bool operator==(const WriteRequest&) const = default;
};

enum class WriteOutcome : uint8_t {
  kApplied,  // The write is durable.
  kStale,    // Not applied. The sender may repeat it with the values of the reply.
  kRefused,  // Not applied. The sender writes by itself.
};

struct WriteReply {
  WriteRequestId id = 0;
  WriteOutcome outcome = WriteOutcome::kRefused;
  bool is_contended = false;  // The previous write of the file was not forwarded by this sender.
  std::optional<InodeId> receipt_file;
  TimePoint server_time;
  std::optional<VersionedSize> size;  // Of the file after an applied write.

  bool operator==(const WriteReply&) const = default;
};

struct ReadRequest {
  uint64_t id = 0;
  InodeId file;
  uint64_t offset = 0;
  uint32_t size = 0;  // 0 for a stat.

  bool operator==(const ReadRequest&) const = default;
};

struct ReadReply {
  uint64_t id = 0;
  LockValue inode{};  // The committed inode as the value of its lock, or zeros for a refusal.
  Bytes data;         // At most kMaxForwardedReadSize bytes. Short only at the end of the file.

  bool operator==(const ReadReply&) const = default;
};

struct ForwardingMessage {
  ProtocolVersion version;
  std::variant<WriteRequest, WriteReply, ReadRequest, ReadReply> body;

  bool operator==(const ForwardingMessage&) const = default;
};

Bytes encode_forwarding_message(ProtocolVersion version, const WriteRequest& request);
Bytes encode_forwarding_message(ProtocolVersion version, const WriteReply& reply);
Bytes encode_forwarding_message(ProtocolVersion version, const ReadRequest& request);
Bytes encode_forwarding_message(ProtocolVersion version, const ReadReply& reply);
// Fails with EPROTO if `input` is malformed.
Result<ForwardingMessage> decode_forwarding_message(ByteSpan input);

}  // namespace rollfs
