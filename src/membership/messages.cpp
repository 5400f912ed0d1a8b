#include "membership/messages.h"

#include "format/view_codec.h"
#include "format/view_fields.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

struct MessageHeader {
  PackedVersion version;
  uint8_t type;
};
static_assert(sizeof(MessageHeader) == 5);

void append_body(Bytes& output, const JoinRequest& request) {
  append_member(output, request.candidate);
  append_packed(output, Le64(request.previous_key));
}

void append_body(Bytes& output, const JoinResponse& response) {
  append_packed(output, PackedNodeId::pack(response.id));
}

void append_body(Bytes& output, const ViewUpdate& update) {
  append_packed(output, Le64(update.epoch));
  append_bytes(output, update.delta);
}

void append_body(Bytes& /*output*/, const LeaveNotice& /*notice*/) {}

void append_body(Bytes& output, const ReplayReport& report) {
  append_packed(output, PackedNodeId::pack(report.id));
}

void append_body(Bytes& output, const VersionChangeRequest& request) {
  append_packed(output, PackedVersion::pack(request.target));
}

void append_body(Bytes& output, const ForgetRequest& request) {
  append_short_string(output, request.node_name);
}

void append_body(Bytes& output, const EvictionRequest& request) {
  append_packed(output, PackedNodeId::pack(request.id));
}

void append_body(Bytes& output, const SoftwareDeclaration& declaration) {
  append_packed(output, PackedNodeId::pack(declaration.id));
  append_short_string(output, declaration.software_version);
  append_versions(output, declaration.supported_versions);
  if (!declaration.failure_domain.empty()) {
    append_short_string(output, declaration.failure_domain);
  }
}

void append_body(Bytes& output, const ClusterRequest& request) {
  append_packed(output, static_cast<uint8_t>(request.index()));
  std::visit([&](const auto& body) { append_body(output, body); }, request);
}

void append_body(Bytes& /*output*/, const ClusterResponse& /*response*/) {}

void append_body(Bytes& output, const VersionPrepare& prepare) {
  append_packed(output, Le64(prepare.epoch));
  append_packed(output, PackedVersion::pack(prepare.target));
}

void append_body(Bytes& output, const VersionVote& vote) {
  append_packed(output, Le64(vote.epoch));
  append_packed(output, Le32(vote.error_code));
  const std::string_view reason = std::string_view(vote.reason).substr(0, UINT16_MAX);
  append_packed(output, Le16(reason.size()));
  append_bytes(output, as_bytes(reason));
}

template <typename DrainMessage>
  requires requires(DrainMessage message) { message.switch_epoch; }
void append_body(Bytes& output, const DrainMessage& message) {
  append_packed(output, Le64(message.switch_epoch));
}

void append_body(Bytes& output, const QuarantineRequest& request) {
  append_packed(output, Le64(request.id));
  for (const auto* ranges : {&request.withheld_ranges, &request.redirected_ranges}) {
    append_packed(output, Le32(ranges->size()));
    for (const DiskRange& range : *ranges) {
      append_packed(output, std::array<Le64, 2>{range.offset, range.size});
    }
  }
  append_packed(output, static_cast<uint8_t>(request.ends_all));
}

void append_body(Bytes& output, const QuarantineResponse& response) {
  append_packed(output, Le64(response.id));
}

void append_body(Bytes& output, const QuarantineQuery& query) {
  append_packed(output, Le64(query.epoch));
}

void append_body(Bytes& output, const QuarantineConfirmation& confirmation) {
  append_packed(output, Le64(confirmation.epoch));
}

std::optional<QuarantineRequest> read_quarantine_request(ByteReader& reader) {
  QuarantineRequest request{.id = reader.read<Le64>()};
  for (auto* ranges : {&request.withheld_ranges, &request.redirected_ranges}) {
    for (uint32_t count = reader.read<Le32>(); count > 0; --count) {
      ranges->push_back({reader.read<Le64>(), reader.read<Le64>()});
      if (!ranges->back().is_valid()) {
        return std::nullopt;
      }
    }
  }
  request.ends_all = reader.read<uint8_t>() != 0;
  return request;
}

std::optional<ClusterRequest> read_cluster_request(ByteReader& reader) {
  switch (reader.read<uint8_t>()) {
    case 0:
      return VersionChangeRequest{reader.read<PackedVersion>().unpack()};
    case 1:
      return ForgetRequest{read_short_string(reader)};
    case 2:
      return EvictionRequest{reader.read<PackedNodeId>().unpack()};
    case 3:
      return SoftwareDeclaration{reader.read<PackedNodeId>().unpack(), read_short_string(reader),
                                 read_versions(reader),
                                 reader.get_remaining().empty() ? "" : read_short_string(reader)};
    default:
      return std::nullopt;
  }
}

std::optional<MembershipMessage> read_body(ByteReader& reader, uint8_t type) {
  switch (type) {
    case 0: {
      JoinRequest request{read_member(reader), reader.read<Le64>()};
      if (request.candidate.master_preference > MasterPreference::kNever) {
        return std::nullopt;
      }
      return request;
    }
    case 1:
      return JoinResponse{reader.read<PackedNodeId>().unpack()};
    case 2: {
      ViewUpdate update{.epoch = reader.read<Le64>()};
      append_bytes(update.delta, reader.read_bytes(reader.get_remaining().size()));
      return update;
    }
    case 3:
      return LeaveNotice{};
    case 4:
      return ReplayReport{reader.read<PackedNodeId>().unpack()};
    case 5:
      return read_cluster_request(reader);
    case 6:
      return ClusterResponse{};
    case 7:
      return VersionPrepare{reader.read<Le64>(), reader.read<PackedVersion>().unpack()};
    case 8:
      return VersionVote{reader.read<Le64>(), reader.read<Le32>(),
                         std::string(as_text(reader.read_bytes(reader.read<Le16>())))};
    case 9:
      return DrainQuery{reader.read<Le64>()};
    case 10:
      return DrainReport{reader.read<Le64>()};
    case 11:
      return DrainNotice{reader.read<Le64>()};
    case 12:
      return read_quarantine_request(reader);
    case 13:
      return QuarantineResponse{reader.read<Le64>()};
    case 14:
      return QuarantineQuery{reader.read<Le64>()};
    case 15:
      return QuarantineConfirmation{reader.read<Le64>()};
    default:
      return std::nullopt;
  }
}

}  // namespace

Bytes encode_membership_message(const MembershipMessage& message, ProtocolVersion active_version) {
  Bytes output;
  append_packed(output, MessageHeader{PackedVersion::pack(active_version),
                                      static_cast<uint8_t>(message.index())});
  std::visit([&](const auto& body) { append_body(output, body); }, message);
  return output;
}

Result<MembershipMessage> decode_membership_message(
    ByteSpan bytes, ProtocolVersion active_version,
    std::optional<ProtocolVersion> previous_version) {
  ByteReader reader(bytes);
  const auto header = reader.read<MessageHeader>();
  if (!reader.has_failed() &&
      !check_message_version(header.version.unpack(), active_version, previous_version)) {
    return make_error(EPROTONOSUPPORT, "the message is for protocol {}, but the cluster uses {}",
                      format_version(header.version.unpack()), format_version(active_version));
  }
  std::optional<MembershipMessage> message = read_body(reader, header.type);
  if (!message || !reader.is_complete()) {
    return make_error(EBADMSG, "malformed membership message of type {} and {} bytes", header.type,
                      bytes.size());
  }
  return std::move(*message);
}

}  // namespace rollfs
