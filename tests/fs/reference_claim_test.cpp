// The claim of a mount keeps its open, unlinked files for as long as its daemon is absent.
#include "fs/space/grace_period.h"
#include "fs/space_fixture.h"
#include "support/hex.h"

namespace rollfs {
namespace {

constexpr Duration kAbsenceDuration = 100s;

TEST(ClaimMessageTest, HasGoldenBytes) {
  const ClaimMessage message{1, 2, 4, 3, {{0x1211, 5}}, 6};
  const Bytes bytes = encode_claim_message(message);
  EXPECT_EQ(bytes, parse_hex("524c4c434c41494d"
                             "0100000000000000"
                             "0200000000000000"
                             "040000000300000006000000"
                             "111200000000000005000000"));
  EXPECT_EQ(require_value(decode_claim_message(bytes)), message);
  EXPECT_EQ(get_error_code(decode_claim_message(ByteSpan(bytes).first(bytes.size() - 1))), EPROTO);
  EXPECT_EQ(get_error_code(decode_claim_message(encode_claim_message({1, 2, 3, 3, {{4, 5}}}))),
            EPROTO);
}

TEST(ReferenceClaimsTest, MergesAdjacentAndRepeatedRecords) {
  EXPECT_EQ(make_record_ranges({9, 3, 4, 4, 6}),
            (std::vector<RecordRange>{{3, 2}, {6, 1}, {9, 1}}));
}

TEST(ReferenceClaimsTest, ContainsEveryRecordUntilTheLastPartArrives) {
  ReferenceClaims claims;
  EXPECT_EQ(claims.apply_message({7, 1, 2, 1, {{20, 1}}}, TimePoint()), 0);
  EXPECT_EQ(claims.apply_message({7, 1, 2, 0, {{10, 2}}}, TimePoint()), 1);
  EXPECT_TRUE(claims.contains(12));
  EXPECT_EQ(claims.apply_message({7, 1, 2, 1, {{20, 1}}}, TimePoint()), 2);
  for (RecordNumber number = 0; number < 30; ++number) {
    EXPECT_EQ(claims.contains(number), number == 10 || number == 11 || number == 20) << number;
  }
}

TEST(ReferenceClaimsTest, IgnoresAMessageThatTheWithdrawalHasOvertaken) {
  ReferenceClaims claims;
  claims.apply_message({.claim_id = 7, .version = 2}, TimePoint());
  claims.apply_message({7, 1, 1, 0, {{10, 1}}}, TimePoint());
  EXPECT_FALSE(claims.contains(10));
}

class ReferenceClaimTest : public SeededFilesystemTest {
 protected:
  static constexpr size_t kHolder = 1;

  void SetUp() override {
    start_cluster({.node_count = 3, .seed = GetParam()});
    empty_space_ = get_free_space(0);
    ASSERT_OK(get_node(0).write_file("/file", data_));
    file_ = require_value(get_node(kHolder).open_file("/file"));
  }

  void crash_holder() {
    get_node(kHolder).crash_daemon(kAbsenceDuration);
    ASSERT_TRUE(cluster_->wait_until(
        [&] {
          const std::shared_ptr<const View> view = get_node(0).get_status().view;
          return view->members.size() == 2 && view->recoveries.empty();
        },
        30s));
  }

  Result<Bytes> deliver_claim(size_t index, ByteSpan claim) {
    return dynamic_cast<ClusterFilesystem&>(get_node(index).get_mount().get_filesystem())
        .receive_claim(claim);
  }

  void exhaust_space(size_t index) {
    SimulatedNode& node = get_node(index);
    const InodeId filler = require_value(node.create_file("/filler"));
    EXPECT_EQ(get_error_code(node.run_task(node.get_mount().change_range(
                  filler, {.size = 8 * kGiB, .allocates_space = true}))),
              ENOSPC);
    node.close_file(filler);
    ASSERT_OK(node.unlink_file("/filler"));
  }

  void expect_file_until_close() {
    SimulatedNode& holder = get_node(kHolder);
    ASSERT_TRUE(cluster_->wait_until([&] { return holder.is_serving(); }, 2 * kAbsenceDuration));
    cluster_->advance_clock(3s);
    EXPECT_TRUE(has_content(holder.read_data(file_, 0, kMiB), data_));
    holder.close_file(file_);
    cluster_->advance_clock(3s);  // The claim is withdrawn, so it need not expire.
    EXPECT_EQ(get_free_space(kHolder), empty_space_);
  }

