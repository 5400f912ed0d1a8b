#include "dlm/lock_codec.h"

#include "format/view_fields.h"

namespace rollfs {
namespace {

enum class MessageType : uint8_t {
  kRequest = 1,
  kGrant,
  kDenial,
  kCallback,
  kRelease,
  kReport,
  kMirrorUpdate,
  kMirrorAcknowledgement,
  kViewNotice
};

struct MessageHeader {
  Le16 major_version;
  Le16 minor_version;
  Le64 epoch;
  MessageType type;
};
static_assert(sizeof(MessageHeader) == 13);

struct PackedName {
  uint8_t type;
  Le64 number;
};
static_assert(sizeof(PackedName) == 9);

static_assert(sizeof(MessageHeader) + sizeof(PackedNodeId) + (3 * sizeof(Le16)) +
                  (2 * kShardCount * sizeof(Le16)) +
                  (kMaxReportedLockCount * (sizeof(PackedName) + 2 + sizeof(Le16))) +
                  kMaxReportedValueSize <=
              Transport::kMaxMessageSize);

// Passes the fields of a message to an Encoder or a Decoder in wire order.
template <typename Codec, typename Body>
void visit_fields(Codec& codec, Body& body) {
  using Type = std::remove_const_t<Body>;
  if constexpr (std::is_same_v<Type, LockRequest>) {
    codec.process_fields(body.name, body.mode, body.queueing);
    if (codec.has_trailing_field(body.accepts_read_mode)) {
      codec.process_fields(body.accepts_read_mode);
    }
  } else if constexpr (std::is_same_v<Type, LockGrant>) {
    codec.process_fields(body.name, body.previous_mode, body.mode, body.conflicts.fair_mode,
                         body.conflicts.yielding_mode, body.value);
    if (codec.has_trailing_field(body.watchers)) {
      codec.process_fields(body.watchers);
    }
  } else if constexpr (std::is_same_v<Type, LockDenial>) {
    codec.process_fields(body.name, body.mode);
  } else if constexpr (std::is_same_v<Type, LockCallback>) {
    codec.process_fields(body.name, body.conflicts.fair_mode, body.conflicts.yielding_mode);
  } else if constexpr (std::is_same_v<Type, LockRelease>) {
    codec.process_fields(body.name, body.previous_mode, body.mode, body.value);
  } else if constexpr (std::is_same_v<Type, ReportedLock>) {
    codec.process_fields(body.name, body.mode, body.value);
  } else if constexpr (std::is_same_v<Type, MirrorUpdate>) {
    codec.process_fields(body.sequence, body.locks, body.added_shards, body.removed_shards);
  } else if constexpr (std::is_same_v<Type, MirrorAcknowledgement>) {
    codec.process_fields(body.sequence);
  } else if constexpr (!std::is_same_v<Type, ViewNotice>) {
    static_assert(std::is_same_v<Type, LockReport>);
    codec.process_fields(body.locks, body.completed_shards, body.represented_node);
  }
}

class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(output) {}

  void process_fields(const auto&... fields) { (write_field(fields), ...); }
  // The last field of some messages is omitted if it has its default value.
  template <typename Field>
  static bool has_trailing_field(const Field& field) {
    return field != Field{};
  }

 private:
  void write_field(LockName name) { append_packed(output_, PackedName{name.type, name.number}); }
  void write_field(bool flag) { append_packed(output_, static_cast<uint8_t>(flag)); }
  void write_field(LockMode mode) { append_packed(output_, mode); }
  void write_field(LockQueueing queueing) { append_packed(output_, queueing); }
  void write_field(ShardIndex shard_index) { append_packed(output_, Le16(shard_index)); }
  void write_field(uint64_t sequence) { append_packed(output_, Le64(sequence)); }
  void write_field(NodeId node) { append_packed(output_, PackedNodeId::pack(node)); }
  void write_field(const ReportedLock& lock) { visit_fields(*this, lock); }

  void write_field(const LockValue& value) {
    const LockValueForm form = get_form(value);
    append_packed(output_, form);
    if (form == LockValueForm::kLong) {
      append_packed(output_, Le16(static_cast<uint16_t>(value.size())));
    }
    if (form != LockValueForm::kZeros) {
      append_bytes(output_, value);
    }
  }

  template <typename Element>
  void write_field(const std::vector<Element>& elements) {
    append_packed(output_, Le16(static_cast<uint16_t>(elements.size())));
    for (const Element& element : elements) {
      write_field(element);
    }
  }

  Bytes& output_;
};

class Decoder {
 public:
  explicit Decoder(ByteReader& reader) : reader_(reader) {}

  void process_fields(auto&... fields) { (read_field(fields), ...); }
  bool has_trailing_field(const auto& /*field*/) const { return !reader_.get_remaining().empty(); }

  template <typename Body>
  Result<LockMessageBody> read_body() {
    Body body;
    visit_fields(*this, body);
    TRY(std::move(status_));
    return body;
  }

