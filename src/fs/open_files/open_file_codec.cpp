#include "fs/open_files/open_file_codec.h"

#include "format/disk_timestamp.h"
#include "format/superblock.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

enum class OpenFileMessageType : uint8_t {
  kSizeUpdate = 1,
  kUseQuery,
  kReply,
  kDataPush,
  kPermissionUpdate,
  kHolderQuery,
  kHolderList,
  kRelayRequest
};

struct OpenFileHeader {
  Le16 major_version;
  Le16 minor_version;
  OpenFileMessageType type;
  Le64 request_id;
};
static_assert(sizeof(OpenFileHeader) == 13);

struct EncodedSizeUpdate {
  Le64 inode_number;
  Le32 generation;
  Le64 size;
  Le64 version;
  uint8_t cause;  // 1 for a shrink, 2 for forwarded writes, else 0.
};
static_assert(sizeof(EncodedSizeUpdate) == 29);

struct EncodedUseQuery {
  Le64 inode_number;
  Le32 generation;
  ExclusiveUse use;
};
static_assert(sizeof(EncodedUseQuery) == 13);

// Followed by whole blocks.
struct EncodedDataPush {
  Le64 inode_number;
  Le32 generation;
  Le64 version;
  Le64 first_block;
  uint8_t requests_lock;
};
static_assert(sizeof(EncodedDataPush) == 29);

struct EncodedInodeId {
  Le64 number;
  Le32 generation;
};

struct EncodedPermissionUpdate {
  EncodedInodeId file;
  Le64 version;
  Le32 mode;
  Le32 link_count;
  Le32 user_id;
  Le32 group_id;
  Le32 device_number;
  Le64 size;
  Le64 allocated_size;
  DiskTimestamp access_time;
  DiskTimestamp modification_time;
  DiskTimestamp change_time;
};
static_assert(sizeof(EncodedPermissionUpdate) == 92);

// A HolderList is their count in 4 bytes, followed by these.
struct EncodedHolder {
  Le16 slot;
  Le64 incarnation;
};

EncodedPermissionUpdate pack_body(const PermissionUpdate& update) {
  const Attributes& file = update.attributes;
  return {{file.id.number, file.id.generation},
          update.version,
          file.mode,
          file.link_count,
          file.user_id,
          file.group_id,
          file.device_number,
          file.size,
          file.allocated_size,
          encode_timestamp(file.access_time),
          encode_timestamp(file.modification_time),
          encode_timestamp(file.change_time)};
}

EncodedInodeId pack_body(const HolderQuery& query) {
  return {query.file.number, query.file.generation};
}

Le32 pack_body(const HolderList& list) { return static_cast<uint32_t>(list.nodes.size()); }

EncodedDataPush pack_body(const DataPush& push) {
  return {push.file.number, push.file.generation, push.version, push.first_block,
          static_cast<uint8_t>(push.requests_lock)};
}

EncodedSizeUpdate pack_body(const SizeUpdate& update) {
  return {update.file.number, update.file.generation, update.size.size, update.size.version,
          static_cast<uint8_t>(update.has_shrunk ? 1 : (update.is_from_server ? 2 : 0))};
}

EncodedUseQuery pack_body(const UseQuery& query) {
  return {query.file.number, query.file.generation, query.use};
}

EncodedSizeUpdate pack_body(const RelayRequest& request) { return pack_body(request.update); }

WatcherReply pack_body(WatcherReply reply) { return reply; }

// Returns nothing if `type` or a field is invalid.
std::optional<std::vector<NodeId>> read_nodes(ByteReader& reader) {
  const size_t count = reader.read<Le32>();
  if (count * sizeof(EncodedHolder) != reader.get_remaining().size()) {
    return std::nullopt;
  }
  std::vector<NodeId> nodes;
  while (nodes.size() < count) {
    const auto holder = reader.read<EncodedHolder>();
    nodes.push_back({holder.slot, holder.incarnation});
  }
  return nodes;
}

void append_nodes(Bytes& output, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    append_packed(output, EncodedHolder{node.slot, node.incarnation});
  }
}

std::optional<SizeUpdate> read_size_update(ByteReader& reader) {
  const auto update = reader.read<EncodedSizeUpdate>();
  if (update.cause > 2 || update.size > kMaxFileSize) {
    return std::nullopt;
  }
  return SizeUpdate{{update.inode_number, update.generation},
                    {update.size, update.version},
                    update.cause == 1,
                    update.cause == 2};
}

