// Version changes of whole nodes, under load.
#include <set>

#include "node/fault_injector.h"
#include "node/history_checker.h"
#include "rpc/protocol_version.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "wal/log_reader.h"

namespace rollfs {
namespace {

constexpr ProtocolVersion kOld = kProtocol13;
constexpr ProtocolVersion kNew = kProtocol14;

// Runs `task` on the process of `node` after `delay`.
class DelayedCall {
 public:
  DelayedCall(SimulatedNode& node, Duration delay, Task<Result<>> task) : scope_(node.get_loop()) {
    scope_.spawn(run_task(node.get_loop(), delay, std::move(task)));
  }

  [[nodiscard]] bool is_done() const { return scope_.get_task_count() == 0; }
  [[nodiscard]] bool has_succeeded() const { return has_succeeded_; }

 private:
  Task<> run_task(EventLoop& loop, Duration delay, Task<Result<>> task) {
    co_await sleep_for(loop, delay);
    has_succeeded_ = (co_await task).has_value();
  }

  bool has_succeeded_ = false;
  TaskScope scope_;
};

class NodeVersionTest : public testing::TestWithParam<uint64_t> {
 protected:
  NodeVersionTest() {
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      cluster_.get_node(index).get_options().supported_versions = {kOld, kNew};
      if (GetParam() % 2 == 0) {
        cluster_.get_node(index).get_options().mount.mirror = MirrorScope::kAllShards;
      }
    }
  }

  size_t count_unapplied_updates(SimulatedNode& node) {
    SimulatedProcess& tool = cluster_.get_tool_process();
    const auto device = cluster_.get_disk().open_device(tool);
    return cluster_.get_simulator()
        .run_task(tool,
                  plan_replay({tool.get_environment().loop, *device, cluster_.get_superblock(),
                               node.get_status().id.value_or(NodeId{}).slot}))
        .value()
        .updates.size();
  }

  SimulatedCluster cluster_{{.node_count = 4, .seed = GetParam(), .initial_protocol = kOld}};
  SimulatedNode& first_ = cluster_.get_node(0);
  SimulatedNode& second_ = cluster_.get_node(1);
};

INSTANTIATE_TEST_SUITE_P(Seed, NodeVersionTest, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

TEST_P(NodeVersionTest, RollbackLeavesNoLogEntryOfTheNewerVersion) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(first_.change_version(kNew));
  ASSERT_OK(second_.write_file("/file", "data"));
  ASSERT_GT(count_unapplied_updates(second_), 0);
  ASSERT_OK(first_.change_version(kOld));
  EXPECT_EQ(count_unapplied_updates(second_), 0);
}

TEST_P(NodeVersionTest, OldAndNewNodesReplayEachOthersLogs) {
  ASSERT_OK(first_.start());
  ASSERT_OK(first_.change_version(kNew));
  ASSERT_OK(first_.write_file("/before", "new"));
  ASSERT_OK(first_.change_version(kOld));
  second_.get_options().supported_versions = {kOld};
  for (const auto& [writer, replayer] : {std::pair{&first_, &second_}, {&second_, &first_}}) {
    ASSERT_OK(replayer->start());
    ASSERT_OK(writer->write_file("/after", writer->get_host()));
    ASSERT_GT(count_unapplied_updates(*writer), 0);
    writer->kill();
    EXPECT_EQ(replayer->read_file("/after"), writer->get_host());
    EXPECT_EQ(replayer->read_file("/before"), "new");
  }
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(NodeVersionTest, LiveHandoverUpdatesTheViewInBothDirections) {
  first_.get_options().supported_versions = {kOld};
  second_.get_options().supported_versions = {kOld};
  ASSERT_OK(cluster_.start_all_nodes());
  const auto hand_over = [&](SimulatedNode& node, const std::vector<ProtocolVersion>& versions) {
    const std::optional<NodeId> id = node.get_status().id;
    node.get_options().supported_versions = versions;
    ASSERT_OK(node.upgrade());
    cluster_.advance_clock(100ms);
    const std::shared_ptr<const View> view = cluster_.get_node(3).get_status().view;
    ASSERT_EQ(node.get_status().id, id);
    EXPECT_EQ(view->find_member(id.value_or(NodeId{}))->supported_versions, versions);
    EXPECT_THAT(view->registered_nodes,
                testing::Contains(RegisteredNode{node.get_host(), versions}));
  };
  hand_over(first_, {kOld, kNew});  // The coordinator.
  EXPECT_EQ(get_error_code(first_.change_version(kNew)), EPERM);
  hand_over(second_, {kOld, kNew});
  ASSERT_OK(first_.change_version(kNew));

  second_.get_options().supported_versions = {kOld};
  EXPECT_EQ(get_error_code(second_.upgrade()), EPROTONOSUPPORT);
  ASSERT_OK(first_.change_version(kOld));
  hand_over(second_, {kOld});
  EXPECT_EQ(get_error_code(first_.change_version(kNew)), EPERM);
}

TEST(VersionRaceTest, EitherFinalizeOrHandoverToAnOldBinarySucceeds) {
  std::set<ProtocolVersion> final_versions;
  for (Duration offset = -20ms; offset < 20ms; offset += 500us) {
    SCOPED_TRACE(fmt::format("the finalize starts {} us after the handover", offset / 1us));
    SimulatedCluster cluster({.initial_protocol = kOld});
    for (size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_node(index).get_options().supported_versions = {kOld, kNew};
    }
    ASSERT_OK(cluster.start_all_nodes());
    SimulatedNode& requester = cluster.get_node(1);
    SimulatedNode& downgraded = cluster.get_node(2);
    downgraded.get_options().supported_versions = {kOld};

    DelayedCall finalize(requester, std::max<Duration>(offset, {}),
                         requester.run_version_change(kNew));
    DelayedCall handover(downgraded, std::max<Duration>(-offset, {}), downgraded.run_upgrade());
    ASSERT_TRUE(cluster.wait_until([&] { return finalize.is_done() && handover.is_done(); }, 60s));
    ASSERT_OK(cluster.wait_until_stable());

    const NodeStatus status = downgraded.get_status();
    EXPECT_NE(finalize.has_succeeded(), handover.has_succeeded());
    EXPECT_EQ(status.view->active_version, finalize.has_succeeded() ? kNew : kOld);
    EXPECT_EQ(status.rejoin_count, 0);
    final_versions.insert(status.view->active_version);
  }
  EXPECT_THAT(final_versions, testing::ElementsAre(kOld, kNew));
}

class LoadedVersionTest : public NodeVersionTest {
 protected:
  void SetUp() override {
    ASSERT_OK(first_.start());
    ASSERT_OK(Workload::create_shared_files(first_));
    ASSERT_OK(first_.stop());
    workload_.partitions = {{.name_count = 2, .name_length = 20},
                            {.name_count = 48, .name_length = 200}};
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      nodes_.emplace_back(workload_, cluster_.get_node(index), index, /*client_count=*/2);
    }
    ASSERT_TRUE(wait_for_recovery());
  }

  bool wait_for_recovery() {
    const auto has_recovered = [&] {
      faults_.heal_faults();
      return std::ranges::all_of(nodes_, &LoadedNode::is_serving) && cluster_.is_stable();
    };
    return cluster_.wait_until(has_recovered, 180s);
  }

  ProtocolVersion get_other_version() {
    return first_.get_status().view->active_version == kOld ? kNew : kOld;
  }

  uint64_t generate_below(uint64_t limit) {
    return cluster_.get_simulator().get_random().generate_below(limit);
  }

  void check_results() {
    std::ranges::for_each(nodes_, &LoadedNode::request_stop);
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return std::ranges::all_of(nodes_, &LoadedNode::is_down); }, 180s));
    EXPECT_THAT(workload_.violations, testing::IsEmpty());
    EXPECT_OK(check_history(workload_.history));
    EXPECT_EQ(probes_.get_count("rpc.malformed_message"), 0);
    EXPECT_OK(cluster_.run_fsck());
  }

  ProbeCounter probes_;
  Workload workload_{cluster_.get_simulator()};
  std::deque<LoadedNode> nodes_;
  FaultInjector faults_{cluster_, nodes_, workload_};
};

