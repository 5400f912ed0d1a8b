#include "fs/forwarding/forwarding_codec.h"

#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

enum class ForwardingMessageType : uint8_t {
  kRequest = 1,
  kReply = 2,
  kReadRequest = 3,
  kReadReply = 4
};

constexpr uint8_t kAppendFlag = 1;
constexpr uint8_t kClearPrivilegesFlag = 2;
constexpr uint8_t kDeferSizeFlag = 4;
constexpr uint8_t kQueryFlag = 8;

struct EncodedInodeId {
  Le64 number;  // 0 for none.
  Le32 generation;
};

struct ForwardingHeader {
  Le16 major_version;
  Le16 minor_version;
  ForwardingMessageType type;
  Le64 request_id;
  EncodedInodeId receipt_file;
  LeSigned64 time_in_nanoseconds;
};
static_assert(sizeof(ForwardingHeader) == 33);

struct EncodedWriteRequest {
  EncodedInodeId file;
  Le64 offset;
  uint8_t flags;
  Le32 acknowledged_count;
};
static_assert(sizeof(EncodedWriteRequest) == 25);

struct EncodedWriteReply {
  WriteOutcome outcome;
  uint8_t is_contended;
};

struct EncodedVersionedSize {
  Le64 size;
  Le64 version;
};

struct EncodedReadRequest {
  EncodedInodeId file;
  Le64 offset;
  Le32 size;
};
static_assert(sizeof(EncodedReadRequest) == 24);

ProtocolVersion get_version(const ForwardingHeader& header) {
  return {header.major_version, header.minor_version};
}

Bytes encode_header(ProtocolVersion version, ForwardingMessageType type, WriteRequestId id,
                    std::optional<InodeId> receipt_file, TimePoint time) {
  const InodeId file = receipt_file.value_or(InodeId{});
  Bytes output;
  append_packed(output, ForwardingHeader{version.major,
                                         version.minor,
                                         type,
                                         id,
                                         {file.number, file.generation},
                                         time.time_since_epoch() / 1ns});
  return output;
}

std::optional<InodeId> get_receipt_file(const ForwardingHeader& header) {
  if (header.receipt_file.number == 0) {
    return std::nullopt;
  }
  return InodeId{header.receipt_file.number, header.receipt_file.generation};
}

TimePoint get_time(const ForwardingHeader& header) {
  return TimePoint(header.time_in_nanoseconds.value() * 1ns);
}

Result<WriteRequest> read_request(const ForwardingHeader& header, ByteReader& reader) {
  const auto encoded = reader.read<EncodedWriteRequest>();
  WriteRequest request{.id = header.request_id,
                       .file = {encoded.file.number, encoded.file.generation},
                       .receipt_file = get_receipt_file(header),
                       .deadline = get_time(header),
                       .offset = encoded.offset,
                       .is_append = (encoded.flags & kAppendFlag) != 0,
                       .clears_privileges = (encoded.flags & kClearPrivilegesFlag) != 0,
                       .defers_size = (encoded.flags & kDeferSizeFlag) != 0,
                       .is_query = (encoded.flags & kQueryFlag) != 0};
  const int known_flags = kAppendFlag | kClearPrivilegesFlag | kDeferSizeFlag | kQueryFlag;
  for (uint32_t count = encoded.acknowledged_count; count > 0 && !reader.has_failed(); --count) {
    request.acknowledged_ids.push_back(reader.read<Le64>());
  }
  const ByteSpan data = reader.get_remaining();
  if (data.empty() != request.is_query || data.size() > kMaxForwardedSize ||
      (encoded.flags & ~known_flags) != 0) {
    return make_error(EPROTO, "invalid write request with flags {:#x} and {} bytes of data",
                      encoded.flags, data.size());
  }
  append_bytes(request.data, data);
  return request;
}

Result<WriteReply> read_reply(const ForwardingHeader& header, ByteReader& reader) {
  const auto encoded = reader.read<EncodedWriteReply>();
  std::optional<VersionedSize> size;
  if (!reader.get_remaining().empty()) {
    const auto encoded_size = reader.read<EncodedVersionedSize>();
    size = {encoded_size.size, encoded_size.version};
  }
  if (!reader.is_complete() || (size && size->size > kMaxFileSize) ||
      encoded.outcome > WriteOutcome::kRefused || encoded.is_contended > 1) {
    return make_error(EPROTO, "write reply with outcome {} has a wrong size or an invalid field",
                      static_cast<int>(encoded.outcome));
  }
  return WriteReply{.id = header.request_id,
                    .outcome = encoded.outcome,
                    .is_contended = encoded.is_contended != 0,
                    .receipt_file = get_receipt_file(header),
                    .server_time = get_time(header),
                    .size = size};
}

