// The messages of Channel::kName, between a node and the owner of a bucket.
#pragma once

#include <cstdlib>

#include "format/directory.h"
#include "rpc/transport.h"

namespace rollfs {

// The variant that the environment variable ROLLFS_SHIPPING selects, on all nodes alike.
enum class ShippingMode : uint8_t {
  kOff,        // Bucket locks.
  kPlain,      // "plain": a lookup and a create are one round trip each.
  kReserving,  // "reserving": a negative lookup reserves the name for the create.
  kDirectory,  // "directory": the same, with one owner for all buckets of a directory.
  kUnsplit,    // "unsplit": as "reserving", but contention splits no bucket.
};

inline ShippingMode read_shipping_mode() {
  const char* variable = std::getenv("ROLLFS_SHIPPING");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view name = variable != nullptr ? variable : "";
  if (name == "plain") {
    return ShippingMode::kPlain;
  }
  if (name == "reserving") {
    return ShippingMode::kReserving;
  }
  if (name == "unsplit") {
    return ShippingMode::kUnsplit;
  }
  return name == "directory" ? ShippingMode::kDirectory : ShippingMode::kOff;
}

enum class NameMessageType : uint8_t {
  kLookup,           // To the owner.
  kReserveIfAbsent,  // To the owner.
  kReserve,          // To the owner.
  kReturn,           // To the owner: ends a reservation and sets the entry. Has no reply.
  kEntry,            // Reply: the entry, without a reservation.
  kReserved,         // Reply: the entry, which only the receiver may now read or change.
  kDeclined,         // Reply: the requester must take the bucket lock.
  kRecall,           // From the owner: another node waits for this name.
  kDrain,            // From the owner: another operation waits for the bucket or the index.
};

struct NameKey {
  InodeId parent;
  std::string name;

  auto operator<=>(const NameKey&) const = default;
};

struct NameTarget {
  InodeId inode;
  uint32_t file_type = 0;  // 0 if the name is absent.

  [[nodiscard]] bool exists() const { return file_type != 0; }
  bool operator==(const NameTarget&) const = default;
};

struct NameMessage {
  NameMessageType type = NameMessageType::kLookup;
  NameKey key;
  NameTarget target;
  uint32_t request_id = 0;
};

class NameChannel {
 public:
  explicit NameChannel(Transport& transport, SlotIndex slot) : transport_(transport), slot_(slot) {}

  void send_message(NodeId receiver, const NameMessage& message) {
    Bytes encoded;
    append_packed(encoded, Header{message.type, message.request_id, message.key.parent.number,
                                  message.key.parent.generation, message.target.inode.number,
                                  message.target.inode.generation, message.target.file_type});
    append_bytes(encoded, as_bytes(message.key.name));
    message_count_ += receiver.slot != slot_ ? 1 : 0;
    transport_.send(receiver, Channel::kName, encoded);
  }

  static Result<NameMessage> decode_message(ByteSpan encoded) {
    ByteReader reader(encoded);
    const auto header = reader.read<Header>();
    const std::string_view name = as_text(reader.get_remaining());
    if (reader.has_failed() || header.type > NameMessageType::kDrain || !is_valid_name(name)) {
      return make_error(EPROTO, "malformed name message of {} bytes", encoded.size());
    }
    return NameMessage{header.type,
                       {{header.parent_number, header.parent_generation}, std::string(name)},
                       {{header.inode_number, header.inode_generation}, header.file_type},
                       header.request_id};
  }

  // Counts the messages to other nodes, before batching.
  [[nodiscard]] uint64_t get_message_count() const { return message_count_; }

 private:
  struct Header {
    NameMessageType type;
    Le32 request_id;
    Le64 parent_number;
    Le32 parent_generation;
    Le64 inode_number;
    Le32 inode_generation;
    Le32 file_type;
  };

  Transport& transport_;
  SlotIndex slot_;
  uint64_t message_count_ = 0;
};

}  // namespace rollfs
