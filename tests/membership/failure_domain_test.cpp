// Masters and backups are spread over failure domains and hosts.
#include <random>

#include "format/view_codec.h"
#include "membership/shard_assignment.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"
#include "support/hex.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

using testing::Each;
using testing::Pair;

class FailureDomainTest : public testing::Test {
 protected:
  static constexpr size_t kHostCount = 32;
  static constexpr size_t kHostsPerRack = 4;

  void commit_view(const std::function<void(View&)>& change) {
    View next = begin_next_view(view_, 1);
    change(next);
    next.coordinator = next.members.front().id;
    assign_shards(view_, next);
    view_ = std::move(next);
  }

  void add_member(size_t host_index, MasterPreference preference = MasterPreference::kDefault) {
    commit_view([&](View& next) {
      ASSERT_OK(admit_member(next,
                             {.host = fmt::format("host{}", host_index),
                              .supported_versions = {next.active_version},
                              .master_preference = preference,
                              .failure_domain = fmt::format("rack{}", host_index / kHostsPerRack)},
                             {.slot_count = 1024}));
    });
  }

  // Mounts eight nodes on one host after the other, so the lowest slots share a few hosts.
  void start_farm(ProtocolVersion version) {
    view_.active_version = version;
    for (size_t index = 0; index < 8 * kHostCount; ++index) {
      add_member(index / 8);
    }
  }

  [[nodiscard]] std::map<std::string, size_t> count_shards(std::string Member::* group) const {
    std::map<std::string, size_t> counts;
    for (const ShardAssignment& shard : view_.shards) {
      ++counts[view_.find_member_in_slot(shard.master)->*group];
    }
    return counts;
  }

  [[nodiscard]] size_t count_moved_shards() const {
    return std::ranges::count(view_.shards, view_.epoch, &ShardAssignment::epoch);
  }

  void expect_spread_over(std::string Member::* group, size_t group_count) const {
    EXPECT_THAT(count_shards(group), Each(Pair(testing::_, kShardCount / group_count)));
    for (const BackupAssignment& assignment : view_.backups) {
      ASSERT_NE(view_.find_member_in_slot(assignment.owner)->*group,
                view_.find_member_in_slot(assignment.backup)->*group);
    }
  }

  View view_;
};

TEST_F(FailureDomainTest, SpreadsMastersAndBackupsOverRacksAndHosts) {
  start_farm(kProtocol14);
  expect_spread_over(&Member::failure_domain, kHostCount / kHostsPerRack);
  expect_spread_over(&Member::host, kHostCount);
}

TEST_F(FailureDomainTest, SpreadsThemOverHostsUnderProtocol13) {
  start_farm(kProtocol13);
  EXPECT_THAT(view_.members, Each(testing::Field(&Member::failure_domain, "")));
  expect_spread_over(&Member::host, kHostCount);
}

TEST_F(FailureDomainTest, PreferredMembersAreMastersWhateverTheirDomain) {
  start_farm(kProtocol14);
  for (size_t count = 0; count < kMaxMasterCount; ++count) {
    add_member(0, MasterPreference::kPrefer);
  }
  EXPECT_THAT(count_shards(&Member::host), testing::ElementsAre(Pair("host0", kShardCount)));
}

TEST_F(FailureDomainTest, AChangeOfOneMemberMovesAtMostOneMaster) {
  start_farm(kProtocol14);
  std::mt19937_64 random(1);
  for (int step = 0; step < 200; ++step) {
    const size_t index = 1 + (random() % (view_.members.size() - 1));
    commit_view([&](View& next) { remove_member(next, next.members[index].id); });
    ASSERT_LE(count_moved_shards(), kShardCount / kMaxMasterCount) << step;
    add_member(random() % (2 * kHostCount));
    ASSERT_LE(count_moved_shards(), kShardCount / kMaxMasterCount) << step;
    commit_view([](View& /*next*/) {});
    ASSERT_EQ(count_moved_shards(), 0) << step;
  }
}

TEST_F(FailureDomainTest, ANewDomainGetsMastersOnlyAfterTheRecoveries) {
  start_farm(kProtocol14);
  commit_view([](View& next) { evict_member(next, next.members.back().id); });
  add_member(kHostCount);
  EXPECT_EQ(count_moved_shards(), 0);
  commit_view([](View& next) { next.recoveries.clear(); });
  EXPECT_TRUE(count_shards(&Member::failure_domain).contains("rack8"));
}

TEST(FailureDomainFormatTest, FollowsTheNodeName) {
  const Member member{.master_preference = MasterPreference::kNever, .failure_domain = "r1"};
  Bytes bytes;
  append_member(bytes, member);
  EXPECT_EQ(bytes, parse_hex("0000000000000000000000000000000000000000"
                             "8200"
                             "00000000"
                             "027231"));
  ByteReader reader(bytes);
  EXPECT_EQ(read_member(reader), member);
}

TEST(FailureDomainClusterTest, IsListedOnlyWhileProtocol14IsActive) {
  TestCluster cluster;
  for (const size_t index : cluster.get_all_indexes()) {
    std::vector<ProtocolVersion>& versions = cluster.get_node(index).options.supported_versions;
    versions.insert(versions.end(), {kProtocol13, kProtocol14});
    cluster.get_node(index).options.failure_domain = fmt::format("rack{}", index);
  }
  ASSERT_OK(cluster.join_all());
  const auto change_version = [&](ProtocolVersion target) {
    TestNode& node = cluster.get_node(1);
    ASSERT_OK(cluster.get_simulator().run_task(
        node.process, node.get_membership().submit_request(VersionChangeRequest{target})));
  };
  const auto list_domains = [&] {
    cluster.run_for(1s);
    std::vector<std::string> domains;
    for (const Member& member : cluster.read_view().members) {
      domains.push_back(member.failure_domain);
    }
    return domains;
  };
  for (int round = 0; round < 2; ++round) {
    change_version(kProtocol14);
    EXPECT_THAT(list_domains(), testing::ElementsAre("rack0", "rack1", "rack2"));
    change_version(kProtocol13);
    ASSERT_OK(cluster.leave_node(2));
    ASSERT_OK(cluster.join_node(2));
    EXPECT_THAT(list_domains(), testing::ElementsAre("", "", ""));
  }
}

}  // namespace
}  // namespace rollfs
