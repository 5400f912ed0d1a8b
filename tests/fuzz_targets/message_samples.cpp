#include "fuzz_targets/message_samples.h"

#include "format/view_codec.h"

namespace rollfs {

std::vector<MembershipMessage> list_membership_samples(const View& view) {
  const Member& member = view.members.back();
  Member candidate = member;
  candidate.id = {};
  View next_view = view;
  ++next_view.epoch;
  next_view.quarantine = {
      9s, {{{32 * kMiB, kMiB}, 7s}}, {{{16 * kMiB, 4 * kKiB}, 8s, 1536 * kKiB}}};
  return {JoinRequest{candidate, 1},
          JoinResponse{member.id},
          ViewUpdate{next_view.epoch, encode_view_delta(view, next_view)},
          LeaveNotice{},
          ReplayReport{member.id},
          ClusterRequest(VersionChangeRequest{kProtocol13}),
          ClusterRequest(ForgetRequest{member.node_name}),
          ClusterRequest(EvictionRequest{member.id}),
          ClusterRequest(SoftwareDeclaration{member.id, "9.9.9", get_supported_versions()}),
          ClusterResponse{},
          VersionPrepare{view.epoch, kProtocol13},
          VersionVote{view.epoch, EBUSY, "busy"},
          DrainQuery{view.epoch},
          DrainReport{view.epoch},
          DrainNotice{view.epoch},
          QuarantineRequest{1, {{32 * kMiB, kMiB}}, {{4 * kMiB, 4 * kKiB}}},
          QuarantineResponse{1},
          QuarantineQuery{view.epoch},
          QuarantineConfirmation{view.epoch}};
}

std::vector<LockMessage> list_lock_samples(LockName name, uint64_t epoch) {
  using enum LockMode;
  const LockValue value{std::byte{1}};
  const ShardIndex shard = get_shard_index(name);
  std::vector<LockMessage> messages;
  for (const LockMessageBody& body : std::initializer_list<LockMessageBody>{
           LockRequest{name, kExclusive}, LockGrant{name, kNull, kProtectedRead, {}, value},
           LockDenial{name, kExclusive}, LockCallback{name, {kExclusive, kNull}},
           LockRelease{name, kExclusive, kNull, value},
           LockReport{{{name, kProtectedRead, value}}, {shard}},
           MirrorUpdate{1, {{name, kExclusive}}, {shard}, {0}}, MirrorAcknowledgement{1},
           ViewNotice{}}) {
    messages.push_back({kSampleVersion, epoch, body});
  }
  return messages;
}

std::vector<FileLockMessage> list_file_lock_samples() {
  const FileLock lock{{1, 9}, FileLockMode::kExclusive};
  return {{kSampleVersion, 2, SnapshotQuery{1, lock}},
          {kSampleVersion, 2, LockSnapshot{1, 1, {lock}}},
          {kSampleVersion, 2, UnlockNotice{}},
          {kSampleVersion, 2, DeadlockProbe{lock, 1, {{1, 1}}}}};
}

std::vector<ForwardingMessage> list_forwarding_samples(InodeId file) {
  const WriteRequest request{.id = 1,
                             .file = file,
                             .deadline = TimePoint::max(),
                             .is_append = true,
                             .acknowledged_ids = {2},
                             .data = Bytes(3)};
  return {{kSampleVersion, request},
          {kSampleVersion, WriteRequest{.id = 1, .file = file, .is_query = true}},
          {kSampleVersion, WriteReply{1, WriteOutcome::kStale, true, file}},
          {kSampleVersion, ReadRequest{1, file, 0, 3}},
          {kSampleVersion, ReadReply{1, LockValue(Bytes(LockValue::kShortSize)), Bytes(3)}}};
}

std::vector<OpenFileMessage> list_open_file_samples(InodeId file) {
  return {{kSampleVersion, 1, SizeUpdate{file, {2, 3}}},
          {kSampleVersion, 1, UseQuery{file}},
          {kSampleVersion, 1, WatcherReply::kOpen},
          {kSampleVersion, 1, PermissionUpdate{{file}, 2}},
          {kSampleVersion, 1, HolderQuery{file}},
          {kSampleVersion, 1, RelayRequest{{file, {2, 3}}, {{1, 2}}}},
          {kSampleVersion, 1, HolderList{{{1, 2}, {3, 4}}}},
          {kSampleVersion, 1, DataPush{file, 2, 0, true, Bytes(kBlockSize)}}};
}

std::vector<ScratchTimesMessage> list_scratch_times_samples() {
  return {{kSampleVersion, ScratchTimesKind::kRequest},
          {kSampleVersion, ScratchTimesKind::kRelay, {{1, {2, 3}}}, {0, 4}},
          {kSampleVersion, ScratchTimesKind::kBatch, {{1, {2, 3}}}}};
}

std::vector<GrowthMessage> list_growth_samples() {
  return {{kSampleVersion, GrowthMessageType::kQuery},
          {kSampleVersion, GrowthMessageType::kAnswer, kGiB, 4}};
}

std::vector<SnapshotMessage> list_snapshot_samples() {
  std::vector<SnapshotMessage> samples{{kSampleVersion, 1, {}, true, EAGAIN, "cause"}};
  for (uint8_t step = 1; step <= static_cast<uint8_t>(SnapshotStep::kFlushEntries); ++step) {
    samples.push_back({kSampleVersion, step, {static_cast<SnapshotStep>(step), 0, 2}});
  }
  return samples;
}

std::vector<TermMessage> list_term_samples(InodeId directory) {
  std::vector<TermMessage> samples;
  for (uint8_t kind = 0; kind <= static_cast<uint8_t>(TermMessageKind::kRefusal); ++kind) {
    samples.push_back({kSampleVersion,
                       static_cast<TermMessageKind>(kind),
                       1,
                       2,
                       {directory, make_term({0, 1}, 3)},
                       {{4, {5, -1, {6, 7}}}}});
  }
  return samples;
}

Bytes encode_sample(const ForwardingMessage& message) {
  return std::visit(
      [&](const auto& body) { return encode_forwarding_message(message.version, body); },
      message.body);
}

Bytes encode_sample(const ScratchTimesMessage& message) {
  return encode_scratch_times(message.version, message.kind, message.times, message.relay_slots);
}

Bytes encode_sample(const MembershipMessage& message) {
  return encode_membership_message(message, kSampleVersion);
}

Bytes encode_sample(const LockMessage& message) {
  Bytes bytes;
  encode_lock_message(message, bytes);
  return bytes;
}

View make_sample_view() {
  constexpr SlotIndex kMemberCount = 3;
  View view{.epoch = 1,
            .active_version = kSampleVersion,
            .used_slot_count = kMemberCount,
            .coordinator = {0, 1},
            .writer_key = 1};
  for (SlotIndex slot = 0; slot < kMemberCount; ++slot) {
    const std::string name = fmt::format("node{}", slot);
    view.members.push_back({{slot, 1}, slot + 1U, name, 1, "1", get_supported_versions(), name});
    view.registered_nodes.push_back({name, get_supported_versions()});
    view.backups.push_back({slot, static_cast<SlotIndex>((slot + 1) % kMemberCount), 1});
  }
  for (size_t index = 0; index < kShardCount; ++index) {
    view.shards[index] = {static_cast<SlotIndex>(index % kMemberCount), 1};
  }
  return view;
}

}  // namespace rollfs
