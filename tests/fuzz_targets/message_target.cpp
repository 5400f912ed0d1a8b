// The decoders of the messages between nodes, from the disk stand-in and on the control socket.
#include "disk/protocol.h"
#include "fs/directory/scratch_time_exchange.h"
#include "fs/open_files/open_file_codec.h"
#include "fs/space/reference_claims.h"
#include "fuzz_targets/fuzz_target.h"
#include "fuzz_targets/message_samples.h"
#include "node/control/control_protocol.h"

namespace rollfs {
namespace {

Result<> decode_disk_result(ByteSpan input) {
  DiskResponse response = TRY(decode_disk_response(Buffer::copy_from(input)));
  const Buffer payload = TRY(response.result);
  TRY(decode_reservation_keys(payload.get_span()));
  TRY(decode_disk_statistics(payload.get_span()));
  return {};
}

Result<> decode_control_request(ByteSpan input) {
  const nlohmann::json request = TRY(parse_control_message(as_text(input)));
  TRY(decode_peer_filter(request));
  return {};
}

}  // namespace

FuzzTarget make_message_target() {
  const auto encode = [](const auto& message) { return encode_sample(message); };
  const std::string control_request =
      serialize_control_message(encode_peer_filter({.peers = {{"node1", 1}, {"::1", 2}}}));
  return combine_targets({
      make_round_trip_target(
          list_membership_samples(make_sample_view()),
          [](ByteSpan input) { return decode_membership_message(input, kSampleVersion); }, encode),
      make_round_trip_target(list_lock_samples({1, 2}, 1), decode_lock_message, encode),
      make_round_trip_target(list_file_lock_samples(), decode_file_lock_message,
                             encode_file_lock_message),
      make_round_trip_target(list_forwarding_samples(kRootInode), decode_forwarding_message,
                             encode),
      make_round_trip_target(
          std::vector<OpenFileMessage>{
              {kSampleVersion, 1, SizeUpdate{kRootInode, {2, 3}}},
              {kSampleVersion, 1, UseQuery{kRootInode}},
              {kSampleVersion, 1, WatcherReply::kOpen},
              {kSampleVersion, 1, PermissionUpdate{{kRootInode}, 2}},
              {kSampleVersion, 1, HolderQuery{kRootInode}},
              {kSampleVersion, 1, RelayRequest{{kRootInode, {2, 3}}, {{1, 2}}}},
              {kSampleVersion, 1, HolderList{{{1, 2}, {3, 4}}}}},
          decode_open_file_message, encode_open_file_message),
      make_round_trip_target(list_growth_samples(), decode_growth_message, encode_growth_message),
      make_round_trip_target(list_snapshot_samples(), decode_snapshot_message,
                             encode_snapshot_message),
      make_round_trip_target(
          std::vector<ScratchTimesMessage>{
              {kSampleVersion, ScratchTimesKind::kRequest},
              {kSampleVersion, ScratchTimesKind::kBatch, {{1, {2, 3}}}}},
          decode_scratch_times,
          [](const ScratchTimesMessage& message) {
            return encode_scratch_times(message.version, message.kind, message.times);
          }),
      make_round_trip_target(std::vector<ClaimMessage>{{1, 2, 3, 1, {{4, 5}, {16, 1}}}},
                             decode_claim_message, encode_claim_message),
      {decode_disk_result,
       {concatenate_bytes(DiskResponseHeader{}, encode_disk_statistics({}).get_span())}},
      {decode_control_request, {concatenate_bytes(as_bytes(control_request))}},
  });
}

}  // namespace rollfs
