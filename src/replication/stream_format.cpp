#include "replication/stream_format.h"

#include "base/checksum.h"
#include "format/snapshot_table.h"

namespace rollfs {
namespace {

constexpr std::string_view kMagic = "rollfs-send\n";
constexpr uint32_t kStreamVersion = 1;
constexpr size_t kMaxFrameSize = 4 * kMiB;

struct FrameHeader {
  Le32 size;      // 0 ends the stream.
  Le32 checksum;  // Of the sizes and contents of all frames so far, so their order counts.
};

struct StreamTime {
  LeSigned64 seconds;
  Le32 nanoseconds;
};

struct StreamAttributes {
  Le32 mode;
  Le32 user_id;
  Le32 group_id;
  StreamTime access_time;
  StreamTime modification_time;
  uint8_t has_seal = 0;
  Le32 xattr_count;
};

bool has_attributes(OperationKind kind) {
  return kind == OperationKind::kCreate || kind == OperationKind::kSetAttributes;
}

void append_text(Bytes& output, std::string_view text) {
  append_packed(output, Le32(text.size()));
  append_bytes(output, as_bytes(text));
}

std::string read_text(ByteReader& reader) {
  return std::string(as_text(reader.read_bytes(reader.read<Le32>())));
}

StreamTime encode_time(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

void append_attributes(Bytes& output, const FileAttributes& attributes) {
  append_packed(output, StreamAttributes{attributes.mode, attributes.user_id, attributes.group_id,
                                         encode_time(attributes.access_time),
                                         encode_time(attributes.modification_time),
                                         static_cast<uint8_t>(attributes.has_seal),
                                         static_cast<uint32_t>(attributes.xattrs.size())});
  for (const auto& [name, value] : attributes.xattrs) {
    append_text(output, name);
    append_text(output, value);
  }
}

// Returns false if a value is invalid.
bool read_attributes(ByteReader& reader, FileAttributes& attributes) {
  const auto fields = reader.read<StreamAttributes>();
  attributes = {fields.mode,
                fields.user_id,
                fields.group_id,
                {fields.access_time.seconds, fields.access_time.nanoseconds},
                {fields.modification_time.seconds, fields.modification_time.nanoseconds},
                {},
                fields.has_seal == 1};
  for (uint32_t index = 0; index < fields.xattr_count && !reader.has_failed(); ++index) {
    const std::string name = read_text(reader);
    if (name.empty() || name.find('\0') != std::string::npos) {
      return false;
    }
    attributes.xattrs[name] = read_text(reader);
  }
  return fields.has_seal <= 1 && fields.access_time.nanoseconds < std::nano::den &&
         fields.modification_time.nanoseconds < std::nano::den;
}

bool is_entry_path(std::string_view path) {
  for (size_t end = path.find('/'); end != std::string_view::npos; end = path.find('/')) {
    if (!is_entry_name(path.substr(0, end))) {
      return false;
    }
    path.remove_prefix(end + 1);
  }
  return is_entry_name(path);
}

bool is_valid_operation(const Operation& operation) {
  using enum OperationKind;
  const OperationKind kind = operation.kind;
  const bool accepts_root = kind == kRemove || kind == kSetAttributes || kind == kMarkIncomplete;
  const uint64_t size = kind == kWrite ? operation.data.size() : operation.size;
  return kind >= kCreate && kind <= kMarkIncomplete &&
         (is_entry_path(operation.path) || (accepts_root && operation.path.empty())) &&
         (!operation.has_second_path() || is_entry_path(operation.argument)) &&
         operation.argument.find('\0') == std::string::npos &&
         operation.data.size() <= (kind == kWrite ? kMaxWriteSize : 0) && size <= INT64_MAX &&
         operation.offset <= INT64_MAX - size;
}

}  // namespace

Result<> StreamWriter::write_header(const StreamHeader& header) {
  Bytes prefix;
  append_bytes(prefix, as_bytes(kMagic));
  append_packed(prefix, Le32(kStreamVersion));
  TRY(write_bytes_(prefix));
  Bytes fields;
  append_text(fields, header.name);
  append_packed(fields, StreamTime{header.state.seconds, header.state.nanoseconds});
  append_text(fields, header.base_name);
  append_packed(fields, StreamTime{header.base_state.seconds, header.base_state.nanoseconds});
  return write_frame(fields);
}

Result<> StreamWriter::add_operation(Operation operation) {
  Bytes fields{static_cast<std::byte>(operation.kind)};
  append_text(fields, operation.path);
  append_text(fields, operation.argument);
  append_packed(fields, Le64(operation.offset));
  append_packed(fields, Le64(operation.size));
  if (has_attributes(operation.kind)) {
    append_attributes(fields, operation.attributes);
  }
  return write_frame(fields, operation.data);
}

Result<> StreamWriter::write_end() { return write_frame({}); }

Result<> StreamWriter::write_frame(ByteSpan fields, ByteSpan data) {
  if (fields.size() + data.size() > kMaxFrameSize) {
    return make_error(ENAMETOOLONG, "a frame would exceed {} bytes", kMaxFrameSize);
  }
  const Le32 size(fields.size() + data.size());
  const std::scoped_lock lock(mutex_);
  for (const ByteSpan part : {as_bytes(size), fields, data}) {
    checksum_ = compute_checksum(part, checksum_);
  }
  TRY(write_bytes_(as_bytes(FrameHeader{size, checksum_})));
  TRY(write_bytes_(fields));
  return write_bytes_(data);
}

Failure StreamReader::make_stream_error(std::string_view cause) const {
  return make_error(EBADMSG, "invalid stream before byte {}: {}", offset_, cause);
}

Result<Bytes> StreamReader::read_exactly(size_t size) {
  Bytes bytes(size);
  const size_t read_size = TRY(read_bytes_(bytes));
  offset_ += read_size;
  if (read_size < size) {
    return make_stream_error("it is truncated");
  }
  return bytes;
}

Result<Bytes> StreamReader::read_frame() {
  const Bytes header_bytes = TRY(read_exactly(sizeof(FrameHeader)));
  const auto header = ByteReader(header_bytes).read<FrameHeader>();
  if (header.size > kMaxFrameSize) {
    return make_stream_error("the size of a frame is damaged");
  }
  Bytes content = TRY(read_exactly(header.size));
  checksum_ = compute_checksum(content, compute_checksum(as_bytes(header.size), checksum_));
  if (checksum_ != header.checksum) {
    return make_stream_error("a checksum is wrong");
  }
  return content;
}

Result<StreamHeader> StreamReader::read_header() {
  const Bytes prefix = TRY(read_exactly(kMagic.size() + sizeof(Le32)));
  ByteReader prefix_reader(prefix);
  if (as_text(prefix_reader.read_bytes(kMagic.size())) != kMagic) {
    return make_stream_error("it is not from `rollfs snapshot send`");
  }
  if (const uint32_t version = prefix_reader.read<Le32>(); version != kStreamVersion) {
    return make_stream_error(
        fmt::format("it has version {}, and this release reads {}", version, kStreamVersion));
  }
  const Bytes frame = TRY(read_frame());
  ByteReader reader(frame);
  const auto read_state = [&reader] {
    const auto time = reader.read<StreamTime>();
    return StateId{time.seconds, time.nanoseconds};
  };
  StreamHeader header{read_text(reader), read_state(), read_text(reader), read_state()};
  const auto is_valid_state = [](StateId state) {
    constexpr int64_t kMaxSeconds = INT64_MAX / std::nano::den;
    return state.seconds >= 0 && state.seconds < kMaxSeconds && state.nanoseconds < std::nano::den;
  };
  if (!reader.is_complete() || !check_snapshot_name(header.name) || !is_valid_state(header.state) ||
      (!header.base_name.empty() && !check_snapshot_name(header.base_name))) {
    return make_stream_error("its header has an invalid value");
  }
  return header;
}

Result<std::optional<Operation>> StreamReader::read_operation() {
  Bytes frame = TRY(read_frame());
  if (frame.empty()) {
    std::byte next_byte{};
    if (TRY(read_bytes_({&next_byte, 1})) > 0) {
      return make_stream_error("bytes follow its end");
    }
    return std::nullopt;
  }
  ByteReader reader(frame);
  Operation operation{static_cast<OperationKind>(reader.read<uint8_t>()), read_text(reader),
                      read_text(reader), reader.read<Le64>(), reader.read<Le64>()};
  const bool has_valid_attributes =
      !has_attributes(operation.kind) || read_attributes(reader, operation.attributes);
  frame.erase(frame.begin(), frame.end() - std::ssize(reader.get_remaining()));
  operation.data = std::move(frame);
  if (reader.has_failed() || !has_valid_attributes || !is_valid_operation(operation)) {
    return make_stream_error("an operation has an invalid path or value");
  }
  return operation;
}

}  // namespace rollfs
