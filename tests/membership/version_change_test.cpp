// Finalize, rollback, forget and evict, with a fault at every step.
#include "membership/messages.h"
#include "membership/version_policy.h"
#include "runtime/combinators.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr ProtocolVersion kOld{1, 0};
constexpr ProtocolVersion kNew{1, 1};

// Every node supports both versions unless a test restricts it. The volume starts at kOld.
class VersionCluster : public TestCluster {
 public:
  explicit VersionCluster(const TestClusterOptions& options = {}) : TestCluster(options) {
    for (const size_t index : get_all_indexes()) {
      get_node(index).options.supported_versions = {kOld, kNew};
    }
  }

  Result<> submit_request(size_t index, ClusterRequest request) {
    TestNode& node = get_node(index);
    return get_simulator().run_task(node.process,
                                    node.get_membership().submit_request(std::move(request)));
  }

  Result<> change_version(size_t index, ProtocolVersion target) {
    return submit_request(index, VersionChangeRequest{target});
  }

  bool is_changing_version() {
    return std::ranges::any_of(get_all_indexes(), [&](size_t index) {
      return get_node(index).is_joined() && get_node(index).get_membership().is_changing_version();
    });
  }

  // A member may lag behind the switch only if it has voted for it, and only while each member
  // that is ahead still accepts its messages.
  void check_one_active_version() {
    for (const size_t ahead : get_all_indexes()) {
      for (const size_t behind : get_all_indexes()) {
        if (!get_node(ahead).is_joined() || !get_node(behind).is_joined()) {
          continue;
        }
        const View& view = get_view(ahead);
        ASSERT_THAT(get_node(ahead).options.supported_versions,
                    testing::Contains(view.active_version));
        if (view.epoch > get_view(behind).epoch &&
            view.active_version != get_view(behind).active_version &&
            view.find_member(get_node(behind).get_id()) != nullptr) {
          ASSERT_TRUE(get_node(behind).get_membership().is_changing_version());
          ASSERT_TRUE(view.find_member(get_node(behind).get_id())->id.incarnation <
                          get_node(ahead).get_id().incarnation ||
                      get_node(ahead).incarnation->messenger->get_previous_version() ==
                          get_view(behind).active_version);
        }
      }
    }
  }
};

TEST(VersionPolicyTest, SelectsTargetsAndNamesBlockingNodes) {
  View view{.active_version = kNew,
            .members = {{.supported_versions = {kOld, kNew}, .node_name = "a"},
                        {.supported_versions = {kNew, {2, 0}}, .node_name = "b"}},
            .registered_nodes = {{"a", {kOld, kNew}}, {"b", {kNew, {2, 0}}}, {"c", {kNew}}}};
  EXPECT_EQ(find_finalize_target(view, {}), (ProtocolVersion{2, 0}));
  EXPECT_EQ(find_rollback_target(view, {}), kOld);
  EXPECT_THAT(find_blocking_nodes(view, {2, 0}),
              ElementsAre(BlockingNode{"a", true, {kOld, kNew}}, BlockingNode{"c", false, {kNew}}));
  EXPECT_OK(check_cluster_support(view, kNew));

  view.members = {{.supported_versions = {kNew}}};
  EXPECT_EQ(find_finalize_target(view, {}), std::nullopt);
  EXPECT_EQ(find_rollback_target(view, {}), std::nullopt);
  EXPECT_EQ(find_rollback_target(view, std::array{kOld}), kOld);
}

TEST(VersionChangeTest, FinalizesAndRollsBackWithoutEviction) {
  VersionCluster cluster;
  ASSERT_OK(cluster.join_all());
  const ProbeCounter probes;
  const std::vector<Member> members = cluster.get_view(0).members;
  for (size_t round = 0; round < 6; ++round) {
    const ProtocolVersion target = round % 2 == 0 ? kNew : kOld;
    ASSERT_OK(cluster.change_version(round % 3, target));
    for (const size_t index : cluster.get_all_indexes()) {
      EXPECT_EQ(cluster.get_view(index).active_version, target);
    }
    EXPECT_EQ(cluster.read_view().active_version, target);
  }
  const View view = cluster.read_view();
  EXPECT_OK(cluster.change_version(1, kOld));
  EXPECT_EQ(cluster.read_view(), view);
  EXPECT_EQ(view.members, members);
  EXPECT_FALSE(cluster.is_changing_version());
  EXPECT_EQ(probes.get_count("rpc.malformed_message"), 0);
}

