// A saturated network evicts nobody, and hides no failed node.
#include <random>

#include "membership/eviction_policy.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

// Models TCP on a link that drops packets: a loss stalls its connection for the retransmission
// timeout, which doubles with each further loss.
class CongestionTest : public testing::TestWithParam<uint64_t> {
 protected:
  using Link = std::pair<size_t, size_t>;

  static constexpr size_t kNodeCount = 16;
  static constexpr Duration kStep = 100ms;
  static constexpr uint64_t kLossPercent = 35;

  void SetUp() override { ASSERT_OK(cluster_.join_all()); }

  void saturate_node(size_t index) {
    for (size_t peer = 0; peer < kNodeCount; ++peer) {
      stall_end_times_[std::minmax(index, peer)] = {};
    }
  }

  void saturate_all_nodes() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      saturate_node(index);
    }
  }

  void set_blocked(Link link, bool is_blocked) {
    cluster_.set_link_blocked(link.first, link.second, is_blocked);
    cluster_.set_link_blocked(link.second, link.first, is_blocked);
  }

  void break_link(Link link) {
    stall_end_times_.erase(link);
    set_blocked(link, true);
  }

  // At most 12.6 s.
  Duration generate_stall() {
    Duration stall{};
    for (Duration timeout = 200ms; timeout <= 6400ms && random_() % 100 < kLossPercent;
         timeout *= 2) {
      stall += timeout;
    }
    return stall;
  }

  void use_all_links() {
    for (const size_t index : cluster_.get_all_indexes()) {
      if (const TestNode& node = cluster_.get_node(index); node.is_joined()) {
        for (const NodeId peer : cluster_.get_view(index).get_member_ids()) {
          node.incarnation->messenger->probe_peer(peer);
        }
      }
    }
  }

  // Returns false if a node is evicted within `duration`.
  bool run_without_eviction(Duration duration) {
    const Duration end_time = cluster_.get_time() + duration;
    while (cluster_.get_time() < end_time && cluster_.get_view(0).members.size() == kNodeCount) {
      use_all_links();
      for (auto& [link, stall_end_time] : stall_end_times_) {
        if (cluster_.get_time() >= stall_end_time) {
          const bool was_stalled = stall_end_time + kStep > cluster_.get_time();
          const Duration stall = was_stalled ? 0s : generate_stall();
          stall_end_time = stall > 0s ? cluster_.get_time() + stall : stall_end_time;
          set_blocked(link, stall > 0s);
        }
      }
      cluster_.run_for(kStep);
      if (!cluster_.get_node(0).is_joined()) {
        return false;
      }
    }
    return cluster_.get_view(0).members.size() == kNodeCount;
  }

  [[nodiscard]] std::vector<std::string> list_evicted_nodes() {
    std::vector<std::string> names;
    for (const EvictionRecord& record : cluster_.read_view().evictions) {
      names.push_back(record.node_name);
    }
    return names;
  }

  TestCluster cluster_{{.node_count = kNodeCount, .seed = GetParam()}};
  std::mt19937_64 random_{GetParam()};
  std::map<Link, Duration> stall_end_times_;  // Of the saturated links.
};

INSTANTIATE_TEST_SUITE_P(Seeds, CongestionTest, testing::Range<uint64_t>(1, 4));

TEST_P(CongestionTest, EvictsNobodyIfAMemberIsSaturated) {
  saturate_node(5);
  EXPECT_TRUE(run_without_eviction(120s));
}

TEST_P(CongestionTest, EvictsNobodyIfTheCoordinatorIsSaturated) {
  saturate_node(0);
  EXPECT_TRUE(run_without_eviction(120s));
}

TEST_P(CongestionTest, EvictsNobodyIfAllAreSaturated) {
  saturate_all_nodes();
  EXPECT_TRUE(run_without_eviction(60s));
}

TEST_P(CongestionTest, EvictsAnIsolatedMemberAtTheOrdinaryTimeout) {
  saturate_all_nodes();
  ASSERT_TRUE(run_without_eviction(10s));
  for (size_t peer = 0; peer < kNodeCount; ++peer) {
    break_link(std::minmax<size_t>(5, peer));
  }
  EXPECT_FALSE(run_without_eviction(get_link_timeout({}) + 1s));
  EXPECT_THAT(list_evicted_nodes(), testing::ElementsAre("node5"));
}

TEST_P(CongestionTest, EvictsASilentMemberAtTheOrdinaryTimeout) {
  saturate_all_nodes();
  ASSERT_TRUE(run_without_eviction(10s));
  cluster_.kill_node(5, /*is_silent=*/true);
  for (size_t peer = 0; peer < kNodeCount; ++peer) {
    break_link(std::minmax<size_t>(5, peer));
  }
  EXPECT_FALSE(run_without_eviction(Timeouts{}.silence + 1500ms));
  EXPECT_THAT(list_evicted_nodes(), testing::ElementsAre("node5"));
}

TEST_P(CongestionTest, EvictsOneEndOfABrokenLinkAtTheLongerTimeout) {
  saturate_node(5);
  ASSERT_TRUE(run_without_eviction(10s));
  break_link({5, 9});
  EXPECT_FALSE(run_without_eviction(get_congested_link_timeout({}) + 2s));
  EXPECT_THAT(list_evicted_nodes(), testing::ElementsAre(testing::AnyOf("node5", "node9")));
}

}  // namespace
}  // namespace rollfs