std::optional<OpenFileMessageBody> read_body(OpenFileMessageType type, ByteReader& reader) {
  if (type == OpenFileMessageType::kSizeUpdate) {
    if (const std::optional<SizeUpdate> update = read_size_update(reader)) {
      return *update;
    }
  } else if (type == OpenFileMessageType::kUseQuery) {
    if (const auto query = reader.read<EncodedUseQuery>(); query.use <= ExclusiveUse::kExecute) {
      return UseQuery{{query.inode_number, query.generation}, query.use};
    }
  } else if (type == OpenFileMessageType::kReply) {
    if (const auto reply = reader.read<WatcherReply>(); reply <= WatcherReply::kInUse) {
      return reply;
    }
  } else if (type == OpenFileMessageType::kDataPush) {
    const auto push = reader.read<EncodedDataPush>();
    const ByteSpan data = reader.read_bytes(reader.get_remaining().size());
    if (push.requests_lock <= 1 && push.first_block <= kMaxFileSize / kBlockSize && !data.empty() &&
        data.size() % kBlockSize == 0) {
      return DataPush{{push.inode_number, push.generation},
                      push.version,
                      push.first_block,
                      push.requests_lock != 0,
                      Bytes(data.begin(), data.end())};
    }
  } else if (type == OpenFileMessageType::kPermissionUpdate) {
    if (const auto update = reader.read<EncodedPermissionUpdate>(); update.size <= kMaxFileSize) {
      return PermissionUpdate{{{update.file.number, update.file.generation},
                               update.mode,
                               update.link_count,
                               update.user_id,
                               update.group_id,
                               update.device_number,
                               update.size,
                               update.allocated_size,
                               decode_timestamp(update.access_time),
                               decode_timestamp(update.modification_time),
                               decode_timestamp(update.change_time)},
                              update.version};
    }
  } else if (type == OpenFileMessageType::kHolderQuery) {
    const auto file = reader.read<EncodedInodeId>();
    return HolderQuery{{file.number, file.generation}};
  } else if (type == OpenFileMessageType::kHolderList) {
    if (std::optional<std::vector<NodeId>> nodes = read_nodes(reader)) {
      return HolderList{std::move(*nodes)};
    }
  } else if (type == OpenFileMessageType::kRelayRequest) {
    const std::optional<SizeUpdate> update = read_size_update(reader);
    if (std::optional<std::vector<NodeId>> nodes = read_nodes(reader); update && nodes) {
      return RelayRequest{*update, std::move(*nodes)};
    }
  }
  return std::nullopt;
}

}  // namespace

Bytes encode_open_file_message(const OpenFileMessage& message) {
  // The alternatives of OpenFileMessageBody are in the order of OpenFileMessageType.
  const auto type = static_cast<OpenFileMessageType>(message.body.index() + 1);
  Bytes output;
  append_packed(output, OpenFileHeader{message.version.major, message.version.minor, type,
                                       message.request_id});
  std::visit([&](const auto& body) { append_packed(output, pack_body(body)); }, message.body);
  if (const auto* push = std::get_if<DataPush>(&message.body)) {
    append_bytes(output, push->data);
  } else if (const auto* list = std::get_if<HolderList>(&message.body)) {
    append_nodes(output, list->nodes);
  } else if (const auto* relay = std::get_if<RelayRequest>(&message.body)) {
    append_packed(output, Le32(static_cast<uint32_t>(relay->nodes.size())));
    append_nodes(output, relay->nodes);
  }
  return output;
}

Result<OpenFileMessage> decode_open_file_message(ByteSpan input) {
  ByteReader reader(input);
  const auto header = reader.read<OpenFileHeader>();
  const ProtocolVersion version{header.major_version, header.minor_version};
  std::optional<OpenFileMessageBody> body = read_body(header.type, reader);
  if (!body || !reader.is_complete()) {
    return make_error(EPROTO, "open-file message of type {} and {} bytes is invalid",
                      static_cast<int>(header.type), input.size());
  }
  return OpenFileMessage{version, header.request_id, std::move(*body)};
}

}  // namespace rollfs