TEST(VersionChangeTest, OldNodeBlocksFinalizeUntilItIsForgottenAndIsThenRefused) {
  VersionCluster cluster;
  cluster.get_node(2).options.supported_versions = {kOld};
  ASSERT_OK(cluster.join_all());
  const View view = cluster.read_view();
  Result<> result = cluster.change_version(1, kNew);
  ASSERT_EQ(get_error_code(result), EPERM);
  EXPECT_THAT(result.error().message, HasSubstr("1.1: member 'node2' supports 1.0"));
  EXPECT_EQ(cluster.read_view(), view);
  EXPECT_EQ(get_error_code(cluster.submit_request(1, ForgetRequest{"node2"})), EPERM);

  ASSERT_OK(cluster.leave_node(2));
  result = cluster.change_version(1, kNew);
  ASSERT_EQ(get_error_code(result), EPERM);
  EXPECT_THAT(result.error().message, HasSubstr("absent node 'node2' supports 1.0"));

  ASSERT_OK(cluster.submit_request(1, ForgetRequest{"node2"}));
  ASSERT_OK(cluster.change_version(1, kNew));
  const uint64_t epoch = cluster.read_view().epoch;
  const std::vector<ReservationKey> keys = cluster.get_disk().get_registered_keys();
  result = cluster.join_node(2);
  ASSERT_EQ(get_error_code(result), EPROTONOSUPPORT);
  EXPECT_THAT(result.error().message, AllOf(HasSubstr("version 1.1"), HasSubstr("supports 1.0")));
  EXPECT_EQ(cluster.read_view().epoch, epoch);
  EXPECT_EQ(cluster.get_disk().get_registered_keys(), keys);

  ASSERT_OK(cluster.change_version(0, kOld));
  EXPECT_OK(cluster.join_node(2));
}

TEST(VersionChangeTest, NodesThatShareANameEachBlockFinalize) {
  VersionCluster cluster;
  cluster.get_node(1).options.supported_versions = {kOld};
  cluster.get_node(2).options.node_name = "node1";
  ASSERT_OK(cluster.join_all());
  EXPECT_EQ(get_error_code(cluster.change_version(0, kNew)), EPERM);

  ASSERT_OK(cluster.leave_node(1));
  ASSERT_OK(cluster.join_node(1));  // Replaces the registration of node 2.
  ASSERT_OK(cluster.leave_node(1));
  EXPECT_EQ(get_error_code(cluster.change_version(0, kNew)), EPERM);
  ASSERT_OK(cluster.submit_request(0, ForgetRequest{"node1"}));
  EXPECT_OK(cluster.change_version(0, kNew));
  EXPECT_EQ(cluster.read_view().registered_nodes.size(), 2);
}

TEST(VersionChangeTest, MemberRefusesVersionThatOnlyTheViewListsForIt) {
  VersionCluster cluster;
  cluster.get_node(2).options.supported_versions = {kOld};
  ASSERT_OK(cluster.join_all());
  const NodeId id = cluster.get_node(2).get_id();
  EXPECT_EQ(get_error_code(cluster.submit_request(2, SoftwareDeclaration{id, "9.9", {kNew}})),
            EPERM);
  // This is the view just after a live handover from a newer binary.
  ASSERT_OK(cluster.submit_request(2, SoftwareDeclaration{id, "9.9", {kOld, kNew}}));
  const View view = cluster.read_view();
  EXPECT_EQ(view.find_member(id)->software_version, "9.9");
  EXPECT_THAT(view.registered_nodes.back().supported_versions, ElementsAre(kOld, kNew));

  const Result<> result = cluster.change_version(1, kNew);
  ASSERT_EQ(get_error_code(result), EPERM);
  EXPECT_THAT(result.error().message, HasSubstr("'node2' refuses: it supports protocol 1.0"));
  EXPECT_EQ(cluster.read_view().active_version, kOld);
  EXPECT_FALSE(cluster.is_changing_version());
}

Task<Result<>> prepare_slowly(EventLoop* loop, ProtocolVersion /*target*/) {
  co_await sleep_for(*loop, 1h);
  co_return {};
}

