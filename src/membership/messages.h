// The messages of the membership protocol. docs/design/membership.md has the layout.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/result.h"
#include "format/view.h"
#include "membership/cluster_request.h"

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

// The response to a call with a ClusterRequest: a committed view satisfies it.
struct ClusterResponse {
  bool operator==(const ClusterResponse&) const = default;
};

// From the coordinator: the view after `epoch` will make `target` active if every member agrees.
struct VersionPrepare {
  uint64_t epoch = 0;
  ProtocolVersion target;

  bool operator==(const VersionPrepare&) const = default;
};

// The answer to the VersionPrepare of `epoch`.
struct VersionVote {
  uint64_t epoch = 0;
  uint32_t error_code = 0;  // 0 if the sender agrees, and otherwise an errno value.
  std::string reason;

  bool operator==(const VersionVote&) const = default;
};

// Asks for a DrainReport. The view `switch_epoch` has changed the active version.
struct DrainQuery {
  uint64_t switch_epoch = 0;

  bool operator==(const DrainQuery&) const = default;
};

// Every message of the previous version from the sender has been received.
struct DrainReport {
  uint64_t switch_epoch = 0;

  bool operator==(const DrainReport&) const = default;
};

// Every member has sent its DrainReport.
struct DrainNotice {
  uint64_t switch_epoch = 0;

  bool operator==(const DrainNotice&) const = default;
};

// To the coordinator: a late write may land in these ranges. Repeated until it is answered.
struct QuarantineRequest {
  uint64_t id = 0;
  std::vector<DiskRange> withheld_ranges;
  std::vector<DiskRange> redirected_ranges;
  bool ends_all = false;  // The operator states that the disk holds no write.

  bool operator==(const QuarantineRequest&) const = default;
};

// Every member respects the quarantine of the request `id`.
struct QuarantineResponse {
  uint64_t id = 0;

  bool operator==(const QuarantineResponse&) const = default;
};

// From the coordinator: asks for a QuarantineConfirmation. Repeated until it is answered.
struct QuarantineQuery {
  uint64_t epoch = 0;

  bool operator==(const QuarantineQuery&) const = default;
};

// The sender has the view `epoch` or a later one, and accesses none of its moving ranges.
struct QuarantineConfirmation {
  uint64_t epoch = 0;

  bool operator==(const QuarantineConfirmation&) const = default;
};

// The index of an alternative is its type code.
using MembershipMessage =
    std::variant<JoinRequest, JoinResponse, ViewUpdate, LeaveNotice, ReplayReport, ClusterRequest,
                 ClusterResponse, VersionPrepare, VersionVote, DrainQuery, DrainReport, DrainNotice,
                 QuarantineRequest, QuarantineResponse, QuarantineQuery, QuarantineConfirmation>;

Bytes encode_membership_message(const MembershipMessage& message, ProtocolVersion active_version);
// Fails with EPROTONOSUPPORT if the message is for neither version, and otherwise with EBADMSG.
Result<MembershipMessage> decode_membership_message(
    ByteSpan bytes, ProtocolVersion active_version,
    std::optional<ProtocolVersion> previous_version = std::nullopt);

}  // namespace rollfs
