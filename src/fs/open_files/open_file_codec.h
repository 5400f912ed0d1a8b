// The messages of the open-file channel. See docs/design/open-files.md.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/node_id.h"
#include "fs/filesystem.h"

namespace rollfs {

// The size of a file as of one version of its inode record.
struct VersionedSize {
  uint64_t size = 0;
  uint64_t version = 0;

  bool operator==(const VersionedSize&) const = default;
};

// Answered once the kernel of the receiver has the committed size.
struct SizeUpdate {
  InodeId file;
  VersionedSize size;
  bool has_shrunk = false;
  bool is_from_server = false;  // The sender has applied forwarded writes, and serves reads too.

  bool operator==(const SizeUpdate&) const = default;
};

// Asks whether the receiver has `file` open for `use`.
struct UseQuery {
  InodeId file;
  ExclusiveUse use = ExclusiveUse::kWrite;

  bool operator==(const UseQuery&) const = default;
};

// The blocks of `file` from `first_block` on, as of a committed version of its inode. Not answered.
struct DataPush {
  InodeId file;
  uint64_t version = 0;
  uint64_t first_block = 0;
  bool requests_lock = false;  // The sender admits readers, so the receiver requests the lock now.
  Bytes data;

  bool operator==(const DataPush&) const = default;
};

// Answered once the kernel of the receiver has the owner, the group and the mode of `attributes`.
struct PermissionUpdate {
  Attributes attributes;  // `max_cache_duration` is not sent.
  uint64_t version = 0;   // Of the committed inode record.

  bool operator==(const PermissionUpdate&) const = default;
};

// Asks the master of the open lock of `file` for a HolderList.
struct HolderQuery {
  InodeId file;

  bool operator==(const HolderQuery&) const = default;
};

struct HolderList {
  std::vector<NodeId> nodes;  // Empty if the sender does not know all.

  bool operator==(const HolderList&) const = default;
};

// Asks the receiver to send `update` to `nodes`. Once all have answered, it replies with a
// HolderList of those that do not have the file open.
struct RelayRequest {
  SizeUpdate update;
  std::vector<NodeId> nodes;

  bool operator==(const RelayRequest&) const = default;
};

enum class WatcherReply : uint8_t {
  kNotOpen,  // The sender has no descriptor of the file.
  kOpen,     // The update is stored, or no descriptor has the queried use.
  kInUse,    // A descriptor has the queried use.
};

using OpenFileMessageBody = std::variant<SizeUpdate, UseQuery, WatcherReply, DataPush,
                                         PermissionUpdate, HolderQuery, HolderList, RelayRequest>;

struct OpenFileMessage {
  ProtocolVersion version;
  uint64_t request_id = 0;
  OpenFileMessageBody body;

  bool operator==(const OpenFileMessage&) const = default;
};

Bytes encode_open_file_message(const OpenFileMessage& message);
// Fails with EPROTO if `input` is malformed.
Result<OpenFileMessage> decode_open_file_message(ByteSpan input);

}  // namespace rollfs