TEST(VersionChangeTest, NodeJoinsBetweenAttemptsThatTimeOut) {
  VersionCluster cluster;
  TestNode& slow_node = cluster.get_node(1);
  slow_node.prepare_version_change =
      std::bind_front(prepare_slowly, &slow_node.process.get_environment().loop);
  ASSERT_OK(cluster.join_node(0));
  ASSERT_OK(cluster.join_node(1));
  std::optional<Result<>> result;
  WaitQueue finished;
  TaskScope requests(slow_node.process.get_environment().loop);
  // Their retries start the next attempt as soon as the coordinator allows it.
  for (size_t index = 0; index < 50; ++index) {
    cluster.run_for(11ms);
    requests.spawn(store_result(
        slow_node.get_membership().submit_request(VersionChangeRequest{kNew}), result, finished));
  }
  const Duration start_time = cluster.get_time();
  ASSERT_OK(cluster.join_node(2));
  EXPECT_LT(cluster.get_time() - start_time, 18s);
  EXPECT_FALSE(result.has_value());
}

TEST(VersionChangeTest, ColdStartKeepsVersionInEveryBootOrder) {
  for (const ProtocolVersion version : {kOld, kNew}) {
    std::vector<size_t> order = {0, 1, 2};
    for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(order).found) {
      VersionCluster cluster;
      ASSERT_OK(cluster.join_all());
      ASSERT_OK(cluster.change_version(0, kNew));
      ASSERT_OK(cluster.change_version(0, version));
      std::ranges::for_each(order, [&](size_t index) { cluster.kill_node(index); });
      cluster.get_disk().inject_power_loss();
      cluster.get_node(1).options.supported_versions = {kOld};
      cluster.get_node(2).options.supported_versions = {kOld, kNew, {1, 2}};
      for (const size_t index : order) {
        EXPECT_EQ(get_error_code(cluster.join_node(index)),
                  index == 1 && version == kNew ? EPROTONOSUPPORT : 0);
        EXPECT_EQ(cluster.read_view().active_version, version);
      }
    }
  }
}

TEST(EvictionRequestTest, EvictsAnyMemberFromAnyMember) {
  for (const size_t requester : {0, 1}) {
    for (const size_t victim : {0, 1, 2}) {
      VersionCluster cluster({.rejoins = true});
      ASSERT_OK(cluster.join_all());
      const ProbeCounter probes;
      const NodeId id = cluster.get_node(victim).get_id();
      ASSERT_OK(cluster.submit_request(requester, EvictionRequest{id}));
      EXPECT_EQ(cluster.read_view().find_member(id), nullptr);
      ASSERT_TRUE(cluster.wait_for_members({0, 1, 2}, 30s));
      EXPECT_EQ(probes.get_count("membership.evicted.requested"), 1);
      ASSERT_EQ(cluster.get_replays().size(), 1);
      EXPECT_EQ(cluster.get_replays().front().slot, id.slot);
    }
  }
}

TEST(EvictionRequestTest, RefusesToEvictTheOnlyMember) {
  VersionCluster cluster({.node_count = 1});
  ASSERT_OK(cluster.join_all());
  const NodeId id = cluster.get_node(0).get_id();
  EXPECT_EQ(get_error_code(cluster.submit_request(0, EvictionRequest{id})), EPERM);
  cluster.run_for(30s);
  EXPECT_NE(cluster.read_view().find_member(id), nullptr);
}

enum class UpgradeStep : uint8_t { kFinalize, kRollback, kJoinOfNewNode, kJoinOfOldNode };
enum class StepFault : uint8_t { kKill, kPause, kIsolate, kPowerLoss };

// Node 1 requests a version change. In the two join variants, node 2 joins during a finalize.
class FaultScenario {
 public:
  FaultScenario(UpgradeStep step, StepFault fault, size_t victim)
      : step_(step), fault_(fault), victim_(victim) {}

  // Injects the fault after `step_count` steps of the simulator, and repairs it after `duration`.
  // Returns false if the change ends before the fault.
  bool run(uint64_t step_count, Duration duration) {
    start_change();
    run_checked([&] { return step_count-- == 0 || result_; }, 60s);
    if (result_) {
      return false;
    }
    set_fault(true);
    run_checked([] { return false; }, duration);
    set_fault(false);
    run_checked([&] { return has_converged(); }, 120s);
    check_outcome();
    return true;
  }

