// The messages of the membership protocol, version 1.0. docs/membership.md has the layout.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/result.h"
#include "format/view.h"

namespace rollfs {

// A call from a registered node to the coordinator. Idempotent.
struct JoinRequest {
  Member candidate;  // Without an identifier.
  uint64_t previous_key = 0;

  bool operator==(const JoinRequest&) const = default;
};

// Sent once the view that admits the node is committed.
struct JoinResponse {
  NodeId id;

  bool operator==(const JoinResponse&) const = default;
};

// From the coordinator: the view `epoch` is committed, and differs by `delta` from the one before.
struct ViewUpdate {
  uint64_t epoch = 0;
  Bytes delta;

  bool operator==(const ViewUpdate&) const = default;
};

// To the coordinator: the heartbeat of the sender now says that it is leaving.
struct LeaveNotice {
  bool operator==(const LeaveNotice&) const = default;
};

// To the coordinator: the sender has replayed the log of `id`.
struct ReplayReport {
  NodeId id;

  bool operator==(const ReplayReport&) const = default;
};

// The index of an alternative is its type code.
using MembershipMessage =
    std::variant<JoinRequest, JoinResponse, ViewUpdate, LeaveNotice, ReplayReport>;

Bytes encode_membership_message(const MembershipMessage& message, ProtocolVersion active_version);
// Fails with EPROTONOSUPPORT if the message is for another version, and otherwise with EBADMSG.
Result<MembershipMessage> decode_membership_message(ByteSpan bytes, ProtocolVersion active_version);

}  // namespace rollfs
