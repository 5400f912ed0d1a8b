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

Result<MembershipMessage> decode_membership_message(ByteSpan bytes,
                                                    ProtocolVersion active_version) {
  ByteReader reader(bytes);
  const auto header = reader.read<MessageHeader>();
  if (!reader.has_failed() && header.version.unpack() != active_version) {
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