INSTANTIATE_TEST_SUITE_P(Seed, LoadedVersionTest, testing::Range<uint64_t>(1, 7),
                         testing::PrintToStringParamName());

TEST_P(LoadedVersionTest, DeliversMessagesInTransitAndEvictsNobody) {
  for (size_t round = 0; round < 8; ++round) {
    workload_.start_burst(300);
    ASSERT_OK(cluster_.get_node(round % 4).change_version(get_other_version()));
  }
  EXPECT_GT(probes_.get_count("dlm.message_of_previous_version"), 0);
  EXPECT_EQ(probes_.get_count("membership.suspected"), 0);
  EXPECT_EQ(probes_.get_count("node.rejoined"), 0);
  check_results();
}

TEST_P(LoadedVersionTest, KeepsItsPromisesWithAFaultDuringEachChange) {
  constexpr std::array kFaults = {Fault::kKillNode,         Fault::kCrashHost,
                                  Fault::kPauseNode,        Fault::kPartition,
                                  Fault::kOneWayPartition,  Fault::kRestartNode,
                                  Fault::kResetConnections, Fault::kSitePowerLoss};
  for (const Fault fault : kFaults) {
    workload_.start_burst(200);
    const DelayedCall request(second_, {}, second_.run_version_change(get_other_version()));
    // The fault strikes before, between or after the four votes, or during the drain.
    const uint64_t vote_count =
        probes_.get_count("membership.version_prepared") + generate_below(5);
    cluster_.get_simulator().run_until(
        [&] {
          return second_.get_status().is_changing_version &&
                 probes_.get_count("membership.version_prepared") >= vote_count;
        },
        30s);
    cluster_.advance_clock(Duration(generate_below(Duration(3ms).count())));
    faults_.inject_fault(fault, generate_below(nodes_.size()), {});
    cluster_.advance_clock(generate_below(2) == 0 ? 1s : 20s);
    ASSERT_TRUE(wait_for_recovery()) << get_fault_name(fault);
    ASSERT_TRUE(cluster_.wait_until([&] { return request.is_done(); }, 60s));
    ASSERT_TRUE(wait_for_recovery());
  }
  check_results();
}

}  // namespace
}  // namespace rollfs