Result<ForwardingMessage> decode_read_message(const ForwardingHeader& header, ByteReader& reader) {
  ForwardingMessage message{.version = get_version(header)};
  if (header.type == ForwardingMessageType::kReadRequest) {
    const auto request = reader.read<EncodedReadRequest>();
    message.body = ReadRequest{header.request_id,
                               {request.file.number, request.file.generation},
                               request.offset,
                               request.size};
  } else {
    ReadReply reply{.id = header.request_id,
                    .inode = LockValue(reader.read_bytes(LockValue::kShortSize))};
    append_bytes(reply.data,
                 reader.read_bytes(std::min(reader.get_remaining().size(), kMaxForwardedReadSize)));
    message.body = std::move(reply);
  }
  if (!reader.is_complete()) {
    return make_error(EPROTO, "read message of type {} has a wrong size",
                      static_cast<int>(header.type));
  }
  return message;
}

}  // namespace

Bytes encode_forwarding_message(ProtocolVersion version, const WriteRequest& request) {
  Bytes output = encode_header(version, ForwardingMessageType::kRequest, request.id,
                               request.receipt_file, request.deadline);
  const auto flags = static_cast<uint8_t>((request.is_append ? kAppendFlag : 0) |
                                          (request.clears_privileges ? kClearPrivilegesFlag : 0) |
                                          (request.defers_size ? kDeferSizeFlag : 0) |
                                          (request.is_query ? kQueryFlag : 0));
  append_packed(output,
                EncodedWriteRequest{{request.file.number, request.file.generation},
                                    request.offset,
                                    flags,
                                    static_cast<uint32_t>(request.acknowledged_ids.size())});
  for (const WriteRequestId id : request.acknowledged_ids) {
    append_packed(output, Le64(id));
  }
  append_bytes(output, request.data);
  return output;
}

Bytes encode_forwarding_message(ProtocolVersion version, const WriteReply& reply) {
  Bytes output = encode_header(version, ForwardingMessageType::kReply, reply.id, reply.receipt_file,
                               reply.server_time);
  append_packed(output, EncodedWriteReply{reply.outcome, static_cast<uint8_t>(reply.is_contended)});
  if (reply.size) {
    append_packed(output, EncodedVersionedSize{reply.size->size, reply.size->version});
  }
  return output;
}

Bytes encode_forwarding_message(ProtocolVersion version, const ReadRequest& request) {
  Bytes output = encode_header(version, ForwardingMessageType::kReadRequest, request.id, {}, {});
  append_packed(output,
                EncodedReadRequest{
                    {request.file.number, request.file.generation}, request.offset, request.size});
  return output;
}

Bytes encode_forwarding_message(ProtocolVersion version, const ReadReply& reply) {
  Bytes output = encode_header(version, ForwardingMessageType::kReadReply, reply.id, {}, {});
  CHECK(reply.inode.size() == LockValue::kShortSize);
  append_bytes(output, reply.inode);
  append_bytes(output, reply.data);
  return output;
}

Result<ForwardingMessage> decode_forwarding_message(ByteSpan input) {
  ByteReader reader(input);
  const auto header = reader.read<ForwardingHeader>();
  const ProtocolVersion version = get_version(header);
  switch (header.type) {
    case ForwardingMessageType::kRequest: {
      WriteRequest request = TRY(read_request(header, reader));
      return ForwardingMessage{version, std::move(request)};
    }
    case ForwardingMessageType::kReply: {
      const WriteReply reply = TRY(read_reply(header, reader));
      return ForwardingMessage{version, reply};
    }
    case ForwardingMessageType::kReadRequest:
    case ForwardingMessageType::kReadReply:
      return decode_read_message(header, reader);
  }
  return make_error(EPROTO, "message of {} bytes on the write channel has the unknown type {}",
                    input.size(), static_cast<int>(header.type));
}

}  // namespace rollfs
