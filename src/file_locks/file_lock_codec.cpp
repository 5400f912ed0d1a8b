#include "file_locks/file_lock_codec.h"

namespace rollfs {
namespace {

// One more than the index in FileLockMessage::Body.
enum class FileLockMessageType : uint8_t {
  kQuery = 1,
  kSnapshot = 2,
  kUnlockNotice = 3,
  kDeadlockProbe = 4
};

struct FileLockHeader {
  Le16 major_version;
  Le16 minor_version;
  FileLockMessageType type;
  Le64 table_number;
};
static_assert(sizeof(FileLockHeader) == 13);

struct EncodedFileLock {
  Le64 first;
  Le64 last;
  FileLockMode mode;
};
static_assert(sizeof(EncodedFileLock) == 17);

void append_lock(Bytes& output, const FileLock& lock) {
  append_packed(output, EncodedFileLock{lock.range.first, lock.range.last, lock.mode});
}

Result<FileLock> read_lock(ByteReader& reader, FileLockMode min_mode) {
  const auto encoded = reader.read<EncodedFileLock>();
  const FileLock lock{.range = {encoded.first, encoded.last}, .mode = encoded.mode};
  if (!lock.range.is_valid() || lock.mode < min_mode || lock.mode > FileLockMode::kExclusive) {
    return make_error(EPROTO, "invalid file lock of bytes {} to {} in mode {}", lock.range.first,
                      lock.range.last, static_cast<int>(lock.mode));
  }
  return lock;
}

Result<FileLockMessage::Body> read_probe(ByteReader& reader) {
  DeadlockProbe probe;
  probe.awaited_lock = TRY(read_lock(reader, FileLockMode::kShared));
  probe.round = reader.read<Le32>();
  probe.path.resize(reader.read<uint8_t>());
  if (probe.path.empty() || probe.path.size() > DeadlockProbe::kMaxPathLength) {
    return make_error(EPROTO, "a deadlock probe has {} waits instead of 1 to {}", probe.path.size(),
                      DeadlockProbe::kMaxPathLength);
  }
  for (WaitId& wait : probe.path) {
    wait = {reader.read<Le64>(), reader.read<Le16>()};
  }
  return probe;
}

Result<FileLockMessage::Body> read_body(ByteReader& reader, FileLockMessageType type) {
  switch (type) {
    case FileLockMessageType::kQuery: {
      SnapshotQuery query{.query_id = reader.read<Le64>()};
      query.awaited_lock = TRY(read_lock(reader, FileLockMode::kUnlocked));
      return query;
    }
    case FileLockMessageType::kSnapshot: {
      LockSnapshot snapshot{.query_id = reader.read<Le64>(), .view_epoch = reader.read<Le64>()};
      for (uint16_t count = reader.read<Le16>(); count > 0; --count) {
        const FileLock lock = TRY(read_lock(reader, FileLockMode::kShared));
        snapshot.locks.push_back(lock);
      }
      return snapshot;
    }
    case FileLockMessageType::kUnlockNotice:
      return UnlockNotice{};
    case FileLockMessageType::kDeadlockProbe:
      return read_probe(reader);
  }
  return make_error(EPROTO, "unknown file lock message type {}", static_cast<int>(type));
}

}  // namespace

Bytes encode_file_lock_message(const FileLockMessage& message) {
  Bytes output;
  append_packed(output, FileLockHeader{message.version.major, message.version.minor,
                                       static_cast<FileLockMessageType>(message.body.index() + 1),
                                       message.table_number});
  if (const auto* query = std::get_if<SnapshotQuery>(&message.body)) {
    append_packed(output, Le64(query->query_id));
    append_lock(output, query->awaited_lock);
  } else if (const auto* snapshot = std::get_if<LockSnapshot>(&message.body)) {
    append_packed(output, Le64(snapshot->query_id));
    append_packed(output, Le64(snapshot->view_epoch));
    append_packed(output, Le16(static_cast<uint16_t>(snapshot->locks.size())));
    for (const FileLock& lock : snapshot->locks) {
      append_lock(output, lock);
    }
  } else if (const auto* probe = std::get_if<DeadlockProbe>(&message.body)) {
    append_lock(output, probe->awaited_lock);
    append_packed(output, Le32(probe->round));
    append_packed(output, static_cast<uint8_t>(probe->path.size()));
    for (const WaitId& wait : probe->path) {
      append_packed(output, Le64(wait.start_time));
      append_packed(output, Le16(wait.slot));
    }
  }
  return output;
}

Result<FileLockMessage> decode_file_lock_message(ByteSpan input) {
  ByteReader reader(input);
  const auto header = reader.read<FileLockHeader>();
  FileLockMessage::Body body = TRY(read_body(reader, header.type));
  if (!reader.is_complete()) {
    return make_error(EPROTO, "file lock message of type {} has the wrong size {}",
                      static_cast<int>(header.type), input.size());
  }
  return FileLockMessage{
      {header.major_version, header.minor_version}, header.table_number, std::move(body)};
}

}  // namespace rollfs
