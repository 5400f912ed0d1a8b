// The frames and messages of a live upgrade, and the mount's state.
#include <sys/socket.h>

#include "daemon/upgrade/handover_protocol.h"
#include "fuse/handover_samples.h"
#include "fuse/protocol/kernel_mount.h"
#include "fuse/session/session.h"
#include "fuzz_targets/fuzz_target.h"
#include "node/handover_format.h"

namespace rollfs {
namespace {

constexpr uint32_t kFormat = kHandoverFormats.back();

template <typename T>
Result<> decode_content(SavedState content) {
  StateReader reader(kFormat, std::move(content));
  reader.read<T>();
  return reader.check_complete();
}

Result<> receive_frame(ByteSpan input) {
  auto [sender, receiver] = HandoverChannel::create_pair().value();
  CHECK(::send(sender.get_descriptor(), input.data(), input.size(), MSG_DONTWAIT) >= 0);
  sender = HandoverChannel({});
  HandoverMessage message = TRY(receiver.receive_message(0s));
  std::ignore = read_leading_format(message.content);
  switch (message.type) {
    case HandoverMessageType::kHello:
      return decode_content<HandoverHello>(std::move(message.content));
    case HandoverMessageType::kMountDescription:
      return decode_content<MountDescription>(std::move(message.content));
    case HandoverMessageType::kRefusal:
      return decode_content<std::string>(std::move(message.content));
    default:
      StateReader reader(kFormat, std::move(message.content));
      reader.read<SupervisorHeader>();
      std::ignore = KernelMount::restore_state(reader);
      return {};
  }
}

template <typename... Values>
Bytes encode_frame(HandoverMessageType type, const Values&... values) {
  StateWriter writer(kFormat);
  writer.write(values...);
  auto [sender, receiver] = HandoverChannel::create_pair().value();
  CHECK(sender.send_message(type, writer.take_state().value(), 0s));
  Bytes frame(kKiB);
  frame.resize(::recv(receiver.get_descriptor(), frame.data(), frame.size(), MSG_DONTWAIT));
  return frame;
}

// Restores `state` into a session that never runs, and saves it again.
Result<Bytes> reencode_mount_state(ByteSpan state) {
  const std::unique_ptr<Reactor> reactor = Reactor::create().value();
  const auto device = HandoverChannel::create_pair().value();
  const SharedState::Pointer shared_state = SharedState::create().value();
  const auto session =
      FuseSession::create(*reactor, FuseChannel(device.first.get_descriptor()), *shared_state, {})
          .value();
  SavedState snapshot{concatenate_bytes(state)};
  StateReader reader(kFormat, std::move(snapshot));
  InodeTable table;
  table.restore_state(reader);
  TRY(reader.get_status());
  TRY(session->restore_state(std::move(table), reader));
  TRY(reader.check_complete());
  StateWriter writer(kFormat);
  TRY(session->save_state(writer));
  return writer.take_state()->bytes;
}

// The state of a successor must suit the next one.
Result<> restore_mount_state(ByteSpan input) {
  const Bytes saved = TRY(reencode_mount_state(input));
  CHECK(reencode_mount_state(saved));
  return {};
}

}  // namespace

FuzzTarget make_mount_handover_target() {
  using enum HandoverMessageType;
  return combine_targets({
      {receive_frame,
       {encode_frame(kHello, HandoverHello{7, "1.0", {1, 2}}),
        encode_frame(kMountDescription, MountDescription{kFormat, "1.0", "/m", {"d", "o", "n"}}),
        encode_frame(kRefusal, std::string("cause")),
        encode_frame(kSupervisorState, SupervisorHeader{kFormat}, std::string("/m"))}},
      {restore_mount_state, {encode_sample_session_state()}},
      make_section_target(std::make_shared<const Bytes>(encode_sample_session_state()),
                          {"fuse.descriptor_counts",
                           "fuse.failed_appends",
                           "fuse.immutable_files",
                           "fuse.inflated_sizes",
                           "fuse.inodes_with_lost_mappings",
                           "fuse.inodes_with_lost_stores",
                           "fuse.lost_file_locks",
                           "fuse.lost_lock_suspects",
                           "fuse.name_expiry",
                           "fuse.permission_refresh",
                           "fuse.process_lineage",
                           "fuse.program_versions",
                           "fuse.resolved_names",
                           "fuse.running_programs",
                           "fuse.shared_losses",
                           "fuse.snapshot_indexes",
                           "fuse.suspect_counts",
                           "fuse.uncounted_handles",
                           "fuse.unreported_losses",
                           "fuse.watched_pages"},
                          restore_mount_state),
  });
}

}  // namespace rollfs