  std::string data_ = generate_data(100'000, 1);
  InodeId file_;
  FreeSpace empty_space_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReferenceClaimTest, testing::Range<uint64_t>(1, 4));

TEST_P(ReferenceClaimTest, OutlastsTheGracePeriod) {
  ASSERT_OK(get_node(GetParam() % 3).unlink_file("/file"));
  crash_holder();
  expect_file_until_close();
}

TEST_P(ReferenceClaimTest, KeepsAFileThatIsRemovedOnAFullVolume) {
  crash_holder();
  cluster_->advance_clock(static_cast<int>(GetParam() - 1) * 20s);
  ASSERT_OK(get_node(0).unlink_file("/file"));
  exhaust_space(GetParam() % 2 * 2);
  expect_file_until_close();
}

TEST_P(ReferenceClaimTest, ArrivesBeforeALackOfSpaceFreesAFile) {
  get_node(kHolder).set_paused(true);
  crash_holder();
  ASSERT_OK(get_node(0).unlink_file("/file"));
  SimulatedNode& node = get_node(0);
  const InodeId filler = require_value(node.create_file("/filler"));
  ASSERT_OK(node.unlink_file("/filler"));
  PendingCall allocation(
      node, node.get_mount().change_range(filler, {.size = 8 * kGiB, .allocates_space = true}));
  cluster_->advance_clock(2s);
  get_node(kHolder).set_paused(false);
  EXPECT_EQ(get_error_code(allocation.wait_for_result()), ENOSPC);
  node.close_file(filler);
  expect_file_until_close();
}

TEST_P(ReferenceClaimTest, ReachesANewOrUpgradedMemberBeforeItFreesAFile) {
  crash_holder();
  cluster_->advance_clock(2 * GracePeriod::kDuration);
  if (GetParam() % 2 == 0) {
    ASSERT_OK(get_node(2).upgrade());
  } else {
    ASSERT_OK(get_node(2).stop());
    ASSERT_OK(get_node(2).start());
  }
  ASSERT_OK(get_node(2).unlink_file("/file"));
  expect_file_until_close();
}

// The claim stands for a holder that is a member again, and has yet to see the new member.
TEST_P(ReferenceClaimTest, IsAwaitedByANewMemberAlthoughNoNodeIsAbsent) {
  get_node(kHolder).close_file(file_);
  ASSERT_OK(get_node(2).stop());
  const Bytes claim = encode_claim_message({7, 1, 1, 0, {{file_.number, 1}}});
  ASSERT_OK(deliver_claim(0, claim));
  ASSERT_OK(deliver_claim(kHolder, claim));
  ASSERT_OK(get_node(2).start());
  ASSERT_OK(get_node(2).unlink_file("/file"));
  cluster_->advance_clock(1s);
  ASSERT_OK(deliver_claim(2, claim));
  cluster_->advance_clock(10s);
  EXPECT_EQ(get_node(2).get_status().filesystem.orphan_count, 1);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(ReferenceClaimTest, IsNotAwaitedByANewMemberIfNoneExists) {
  get_node(kHolder).close_file(file_);
  ASSERT_OK(get_node(2).stop());
  ASSERT_OK(get_node(2).start());
  ASSERT_OK(get_node(2).unlink_file("/file"));
  cluster_->advance_clock(500ms);
  EXPECT_EQ(get_node(2).get_status().filesystem.orphan_count, 0);
}

TEST_P(ReferenceClaimTest, SurvivesAColdStartOnAFullVolume) {
  ASSERT_OK(get_node(GetParam() % 3).unlink_file("/file"));
  crash_holder();
  get_node(0).kill();
  get_node(2).kill();
  ASSERT_OK(get_node(0).start());
  exhaust_space(0);
  expect_file_until_close();
}

TEST_P(ReferenceClaimTest, SurvivesTheUnmountOfAllMembers) {
  ASSERT_OK(get_node(GetParam() % 3).unlink_file("/file"));
  crash_holder();
  ASSERT_OK(get_node(0).stop());
  ASSERT_OK(get_node(2).stop());
  SimulatedNode& holder = get_node(kHolder);
  ASSERT_FALSE(holder.is_serving());
  EXPECT_TRUE(has_content(holder.read_data(file_, 0, kMiB), data_));
}

TEST_P(ReferenceClaimTest, KeepsMoreRemovedFilesThanTheGracePeriod) {
  constexpr size_t kFileCount = 8300;
  std::vector<InodeId> files;
  files.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    files.push_back(require_value(get_node(kHolder).create_file(fmt::format("/{}", index))));
  }
  crash_holder();
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(0).unlink_file(fmt::format("/{}", index)));
  }
  ASSERT_FALSE(get_node(kHolder).is_serving());
  for (const InodeId id : files) {
    ASSERT_OK(get_node(kHolder).get_attributes(id));
  }
}

TEST_P(ReferenceClaimTest, DelaysNoOtherOrphan) {
  ASSERT_OK(get_node(0).write_file("/other", data_));
  crash_holder();
  cluster_->advance_clock(GracePeriod::kDuration + 1s);
  ASSERT_OK(get_node(2).unlink_file("/other"));
  cluster_->advance_clock(100ms);
  EXPECT_EQ(get_node(2).get_status().filesystem.orphan_count, 0);
}

TEST_P(ReferenceClaimTest, EndsWithTheMount) {
  ASSERT_OK(get_node(GetParam() % 3).unlink_file("/file"));
  crash_holder();
  cluster_->advance_clock(2 * GracePeriod::kDuration);
  ASSERT_NE(get_free_space(0), empty_space_);
  get_node(kHolder).kill();
  cluster_->advance_clock(ReferenceClaims::kLifetime + 2s);
  EXPECT_EQ(get_free_space(0), empty_space_);
}

using ScratchClaimTest = SmallVolumeTest;

INSTANTIATE_TEST_SUITE_P(Seeds, ScratchClaimTest, testing::Range<uint64_t>(1, 4));

TEST_P(ScratchClaimTest, KeepsSpaceForTheCachedDataOfANewTemporaryFile) {
  create_file({.node_count = 3, .disk = {.size = 64 * kMiB}});
  SimulatedNode& node = get_node(1);
  const InodeId id = require_value(node.run_task(node.get_mount().create_temporary_file(
                                       kRootInode, {.mode = S_IFREG})))
                         .attributes.id;
  const std::string data = generate_data(4 * kMiB, 1);
  ASSERT_OK(node.write_data(id, 0, data));
  node.crash_daemon(kAbsenceDuration);
  fill_volume(0);
  fill_volume(2);
  ASSERT_FALSE(node.is_serving());
  EXPECT_TRUE(has_content(node.read_data(id, 0, SIZE_MAX), data));
  EXPECT_EQ(probes_.get_count("fs.cached_data_restored"), 1);
}

}  // namespace
}  // namespace rollfs
