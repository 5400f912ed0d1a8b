#include "dlm/lock_codec.h"

#include <fmt/format.h>

#include "dlm/lock_fixture.h"
#include "support/golden_versions.h"

namespace rollfs {
namespace {

constexpr LockName kName{.type = 7, .number = 0x0102030405060708};

Bytes encode_body(LockMessageBody body, uint64_t shard_epoch = 0x1122,
                  ProtocolVersion version = {1, 2}) {
  Bytes bytes;
  encode_lock_message({version, shard_epoch, std::move(body)}, bytes);
  return bytes;
}

// Each body, and its encoding after the version and the epoch.
std::vector<std::pair<LockMessageBody, std::string>> get_golden_messages() {
  const std::string name = "070807060504030201";
  const std::string value = "01ab" + std::string(126, '0');
  return {
      {LockRequest{kName, kEx, LockQueueing::kYielding}, "01" + name + "0502"},
      {LockGrant{kName, kCr, kPr, {kPw, kEx}, make_lock_value(0xab)},
       "02" + name + "01030405" + value},
      {LockDenial{kName, kCw}, "03" + name + "02"},
      {LockCallback{kName, {kPr, kNl}}, "04" + name + "0300"},
      {LockRelease{kName, kEx, kNl}, "05" + name + "050000"},
      {LockRelease{kName, kEx, kNl, make_lock_value(0xac)},
       "05" + name + "0500" + "020002ac" + std::string(1022, '0')},
      {LockReport{{{kName, kPr, make_lock_value(0xab)}, {kName, kEx}}, {4095, 1}, {2, 5}},
       "060200" + name + "03" + value + name + "0500" + "0200ff0f0100" + "02000500000000000000"},
      {MirrorUpdate{9, {{kName, kPr}}, {1}, {2}},
       "0709000000000000000100" + name + "0300" + "01000100" + "01000200"},
      {MirrorAcknowledgement{9}, "080900000000000000"},
      {ViewNotice{}, "09"},
  };
}

TEST(LockModeTest, MatchesReferenceMatrix) {
  for (const LockMode first : kAllModes) {
    for (const LockMode second : kAllModes) {
      EXPECT_EQ(are_compatible(first, second), is_compatible_in_reference(first, second));
      for (const LockMode third : kAllModes) {
        EXPECT_EQ(are_compatible(join_modes(first, second), third),
                  are_compatible(first, third) && are_compatible(second, third));
        EXPECT_EQ(is_covering(meet_modes(first, second), third),
                  is_covering(first, third) && is_covering(second, third));
      }
    }
  }
}

TEST(LockCodecTest, HashesNamesAsSplitMix64) {
  // The first two outputs of SplitMix64 with seed 0.
  EXPECT_EQ(hash_lock_name({0, 0}), 0xe220a8397b1dcdaf);
  EXPECT_EQ(hash_lock_name({1, 0}), 0x6e789e6aa1b965f4);
  EXPECT_EQ(get_shard_index({0, 0}), 0xb1d);
}

TEST(LockCodecTest, MatchesGoldenBytes) {
  for (const auto& [version, version_hex] : kGoldenVersions) {
    for (const auto& [body, expected_hex] : get_golden_messages()) {
      const Bytes bytes = encode_body(body, 0x1122, version);
      EXPECT_EQ(fmt::format("{:02x}", fmt::join(bytes, "")),
                fmt::format("{}2211000000000000{}", version_hex, expected_hex));
      const Result<LockMessage> message = decode_lock_message(bytes);
      ASSERT_OK(message);
      EXPECT_EQ(*message, (LockMessage{version, 0x1122, body}));
    }
  }
}

TEST(LockCodecTest, RejectsTruncatedAndExtendedMessages) {
  for (const auto& [body, expected_hex] : get_golden_messages()) {
    Bytes bytes = encode_body(body);
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_EQ(get_error_code(decode_lock_message(ByteSpan(bytes).first(size))), EBADMSG);
    }
    bytes.emplace_back();
    EXPECT_EQ(get_error_code(decode_lock_message(bytes)), EBADMSG);
  }
}

TEST(LockCodecTest, NamesTheInvalidField) {
  const auto expect_error = [](LockMessageBody body, size_t offset, const std::string& text) {
    Bytes bytes = encode_body(std::move(body));
    bytes.at(offset) = std::byte{0x20};
    const Result<LockMessage> message = decode_lock_message(bytes);
    ASSERT_EQ(get_error_code(message), EBADMSG);
    EXPECT_THAT(message.error().message, testing::HasSubstr(text));
  };
  expect_error(LockRequest{}, 12, "type 32");
  expect_error(LockRequest{}, 22, "mode 32");
  expect_error(LockRequest{}, 23, "queueing 32");
  expect_error(LockRelease{}, 24, "value flag 32");
  expect_error(LockRelease{.value = make_lock_value(2)}, 26, "value size 8192");
  expect_error(LockReport{}, 14, "element count 8192");
  expect_error(LockReport{.completed_shards = {0}}, 18, "shard index 8192");
}

using LockProtocolErrorTest = LockFixture;

TEST_F(LockProtocolErrorTest, RejectsInvalidMessagesWithoutEffect) {
  cache_lock(1, kPr);
  take_messages();
  const auto inject = [&](size_t sender, size_t receiver, const Bytes& bytes) {
    return get_error_code(get_node(receiver).inject_message(get_node(sender).get_id(), bytes));
  };
  const auto encode = [](LockMessageBody body) { return encode_body(std::move(body), 1, {1, 0}); };
  EXPECT_EQ(inject(1, 0, {}), EBADMSG);
  EXPECT_EQ(inject(2, 0, encode_body(LockRequest{kLock, kEx}, 1, {1, 1})), EPROTO);
  EXPECT_EQ(inject(1, 2, encode(LockRequest{kLock, kEx})), EPROTO);
  EXPECT_EQ(inject(2, 1, encode(LockGrant{kLock, kPr, kEx})), EPROTO);
  EXPECT_EQ(inject(0, 1, encode(LockGrant{kLock, kNl, kCr})), EPROTO);
  EXPECT_EQ(inject(1, 0, encode(LockRelease{kLock, kPr, kEx})), EPROTO);
  EXPECT_EQ(inject(1, 0, encode(LockReport{{{kLock, kNl}}})), EPROTO);
  // An unexpected report and the release of an unheld lock can be late rather than invalid.
  EXPECT_EQ(inject(2, 0, encode(LockReport{{{kLock, kEx}}})), 0);
  EXPECT_EQ(inject(2, 0, encode(LockRelease{kLock, kPr, kNl})), 0);
  run_until_idle();
  EXPECT_THAT(take_messages(), testing::IsEmpty());
  EXPECT_FALSE(get_manager(1).acquire_if_cached(kLock, kEx));
  EXPECT_EQ(acquire_lock(3, kEx, LockQueueing::kTry).get_error_code(), EAGAIN);
  EXPECT_TRUE(acquire_lock(3, kPr).is_granted());
}

}  // namespace
}  // namespace rollfs
