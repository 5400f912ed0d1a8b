#include "file_locks/range_table.h"

#include "file_locks/file_lock_codec.h"
#include "file_locks/holder_summary.h"
#include "support/golden_versions.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using enum FileLockMode;
using testing::UnorderedElementsAre;

TEST(RangeTableTest, SplitsAndMergesTheRangesOfOneOwner) {
  RangeTable table;
  EXPECT_EQ(table.apply_lock({{0, 99}, kExclusive, 1}), false);
  EXPECT_EQ(table.apply_lock({{40, 59}, kShared, 1}), true);
  EXPECT_EQ(table.apply_lock({{90, kMaxLockOffset}, kUnlocked, 1}), true);
  EXPECT_THAT(table.get_locks(),
              UnorderedElementsAre(FileLock{{0, 39}, kExclusive, 1}, FileLock{{40, 59}, kShared, 1},
                                   FileLock{{60, 89}, kExclusive, 1}));
  EXPECT_EQ(table.find_conflict({{40, 59}, kShared, 2}), std::nullopt);
  EXPECT_EQ(table.find_conflict({{40, 60}, kShared, 2}), (FileLock{{60, 89}, kExclusive, 1}));
  EXPECT_EQ(table.apply_lock({{40, 59}, kExclusive, 1}), false);
  EXPECT_THAT(table.get_locks(), UnorderedElementsAre(FileLock{{0, 89}, kExclusive, 1}));
}

TEST(RangeTableTest, RefusesMoreRangesThanTheLimit) {
  RangeTable table;
  for (uint64_t index = 0; index < kMaxLockRangeCount; ++index) {
    ASSERT_OK(table.apply_lock({{4 * index, (4 * index) + 2}, kShared}));
  }
  const std::vector<FileLock> locks = table.get_locks();
  EXPECT_EQ(get_error_code(table.apply_lock({{1, 1}, kUnlocked})), ENOLCK);
  EXPECT_TRUE(table.get_locks() == locks);
  EXPECT_OK(table.apply_lock({{3, 3}, kShared}));
}

std::string format_bytes(ByteSpan bytes) {
  std::string text;
  for (const std::byte byte : bytes) {
    text += fmt::format("{:02x}", static_cast<int>(byte));
  }
  return text;
}

TEST(FileLockCodecTest, MatchesTheGoldenBytesAndRejectsEveryOtherSize) {
  const std::string lock = "0300000000000000040000000000000002";
  const std::vector<std::pair<FileLockMessage::Body, std::string>> cases = {
      {SnapshotQuery{7, {{3, 4}, kExclusive}}, "0109000000000000000700000000000000" + lock},
      {LockSnapshot{7, 8, {{{3, 4}, kExclusive}}},
       "020900000000000000070000000000000008000000000000000100" + lock},
      {UnlockNotice{}, "030900000000000000"},
      {DeadlockProbe{{{3, 4}, kExclusive}, 5, {{6, 7}}},
       "040900000000000000" + lock + "050000000106000000000000000700"}};
  for (const auto& [version, version_hex] : kGoldenVersions) {
    for (const auto& [body, expected] : cases) {
      const FileLockMessage message{version, 9, body};
      Bytes bytes = encode_file_lock_message(message);
      EXPECT_EQ(format_bytes(bytes), std::string(version_hex) + expected);
      EXPECT_EQ(decode_file_lock_message(bytes), message);
      for (size_t size = 0; size < bytes.size(); ++size) {
        EXPECT_EQ(get_error_code(decode_file_lock_message(ByteSpan(bytes).first(size))), EPROTO);
      }
      bytes.emplace_back();
      EXPECT_EQ(get_error_code(decode_file_lock_message(bytes)), EPROTO);
    }
  }
}

TEST(FileLockCodecTest, RejectsInvalidLocks) {
  for (const FileLock lock : {FileLock{{5, 4}, kShared}, FileLock{{0, UINT64_MAX}, kShared},
                              FileLock{{0, 4}, kUnlocked}, FileLock{{0, 4}, FileLockMode{3}}}) {
    const Bytes bytes = encode_file_lock_message({.body = LockSnapshot{.locks = {lock}}});
    EXPECT_EQ(get_error_code(decode_file_lock_message(bytes)), EPROTO);
  }
}

TEST(FileLockCodecTest, RejectsAProbeWithAnInvalidPathLength) {
  for (const size_t length : {size_t{0}, DeadlockProbe::kMaxPathLength + 1}) {
    const DeadlockProbe probe{{{0, 4}, kShared}, 1, std::vector<WaitId>(length)};
    const Bytes bytes = encode_file_lock_message({.body = probe});
    EXPECT_EQ(get_error_code(decode_file_lock_message(bytes)), EPROTO);
  }
}

TEST(HolderSummaryTest, MatchesTheGoldenBytes) {
  HolderSummary summary{.view_epoch = 5};
  summary.holders.insert_slot(9);
  summary.exclusive_holders.insert_slot(224 + 223);
  EXPECT_EQ(format_bytes(as_bytes(summary)), "05000000000000000002" + std::string(106, '0') + "80");
  EXPECT_TRUE(summary.holders.contains_slot(224 + 9));
  EXPECT_FALSE(summary.holders.contains_slot(8));
}

}  // namespace
}  // namespace rollfs
