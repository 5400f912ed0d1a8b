#include "mount/wire_summary.h"

#include "dlm/lock_codec.h"
#include "fs/volume.h"
#include "rpc/wire_format.h"

namespace rollfs {
namespace {

// Returns the frames after the one at `index`, whose payload has `payload_size` bytes.
std::vector<ByteSpan> list_later_payloads(std::span<const ByteSpan> frames, size_t index,
                                          size_t payload_size) {
  const size_t tag_size = frames[index].size() - payload_size;
  std::vector<ByteSpan> payloads;
  for (const ByteSpan frame : frames.subspan(index + 1)) {
    payloads.push_back(frame.first(frame.size() - tag_size));
  }
  return payloads;
}

// Returns nothing for a connection to the disk, a call, or an encrypted connection.
std::vector<ByteSpan> list_batches(ByteSpan stream) {
  std::vector<ByteSpan> frames;
  for (ByteReader reader(stream); !reader.get_remaining().empty();) {
    if (const ByteSpan frame = reader.read_bytes(reader.read<Le32>()); !reader.has_failed()) {
      frames.push_back(frame);
    }
  }
  if (frames.size() > 3 && frames[0].size() == sizeof(ClientGreeting) &&
      ByteReader(frames[2]).read<RequestType>() == RequestType::kSession &&
      ByteReader(frames[2]).read<SessionRequest>().sender_incarnation <= UINT16_MAX) {
    return list_later_payloads(frames, 2, sizeof(SessionRequest));
  }
  if (frames.size() > 2 && frames[0].size() == sizeof(ServerGreeting) &&
      ByteReader(frames[0]).read<ServerGreeting>().nonce.frame_version == FrameVersion::kPoly1305) {
    return list_later_payloads(frames, 1, sizeof(SessionResponse));
  }
  return {};
}

void add_lock_message(const LockMessage& message, WireSummary& summary) {
  const auto add_value = [&](const auto& lock) {
    if (lock.value != LockValue{}) {
      summary.lock_types_with_values.insert(lock.name.type);
      if (lock.name.type == static_cast<uint8_t>(LockType::kBucket)) {
        summary.bucket_value_layouts.insert(static_cast<uint8_t>(*lock.value.begin()));
      }
    }
  };
  summary.versions.insert(message.version);
  if (const auto* grant = std::get_if<LockGrant>(&message.body)) {
    add_value(*grant);
  } else if (const auto* report = std::get_if<LockReport>(&message.body)) {
    std::ranges::for_each(report->locks, add_value);
  } else if (const auto* release = std::get_if<LockRelease>(&message.body)) {
    add_value(*release);
    if (release->name.type == static_cast<uint8_t>(LockType::kInode) &&
        release->previous_mode == LockMode::kExclusive) {
      ++summary.inode_release_count;
    }
  }
}

void add_batch(ByteSpan batch, WireSummary& summary) {
  ByteReader reader(batch);
  const auto batch_header = reader.read<BatchHeader>();
  while (!reader.get_remaining().empty()) {
    const auto header = reader.read<MessageHeader>();
    const ByteSpan payload = reader.read_bytes(header.size);
    summary.versions.insert({batch_header.major_version, batch_header.minor_version});
    summary.channels.insert(static_cast<uint8_t>(header.channel));
    if (header.channel == Channel::kLock) {
      const Result<LockMessage> message = decode_lock_message(payload);
      ASSERT_OK(message);
      add_lock_message(*message, summary);
    }
  }
  EXPECT_FALSE(reader.has_failed());
}

}  // namespace

WireSummary summarize_wire_records(const Path& directory) {
  WireSummary summary;
  for (const std::string& name : list_directory(directory)) {
    const std::string stream = read_file(directory / name);
    if (const size_t size = ByteReader(as_bytes(stream)).read<Le32>();
        size == sizeof(ClientGreeting) || size == sizeof(ServerGreeting)) {
      summary.peer_bytes += stream;
    }
    for (const ByteSpan batch : list_batches(as_bytes(stream))) {
      add_batch(batch, summary);
    }
  }
  return summary;
}

}  // namespace rollfs