 private:
  void start_change() {
    if (step_ == UpgradeStep::kJoinOfOldNode) {
      cluster_.get_node(2).options.supported_versions = {kOld};
    }
    ASSERT_OK(cluster_.join_node(0));
    ASSERT_OK(cluster_.join_node(1));
    cluster_.start_node(2);
    if (step_ == UpgradeStep::kFinalize || step_ == UpgradeStep::kRollback) {
      ASSERT_TRUE(cluster_.wait_for_members({0, 1, 2}, 10s));
    }
    if (step_ == UpgradeStep::kRollback) {
      ASSERT_OK(cluster_.change_version(0, kNew));
    }
    TestNode& requester = cluster_.get_node(1);
    requester.tasks.spawn(
        store_result(requester.get_membership().submit_request(VersionChangeRequest{target_}),
                     result_, finished_));
  }

  void run_checked(const std::function<bool()>& condition, Duration timeout) {
    const auto is_finished = [&] {
      cluster_.check_one_active_version();
      return condition() || testing::Test::HasFailure();
    };
    cluster_.get_simulator().run_until(is_finished, timeout);
  }

  void set_fault(bool is_active) {
    const auto set_killed = [&](size_t index) {
      is_active ? cluster_.kill_node(index) : cluster_.start_node(index);
      is_requester_killed_ |= index == 1;
    };
    switch (fault_) {
      case StepFault::kKill:
        set_killed(victim_);
        break;
      case StepFault::kPause:
        cluster_.get_node(victim_).process.set_paused(is_active);
        break;
      case StepFault::kIsolate:
        cluster_.set_isolated(victim_, is_active);
        break;
      case StepFault::kPowerLoss:  // The victim boots first.
        for (size_t offset = 0; offset < 3; ++offset) {
          set_killed((victim_ + offset) % 3);
        }
        if (is_active) {
          cluster_.get_disk().inject_power_loss();
        }
        break;
    }
  }

  bool has_converged() {
    if (!cluster_.get_node(0).is_joined() || !(result_ || is_requester_killed_)) {
      return false;
    }
    const View& view = cluster_.get_view(0);
    const bool is_refused = step_ == UpgradeStep::kJoinOfOldNode && view.active_version == kNew;
    const size_t member_count = is_refused ? 2 : 3;
    for (size_t index = 1; index < member_count; ++index) {
      if (!cluster_.get_node(index).is_joined() || cluster_.get_view(index).epoch != view.epoch) {
        return false;
      }
    }
    return view.members.size() == member_count && view.recoveries.empty() &&
           !cluster_.is_changing_version();
  }

  void check_outcome() {
    ASSERT_TRUE(has_converged());
    EXPECT_EQ(probes_.get_count("rpc.malformed_message"), 0);
    const ProtocolVersion version = cluster_.read_view().active_version;
    if (result_ && *result_) {
      EXPECT_EQ(version, target_);
    }
    const bool is_blocked = step_ == UpgradeStep::kJoinOfOldNode && version == kOld;
    EXPECT_EQ(get_error_code(cluster_.change_version(0, target_)), is_blocked ? EPERM : 0);
  }

  UpgradeStep step_;
  StepFault fault_;
  size_t victim_;
  ProtocolVersion target_ = step_ == UpgradeStep::kRollback ? kOld : kNew;
  ProbeCounter probes_;
  std::optional<Result<>> result_;
  WaitQueue finished_;
  bool is_requester_killed_ = false;
  VersionCluster cluster_{{.rejoins = true}};
};

class VersionFaultTest : public testing::TestWithParam<std::tuple<UpgradeStep, StepFault>> {};

INSTANTIATE_TEST_SUITE_P(
    EveryStep, VersionFaultTest,
    testing::Combine(testing::Values(UpgradeStep::kFinalize, UpgradeStep::kRollback,
                                     UpgradeStep::kJoinOfNewNode, UpgradeStep::kJoinOfOldNode),
                     testing::Values(StepFault::kKill, StepFault::kPause, StepFault::kIsolate,
                                     StepFault::kPowerLoss)));

TEST_P(VersionFaultTest, LeavesOneActiveVersion) {
  const auto [step, fault] = GetParam();
  for (const size_t victim : {0, 1, 2}) {
    uint64_t step_count = 0;
    for (bool has_fault = true; has_fault; ++step_count) {
      SCOPED_TRACE(fmt::format("node {} after {} steps", victim, step_count));
      // The first duration causes at most a suspicion, and the second an eviction.
      has_fault = FaultScenario(step, fault, victim).run(step_count, 1s) &&
                  FaultScenario(step, fault, victim).run(step_count, 17s);
      ASSERT_FALSE(HasFailure());
    }
    EXPECT_GT(step_count, 20);
  }
}

}  // namespace
}  // namespace rollfs