 private:
  // Returns 0 and records an error if the integer exceeds `maximum`.
  template <typename Integer>
  size_t read_bounded(std::string_view field_name, size_t maximum) {
    const size_t value = reader_.read<Integer>();
    if (value <= maximum) {
      return value;
    }
    if (status_) {
      status_ = make_error(EBADMSG, "lock message has {} {}, above the maximum {}", field_name,
                           value, maximum);
    }
    return 0;
  }

  void read_field(LockName& name) {
    const auto packed = reader_.read<PackedName>();
    name = {packed.type, packed.number};
  }

  void read_field(LockMode& mode) {
    mode = static_cast<LockMode>(read_bounded<uint8_t>("mode", kLockModeCount - 1));
  }

  void read_field(LockQueueing& queueing) {
    queueing = static_cast<LockQueueing>(read_bounded<uint8_t>("queueing", kLockQueueingCount - 1));
  }

  void read_field(ShardIndex& shard_index) {
    shard_index = static_cast<ShardIndex>(read_bounded<Le16>("shard index", kShardCount - 1));
  }

  void read_field(bool& flag) {
    flag = reader_.read<uint8_t>() == 1;
    if (!flag && status_) {
      status_ = make_error(EBADMSG, "lock message has a trailing flag other than 1");
    }
  }

  void read_field(uint64_t& sequence) { sequence = reader_.read<Le64>(); }
  void read_field(NodeId& node) { node = reader_.read<PackedNodeId>().unpack(); }
  void read_field(ReportedLock& lock) { visit_fields(*this, lock); }

  void read_field(LockValue& value) {
    const auto form = static_cast<LockValueForm>(
        read_bounded<uint8_t>("value flag", static_cast<size_t>(LockValueForm::kLong)));
    if (form == LockValueForm::kShort) {
      value = LockValue(reader_.read_bytes(LockValue::kShortSize));
    } else if (form == LockValueForm::kLong) {
      value = LockValue(reader_.read_bytes(read_bounded<Le16>("value size", LockValue::kMaxSize)));
    }
  }

  template <typename Element>
  void read_field(std::vector<Element>& elements) {
    constexpr size_t kMaxCount =
        std::is_same_v<Element, ShardIndex> ? kShardCount : kMaxReportedLockCount;
    elements.resize(read_bounded<Le16>("element count", kMaxCount));
    for (Element& element : elements) {
      read_field(element);
    }
  }

  ByteReader& reader_;
  Result<> status_;
};

Result<LockMessageBody> decode_body(MessageType type, ByteReader& reader) {
  Decoder decoder(reader);
  switch (type) {
    case MessageType::kRequest:
      return decoder.read_body<LockRequest>();
    case MessageType::kGrant:
      return decoder.read_body<LockGrant>();
    case MessageType::kDenial:
      return decoder.read_body<LockDenial>();
    case MessageType::kCallback:
      return decoder.read_body<LockCallback>();
    case MessageType::kRelease:
      return decoder.read_body<LockRelease>();
    case MessageType::kReport:
      return decoder.read_body<LockReport>();
    case MessageType::kMirrorUpdate:
      return decoder.read_body<MirrorUpdate>();
    case MessageType::kMirrorAcknowledgement:
      return decoder.read_body<MirrorAcknowledgement>();
    case MessageType::kViewNotice:
      return decoder.read_body<ViewNotice>();
  }
  return make_error(EBADMSG, "lock message has unknown type {}", static_cast<int>(type));
}

}  // namespace

void discard_lock_values(LockMessageBody& body) {
  if (auto* grant = std::get_if<LockGrant>(&body)) {
    grant->value = {};
  } else if (auto* release = std::get_if<LockRelease>(&body)) {
    release->value = {};
  } else if (auto* report = std::get_if<LockReport>(&body)) {
    for (ReportedLock& lock : report->locks) {
      lock.value = {};
    }
  }
}

void encode_lock_message(const LockMessage& message, Bytes& output) {
  // The alternatives of LockMessageBody are in the order of MessageType.
  const auto type = static_cast<MessageType>(message.body.index() + 1);
  append_packed(output,
                MessageHeader{message.version.major, message.version.minor, message.epoch, type});
  Encoder encoder(output);
  std::visit([&](const auto& body) { visit_fields(encoder, body); }, message.body);
}

Result<LockMessage> decode_lock_message(ByteSpan input) {
  ByteReader reader(input);
  const auto header = reader.read<MessageHeader>();
  if (reader.has_failed()) {
    return make_error(EBADMSG, "lock message of {} bytes is shorter than its header", input.size());
  }
  LockMessageBody body = TRY(decode_body(header.type, reader));
  if (!reader.is_complete()) {
    return make_error(EBADMSG, "lock message of type {} has invalid size {}",
                      static_cast<int>(header.type), input.size());
  }
  return LockMessage{{header.major_version, header.minor_version}, header.epoch, std::move(body)};
}

}  // namespace rollfs
