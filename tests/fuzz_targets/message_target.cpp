// The decoders of the messages between nodes, from the disk stand-in and on the control socket.
#include "disk/protocol.h"
#include "fs/space/reference_claims.h"
#include "fuzz_targets/fuzz_target.h"
#include "fuzz_targets/message_samples.h"
#include "node/control/control_protocol.h"
#include "rpc/frame_cipher.h"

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

// `input` is not an authentic frame. As a payload, it gives a frame that opens exactly once.
Result<> check_frame_ciphers(ByteSpan input) {
  for (const FrameVersion version :
       {FrameVersion::kPoly1305, FrameVersion::kChaCha20Poly1305, get_highest_frame_version()}) {
    FrameCipher cipher(version, FrameKey{std::byte{1}});
    Bytes payload(input.size() - std::min(input.size(), sizeof(FrameTag)));
    CHECK(!cipher.open_frame(input, payload));
    Bytes frame(input.size() + sizeof(FrameTag));
    cipher.seal_frame(input, frame);
    payload.resize(input.size());
    CHECK(cipher.open_frame(frame, payload) && as_text(payload) == as_text(input));
    cipher.finish_frame(frame.size());
    CHECK(!cipher.open_frame(frame, payload));
  }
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
      make_round_trip_target(list_open_file_samples(kRootInode), decode_open_file_message,
                             encode_open_file_message),
      make_round_trip_target(list_growth_samples(), decode_growth_message, encode_growth_message),
      make_round_trip_target(list_snapshot_samples(), decode_snapshot_message,
                             encode_snapshot_message),
      make_round_trip_target(list_term_samples(kRootInode), decode_term_message,
                             encode_term_message),
      make_round_trip_target(list_scratch_times_samples(), decode_scratch_times, encode),
      make_round_trip_target(std::vector<ClaimMessage>{{1, 2, 3, 1, {{4, 5}, {16, 1}}}},
                             decode_claim_message, encode_claim_message),
      {decode_disk_result,
       {concatenate_bytes(DiskResponseHeader{}, encode_disk_statistics({}).get_span())}},
      {decode_control_request, {concatenate_bytes(as_bytes(control_request))}},
      {check_frame_ciphers, {Bytes(), Bytes(2 * sizeof(FrameTag))}},
  });
}

}  // namespace rollfs
