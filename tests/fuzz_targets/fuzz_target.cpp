#include "fuzz_targets/fuzz_target.h"

#include <algorithm>
#include <array>

namespace rollfs {
namespace {

constexpr std::string_view kRecordSeparator = "\xfe\xed\xf0\x0d";

FuzzTarget make_decoder_target() {
  return combine_targets({make_message_target(), make_metadata_target()});
}

constexpr auto kFactories = std::to_array<FuzzTargetFactory>({
    {"decoders", make_decoder_target},
    {"peer_connection", make_peer_connection_target},
    {"lock_manager", make_lock_manager_target},
    {"live_node", make_live_node_target},
    {"disk_connection", make_disk_connection_target},
    {"log", make_log_target},
    {"mount_handover", make_mount_handover_target},
    {"node_handover", make_node_handover_target},
    {"snapshot_stream", make_snapshot_stream_target},
});

}  // namespace

std::span<const FuzzTargetFactory> list_fuzz_targets() { return kFactories; }

FuzzTarget combine_targets(std::vector<FuzzTarget> parts) {
  FuzzTarget target;
  for (size_t index = 0; index < parts.size(); ++index) {
    for (const Bytes& seed : parts[index].seeds) {
      target.seeds.push_back(concatenate_bytes(static_cast<uint8_t>(index), seed));
    }
  }
  target.run_input = [parts = std::move(parts)](ByteSpan input) {
    ByteReader reader(input);
    const FuzzTarget& part = parts[reader.read<uint8_t>() % parts.size()];
    return part.run_input(reader.get_remaining());
  };
  return target;
}

Bytes join_records(const std::vector<Bytes>& records) {
  Bytes input;
  for (const Bytes& record : records) {
    append_bytes(input, record);
    append_bytes(input, as_bytes(kRecordSeparator));
  }
  return input;
}

std::vector<Bytes> split_records(ByteSpan input) {
  std::vector<Bytes> records;
  while (!input.empty()) {
    const size_t size = std::min(as_text(input).find(kRecordSeparator), input.size());
    records.push_back(concatenate_bytes(input.first(size)));
    input = input.subspan(std::min(size + kRecordSeparator.size(), input.size()));
  }
  return records;
}

}  // namespace rollfs
