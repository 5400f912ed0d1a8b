// The encodings of views, heartbeats and messages.
#include <fmt/format.h>

#include "format/heartbeat.h"
#include "format/view_codec.h"
#include "membership/messages.h"
#include "support/golden_versions.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

std::string format_hex(ByteSpan bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Superblock make_superblock() {
  Superblock superblock = plan_layout(kGiB, 512).value();
  superblock.volume_id = 0x1122;
  return superblock;
}

Member make_member(SlotIndex slot) {
  return {.id = {slot, 5},
          .reservation_key = 0xaa,
          .host = "h",
          .port = 0x1234,
          .software_version = "s",
          .supported_versions = {{1, 0}, {1, 1}},
          .node_name = "n",
          .master_preference = MasterPreference::kNever,
          .is_suspect = true};
}

View make_view() {
  View view{.epoch = 7,
            .active_version = {1, 0},
            .members = {make_member(0)},
            .recoveries = {{.id = {1, 6}, .replayer = {0, 5}, .reservation_key = 0xbb}},
            .used_slot_count = 3,
            .coordinator = {0, 5},
            .writer_key = 0xaa,
            .registered_nodes = {{"n", {{1, 0}}}},
            .backups = {{.owner = 1, .backup = 0, .epoch = 6}}};
  view.shards[2].epoch = 7;
  return view;
}

constexpr std::string_view kMemberHex =
    "00000500000000000000"
    "aa00000000000000"
    "3412"
    "0201"
    "0168"
    "0173"
    "020100000001000100"
    "016e";

TEST(ViewFormatTest, AppendsTheQuarantine) {
  const View base = make_view();
  View view = base;
  view.quarantine = {9s, {{{0x1000, 0x2000}, 7s}}, {{{0x400, 0x200}, 8s, 0x600, 0x800}}};
  const Bytes delta = encode_view_delta(base, view);
  EXPECT_EQ(format_hex(ByteSpan(delta).subspan(12, 4)), "01000000");
  EXPECT_EQ(format_hex(ByteSpan(delta).subspan(encode_view_delta(base, base).size())),
            "09000000"
            "0000000001000000"
            "0010000000000000002000000000000007000000"
            "0000000001000000"
            "0004000000000000000200000800000000060000000000000008000000000000");
  EXPECT_EQ(apply_view_delta(base, delta, 8).value(), view);
  EXPECT_EQ(apply_view_delta(view, encode_view_delta(view, base), 8).value(), base);
}

TEST(ViewFormatTest, RejectsInvalidRangesInTheQuarantine) {
  for (const Quarantine& quarantine : std::initializer_list<Quarantine>{
           {.withheld_ranges = {{{512, 1024}}, {{1024, 512}}}},
           {.withheld_ranges = {{{512, UINT64_MAX - 511}}}},
           {.redirections = {{{512, 512}, 0s, /*location=*/0}}},
           {.redirections = {{{512, 512}, 0s, 1024, /*destination=*/1}}},
           {.redirections = {{{512, 2 * kMaxRedirectionSize}, 0s, kMiB}}}}) {
    View view = make_view();
    view.quarantine = quarantine;
    EXPECT_EQ(get_error_code(apply_view_delta({}, encode_view_delta({}, view), 8)), kErrorCorrupt);
  }
}

TEST(ViewFormatTest, MatchesGoldenBytes) {
  const Superblock superblock = make_superblock();
  const Bytes record = encode_view_record(make_view(), superblock);
  ASSERT_EQ(record.size(), 512);
  EXPECT_EQ(format_hex(ByteSpan(record).first(48)),
            "524f4c4c56494557221100000000000000100800000000000700000000000000"
            "01000000b800000030f590c4af5a529e");
  const std::string body =
      fmt::format("{}{}{}{}{}{}{}",
                  "0700000000000000010000000000000000000500000000000000aa000000000000000300"
                  "f4010000b80b000088130000983a0000",
                  "0000000001000000", kMemberHex,
                  "00000000010000000100060000000000000000000500000000000000bb00000000000000",
                  "0000000001000000016e0101000000", "0000000001000000010000000600000000000000",
                  "01000000020000000700000000000000");
  EXPECT_EQ(format_hex(ByteSpan(record).subspan(48, body.size() / 2)), body);

  const auto header = decode_view_record_header(record, superblock, superblock.get_view_offset(1));
  ASSERT_TRUE(header);
  EXPECT_EQ(header->body_size, body.size() / 2);
  EXPECT_EQ(decode_view_record(record, *header, superblock).value(), make_view());
}

// The header has the checksum of the body, which differs from that of 1.0 only in the version.
TEST(ViewFormatTest, MatchesGoldenBytesOfProtocol11) {
  View view = make_view();
  view.active_version = {1, 1};
  EXPECT_EQ(format_hex(ByteSpan(encode_view_record(view, make_superblock())).first(48)),
            "524f4c4c56494557221100000000000000100800000000000700000000000000"
            "01000100b8000000576ea18abc0e92a7");
}

TEST(ViewFormatTest, RejectsDamagedMisplacedAndForeignRecords) {
  Superblock superblock = make_superblock();
  const uint64_t offset = superblock.get_view_offset(1);
  const Bytes record = encode_view_record(make_view(), superblock);
  for (size_t index = 0; index < 48 + encode_view_delta({}, make_view()).size(); ++index) {
    Bytes damaged = record;
    damaged[index] ^= std::byte{1};
    const auto header = decode_view_record_header(damaged, superblock, offset);
    EXPECT_FALSE(header && decode_view_record(damaged, *header, superblock)) << index;
  }
  EXPECT_FALSE(decode_view_record_header(record, superblock, superblock.get_view_offset(0)));
  ++superblock.volume_id;
  EXPECT_FALSE(decode_view_record_header(record, superblock, offset));
}

TEST(ViewFormatTest, DeltaHasOnlyChanges) {
  const View base = make_view();
  View view = base;
  view.members.push_back(make_member(2));
  view.recoveries.clear();
  view.backups.clear();
  view.shards[9] = {2, 8};
  const Bytes delta = encode_view_delta(base, view);
  EXPECT_EQ(delta.size(), encode_view_delta(base, base).size() + (kMemberHex.size() / 2) + 8 + 12);
  EXPECT_EQ(apply_view_delta(base, delta, 3).value(), view);
  EXPECT_EQ(get_error_code(apply_view_delta(view, delta, 3)), kErrorCorrupt);
  EXPECT_EQ(get_error_code(apply_view_delta(base, delta, 2)), kErrorCorrupt);
}

TEST(ViewFormatTest, RejectsTruncatedAndInconsistentViews) {
  const Bytes delta = encode_view_delta({}, make_view());
  for (size_t size = 0; size < delta.size(); ++size) {
    EXPECT_EQ(get_error_code(apply_view_delta({}, ByteSpan(delta).first(size), 3)), kErrorCorrupt);
  }
  const std::vector<void (*)(View&)> changes = {
      [](View& view) { view.shards[0].master = 1; },
      [](View& view) { view.backups[0].backup = 1; },
      [](View& view) { view.backups[0].owner = 2; },
      [](View& view) { view.coordinator.incarnation = 4; },
      [](View& view) { view.recoveries[0].id.slot = 0; },
      [](View& view) { view.members.push_back(make_member(3)); },
      [](View& view) { view.timeouts.heartbeat_interval = {}; }};
  for (const auto change : changes) {
    View view = make_view();
    change(view);
    EXPECT_EQ(get_error_code(apply_view_delta({}, encode_view_delta({}, view), 3)), kErrorCorrupt);
  }
}

TEST(HeartbeatFormatTest, MatchesGoldenBytesAndHoldsLongestPeerList) {
  const Superblock superblock = make_superblock();
  Heartbeat heartbeat{.id = {1, 5},
                      .sequence = 9,
                      .view_epoch = 7,
                      .is_leaving = true,
                      .unreachable_peers = {{3, 1600ms}}};
  const Bytes sector = encode_heartbeat(heartbeat, superblock);
  EXPECT_EQ(format_hex(ByteSpan(sector).subspan(32, 24)),
            "050000000000000007000000000000000100010003001000");
  EXPECT_EQ(decode_heartbeat(sector, superblock, 1).value(), heartbeat);
  EXPECT_FALSE(decode_heartbeat(sector, superblock, 2));
  heartbeat.unreachable_peers.resize(Heartbeat::kMaxUnreachablePeerCount);
  EXPECT_EQ(decode_heartbeat(encode_heartbeat(heartbeat, superblock), superblock, 1).value(),
            heartbeat);
}

TEST(HeartbeatFormatTest, AppendsObservationsThatFitBesideTheLongestPeerList) {
  const Superblock superblock = make_superblock();
  Heartbeat heartbeat{.id = {1, 5},
                      .outage = OutageReport{16s, 300ms, /*has_recovery=*/true},
                      .silent_members = {{3, 0x1234, 14s}}};
  const Bytes sector = encode_heartbeat(heartbeat, superblock);
  EXPECT_EQ(format_hex(ByteSpan(sector).subspan(52, 12)), "0301a0000300030034128c00");
  heartbeat.unreachable_peers.resize(Heartbeat::kMaxUnreachablePeerCount);
  heartbeat.silent_members.resize(Heartbeat::kMaxSilentMemberCount);
  EXPECT_EQ(decode_heartbeat(encode_heartbeat(heartbeat, superblock), superblock, 1).value(),
            heartbeat);
}

TEST(HeartbeatFormatTest, AppendsTheLagAndAStallInPlaceOfThePeerList) {
  const Superblock superblock = make_superblock();
  Heartbeat heartbeat{.id = {1, 5}};
  heartbeat.lag = {258ms,
                   3ms,
                   2s,
                   7ms,
                   /*is_disk_busy=*/true,
                   /*is_cpu_busy=*/false,
                   /*has_failed_peer_link=*/true};
  heartbeat.stall = {14s, {0x70000009}, {0x40000001}};
  const Bytes sector = encode_heartbeat(heartbeat, superblock);
  EXPECT_EQ(format_hex(ByteSpan(sector).subspan(52, 26)),
            "0c000000000002010300070014058c0001090000700101000040");
  const auto expect_round_trip = [&] {
    EXPECT_EQ(decode_heartbeat(encode_heartbeat(heartbeat, superblock), superblock, 1).value(),
              heartbeat);
  };
  heartbeat.issue_time = TimePoint(1h);
  heartbeat.silent_members.resize(Heartbeat::kMaxSilentMemberCount);
  heartbeat.stall->blocked_keys.resize(StallReport::kMaxKeyCount);
  heartbeat.stall->awaited_keys.resize(StallReport::kMaxKeyCount);
  expect_round_trip();
  heartbeat.stall.reset();
  heartbeat.unreachable_peers.resize(Heartbeat::kMaxUnreachablePeerCount);
  expect_round_trip();
}

TEST(ViewFormatTest, AppendsEvictionsAndKeepsTheCauseOfADemotion) {
  View view = make_view();
  view.members[0].lag_cause = LagCause::kSlowProcess;
  view.evictions = {{"n", 6, EvictionCause::kStuck}};
  const Bytes delta = encode_view_delta({}, view);
  EXPECT_EQ(format_hex(ByteSpan(delta).subspan(12, 4)), "04000000");
  EXPECT_THAT(format_hex(delta), testing::HasSubstr("34120203"));
  EXPECT_THAT(format_hex(delta), testing::EndsWith("0000000001000000016e06000000000000000a"));
  EXPECT_EQ(apply_view_delta({}, delta, 3).value(), view);
}

TEST(MessageFormatTest, MatchesGoldenBytesAndRejectsOtherVersions) {
  const std::vector<std::pair<MembershipMessage, std::string>> cases = {
      {JoinRequest{make_member(0), 0xcc}, fmt::format("00{}cc00000000000000", kMemberHex)},
      {JoinResponse{{2, 5}}, "0102000500000000000000"},
      {ViewUpdate{7, {}}, "020700000000000000"},
      {LeaveNotice{}, "03"},
      {ReplayReport{{2, 5}}, "0402000500000000000000"},
      {VersionChangeRequest{{1, 2}}, "050001000200"},
      {ForgetRequest{"n"}, "0501016e"},
      {EvictionRequest{{2, 5}}, "050202000500000000000000"},
      {SoftwareDeclaration{{2, 5}, "s", {{1, 1}}}, "05030200050000000000000001730101000100"},
      {ClusterResponse{}, "06"},
      {VersionPrepare{7, {1, 2}}, "07070000000000000001000200"},
      {VersionVote{7, EPERM, "r"}, "08070000000000000001000000010072"},
      {DrainQuery{8}, "090800000000000000"},
      {DrainReport{8}, "0a0800000000000000"},
      {DrainNotice{8}, "0b0800000000000000"},
      {QuarantineRequest{9, {{0x1000, 0x2000}}, {{0x400, 0x200}}},
       "0c0900000000000000"
       "0100000000100000000000000020000000000000"
       "0100000000040000000000000002000000000000"
       "00"},
      {QuarantineRequest{.id = 9, .ends_all = true}, "0c0900000000000000000000000000000001"},
      {QuarantineResponse{9}, "0d0900000000000000"},
      {QuarantineQuery{8}, "0e0800000000000000"},
      {QuarantineConfirmation{8}, "0f0800000000000000"}};
  for (const auto& [version, version_hex] : kGoldenVersions) {
    for (const auto& [message, expected_hex] : cases) {
      Bytes bytes = encode_membership_message(message, version);
      EXPECT_EQ(format_hex(bytes), std::string(version_hex) + expected_hex);
      EXPECT_EQ(decode_membership_message(bytes, version).value(), message);
      EXPECT_EQ(get_error_code(decode_membership_message(bytes, {9, 0})), EPROTONOSUPPORT);
      bytes.pop_back();
      EXPECT_EQ(get_error_code(decode_membership_message(bytes, version)), EBADMSG);
    }
  }
}

}  // namespace
}  // namespace rollfs
