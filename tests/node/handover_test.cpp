// Live upgrades of simulated nodes. ClusterSimulationTest adds load and random faults.
#include <sys/stat.h>

#include <fstream>

#include "node/handover_format.h"
#include "sim_cluster/saved_node_state.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr size_t kNodeCount = 3;
constexpr FileLock kExclusiveLock{{10, 19}, FileLockMode::kExclusive, 7, 55};

// The parameter is the index of the upgraded node. Node 0 is the coordinator, and masters no shard.
class HandoverTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.start_all_nodes());
    ASSERT_OK(cluster_.wait_until_stable());
  }

  static Result<> try_lock(SimulatedNode& node, InodeId file) {
    return node.run_task(node.get_mount().get_file_locks().set_lock({file.number}, kExclusiveLock,
                                                                    FileLockWait::kNonBlocking));
  }

  void start_waiting_on_peer(InodeId file) {
    peer_.get_mount().spawn_file_lock_task(
        store_result(peer_.get_mount().get_file_locks().set_lock({file.number}, kExclusiveLock,
                                                                 FileLockWait::kBlocking),
                     peer_grant_, peer_granted_));
  }

  // Returns an open file without a name, whose data only the cache of `node_` has.
  InodeId create_scratch_file(std::string_view data) {
    const InodeId file = node_.create_file("/scratch").value();
    EXPECT_OK(node_.unlink_file("/scratch"));
    EXPECT_OK(node_.write_data(file, 0, data));
    return file;
  }

  InodeId create_temporary_file() {
    return node_
        .run_task(node_.get_mount().create_temporary_file(kRootInode, {.mode = S_IFREG | 0600}))
        ->attributes.id;
  }

  std::optional<Result<>> peer_grant_;
  WaitQueue peer_granted_;
  SimulatedCluster cluster_{{.node_count = kNodeCount}};
  SimulatedNode& node_ = cluster_.get_node(GetParam());
  SimulatedNode& peer_ = cluster_.get_node((GetParam() + 1) % kNodeCount);
};

INSTANTIATE_TEST_SUITE_P(Node, HandoverTest, testing::Range<size_t>(0, 2),
                         testing::PrintToStringParamName());

TEST_P(HandoverTest, ContinuesTheIncarnationWithoutANewView) {
  cluster_.advance_clock(5s);
  const NodeStatus before = node_.get_status();
  const Duration start_time = cluster_.get_simulator().get_elapsed_time();
  ASSERT_OK(node_.upgrade());
  EXPECT_LT(cluster_.get_simulator().get_elapsed_time() - start_time, 50ms);
  cluster_.advance_clock(60s);
  const NodeStatus after = node_.get_status();
  EXPECT_EQ(after.id, before.id);
  EXPECT_EQ(after.view->epoch, before.view->epoch);
  EXPECT_EQ(after.is_coordinator, before.is_coordinator);
  EXPECT_EQ(node_.get_mount().get_detach_count(), 0);
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(HandoverTest, KeepsUnlinkedFilesUntilTheirLastClose) {
  const InodeId scratch = create_scratch_file("only in the cache");
  ASSERT_OK(peer_.write_file("/shared", "unlinked by the peer"));
  const InodeId shared = node_.open_file("/shared").value();
  ASSERT_OK(peer_.unlink_file("/shared"));
  cluster_.advance_clock(1s);

  ASSERT_OK(node_.upgrade());
  cluster_.advance_clock(120s);
  EXPECT_EQ(node_.read_data(scratch, 0, 100).value(), "only in the cache");
  EXPECT_EQ(node_.read_data(shared, 0, 100).value(), "unlinked by the peer");
  const auto count_orphans = [&] {
    return node_.get_status().filesystem.orphan_count + peer_.get_status().filesystem.orphan_count;
  };
  EXPECT_EQ(count_orphans(), 2);
  node_.close_file(scratch);
  node_.close_file(shared);
  EXPECT_TRUE(cluster_.wait_until([&] { return count_orphans() == 0; }, 1s));
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(HandoverTest, LinksATemporaryFileOfThePredecessor) {
  const InodeId file = create_temporary_file();
  ASSERT_OK(node_.write_data(file, 0, "frame"));
  ASSERT_OK(node_.upgrade());
  ASSERT_OK(node_.run_task(node_.get_mount().link(file, kRootInode, "frame")));
  EXPECT_EQ(peer_.read_file("/frame").value(), "frame");
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(HandoverTest, KeepsFileLocksAndWakesTheirWaiters) {
  const InodeId file = node_.create_file("/locked").value();
  ASSERT_OK(try_lock(node_, file));
  start_waiting_on_peer(file);
  cluster_.advance_clock(1s);

  ASSERT_OK(node_.upgrade());
  cluster_.advance_clock(10s);
  EXPECT_FALSE(peer_grant_.has_value());
  EXPECT_EQ(get_error_code(try_lock(cluster_.get_node((GetParam() + 2) % kNodeCount), file)),
            EAGAIN);
  node_.get_mount().get_file_locks().release_owner({file.number}, kExclusiveLock.owner);
  EXPECT_TRUE(cluster_.wait_until([&] { return peer_grant_ && peer_grant_->has_value(); }, 100ms));
}

TEST_P(HandoverTest, InvalidatesWhatThePredecessorGaveTheKernel) {
  ASSERT_OK(node_.create_directory("/directory"));
  const InodeId directory = node_.open_file("/directory").value();
  const InodeId file = node_.create_file("/file").value();
  ASSERT_OK(node_.get_attributes(directory));
  ASSERT_OK(node_.upgrade());
  KernelCacheCalls& calls = node_.get_mount().get_kernel_cache_calls() = {};

  ASSERT_OK(peer_.write_file("/file", "changed"));
  ASSERT_OK(peer_.write_file("/directory/new", ""));
  EXPECT_THAT(calls.invalidated_attributes, Contains(file));
  EXPECT_THAT(calls.invalidated_pages, Contains(file));
  EXPECT_THAT(calls.invalidated_attributes, Contains(directory));
  ASSERT_OK(peer_.rename_file("/directory", "/renamed"));
  EXPECT_THAT(calls.revoked_names, Contains(directory));
}

TEST_P(HandoverTest, PublishesTheTimeOfASharedDirectory) {
  const ProbeCounter probes;
  for (int index = 0; probes.get_count("fs.directory_shared") == 0; ++index) {
    ASSERT_OK((index % 2 == 0 ? node_ : peer_).write_file(fmt::format("/{}", index), ""));
  }
  cluster_.advance_clock(2s);
  ASSERT_OK(node_.write_file("/last", ""));
  const Timestamp time = node_.get_attributes(kRootInode)->modification_time;
  ASSERT_OK(node_.upgrade());
  cluster_.advance_clock(1s);
  EXPECT_EQ(peer_.get_attributes(kRootInode)->modification_time, time);
}

TEST_P(HandoverTest, KeepsServingAfterAFailedSuccessor) {
  const InodeId scratch = create_scratch_file("data");
  node_.get_options().supported_versions = {{9, 0}};
  const Result<> refused = node_.upgrade();
  ASSERT_EQ(get_error_code(refused), EPROTONOSUPPORT);
  EXPECT_THAT(refused.error().to_string(), HasSubstr("9.0"));
  node_.get_options().supported_versions = {};
  EXPECT_EQ(get_error_code(node_.upgrade([](SavedState& /*state*/) { return false; })), ECANCELED);

  cluster_.advance_clock(60s);
  EXPECT_EQ(node_.get_mount().get_detach_count(), 0);
  EXPECT_EQ(node_.read_data(scratch, 0, 100).value(), "data");
  EXPECT_OK(node_.write_file("/file", "written"));
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(HandoverTest, ContinuesSessionsOnPreparedConnections) {
  const ProbeCounter probes;
  ASSERT_OK(node_.upgrade());
  EXPECT_GT(probes.get_count("rpc.prepared_connection_used"), 0);
}

TEST_P(HandoverTest, ReleasesIdleLocksOfALargeState) {
  const InodeId scratch = create_scratch_file("data");
  for (size_t index = 0; index < 1500; ++index) {
    ASSERT_OK(node_.write_file(fmt::format("/{}", index), ""));
  }
  ASSERT_GT(node_.get_status().locks.cached_lock_count, 3000);
  ASSERT_OK(node_.upgrade());
  EXPECT_LT(node_.get_status().locks.cached_lock_count, 1500);
  EXPECT_EQ(node_.read_data(scratch, 0, 100).value(), "data");
  EXPECT_EQ(peer_.list_directory("/")->size(), 1500);
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(HandoverTest, UpgradesTheOnlyMember) {
  for (size_t offset = 1; offset < kNodeCount; ++offset) {
    ASSERT_OK(cluster_.get_node((GetParam() + offset) % kNodeCount).stop());
  }
  const InodeId scratch = create_scratch_file("data");
  ASSERT_OK(node_.upgrade());
  ASSERT_OK(peer_.start());
  EXPECT_EQ(node_.read_data(scratch, 0, 100).value(), "data");
  EXPECT_OK(cluster_.run_fsck());
}

enum class StepFault : uint8_t { kKill, kPause, kIsolate };

// Injects the fault after `step_count` steps of the simulator. Returns the interrupted step.
HandoverStep run_interrupted_upgrade(size_t upgraded_index, size_t victim_index, StepFault fault,
                                     uint64_t step_count) {
  SimulatedCluster cluster({.node_count = kNodeCount});
  SimulatedNode& node = cluster.get_node(upgraded_index);
  SimulatedNode& victim = cluster.get_node(victim_index);
  EXPECT_OK(cluster.start_all_nodes());
  EXPECT_OK(node.write_file("/file", "before"));
  std::optional<Result<>> result;
  WaitQueue finished;
  TaskScope upgrade(node.get_loop());
  upgrade.spawn_inline(store_result(node.run_upgrade(), result, finished));
  cluster.get_simulator().run_until([&] { return result || step_count-- == 0; }, 1s);
  const HandoverStep step = node.get_handover_step();

  if (fault == StepFault::kKill && &victim == &node) {
    upgrade.cancel_all();
  }
  if (fault == StepFault::kKill) {
    victim.kill();
  }
  victim.set_paused(fault == StepFault::kPause);
  cluster.set_node_isolated(victim_index, fault == StepFault::kIsolate);
  cluster.advance_clock(22s);
  victim.set_paused(false);
  cluster.set_node_isolated(victim_index, false);

  EXPECT_OK(cluster.start_all_nodes());
  EXPECT_TRUE(cluster.wait_until([&] { return upgrade.get_task_count() == 0; }, 30s));
  EXPECT_OK(cluster.wait_until_stable());
  for (size_t index = 0; index < kNodeCount; ++index) {
    const std::string expected = index == 0 ? "before" : fmt::format("after {}", index - 1);
    EXPECT_EQ(cluster.get_node(index).read_file("/file").value_or("error"), expected);
    EXPECT_OK(cluster.get_node(index).write_file("/file", fmt::format("after {}", index)));
  }
  EXPECT_OK(cluster.run_fsck());
  return step;
}

// The parameters are the upgraded node, the victim and the fault.
class HandoverFaultTest : public testing::TestWithParam<std::tuple<size_t, size_t, StepFault>> {};

INSTANTIATE_TEST_SUITE_P(
    All, HandoverFaultTest,
    testing::Combine(testing::Range<size_t>(0, 2), testing::Range<size_t>(0, 3),
                     testing::Values(StepFault::kKill, StepFault::kPause, StepFault::kIsolate)));

TEST_P(HandoverFaultTest, SurvivesAFaultAtEveryStep) {
  const auto [upgraded_index, victim_index, fault] = GetParam();
  std::set<HandoverStep> steps;
  for (uint64_t count = 0; !steps.contains(HandoverStep::kNone) && !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    steps.insert(run_interrupted_upgrade(upgraded_index, victim_index, fault, count));
  }
  EXPECT_THAT(steps, testing::IsSupersetOf(
                         {HandoverStep::kCheck, HandoverStep::kPrepare, HandoverStep::kContinue}));
}

using HandoverFormatTest = HandoverTest;

INSTANTIATE_TEST_SUITE_P(Node, HandoverFormatTest, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(HandoverFormatTest, ReproducesFormat2OfRelease120) {
  cluster_.kill_all_nodes();
  const Bytes golden = read_golden_node_state(2);
  const Result<Bytes> reencoded = reencode_node_state(node_, 2, golden);
  ASSERT_OK(reencoded);
  EXPECT_TRUE(*reencoded == golden);
}

TEST_P(HandoverFormatTest, RejectsTruncatedState) {
  cluster_.kill_all_nodes();
  for (const uint32_t format : kHandoverFormats) {
    const Bytes state = read_golden_node_state(format);
    for (size_t cut_size = 1; cut_size < state.size(); cut_size += 1 + (cut_size / 16)) {
      Bytes truncated = state;
      truncated.resize(state.size() - cut_size);
      EXPECT_FALSE(reencode_node_state(node_, format, truncated)) << format << ", " << cut_size;
    }
  }
}

// Run it once for a new format.
TEST_P(HandoverFormatTest, DISABLED_WritesTheGoldenBytes) {
  create_scratch_file("data");
  create_temporary_file();
  const InodeId file = node_.create_file("/locked").value();
  ASSERT_OK(try_lock(node_, file));
  for (int index = 0; index < 40; ++index) {
    ASSERT_OK(cluster_.get_node(index % kNodeCount).write_file(fmt::format("/{}", index), "data"));
  }
  start_waiting_on_peer(file);
  Bytes state;
  ASSERT_OK(node_.upgrade([&](SavedState& saved) {
    state = saved.bytes;
    return true;
  }));
  cluster_.kill_all_nodes();
  const uint32_t format = kHandoverFormats.back();
  std::ofstream(get_golden_node_state_path(format), std::ios::binary)
      << as_text(reencode_node_state(node_, format, state).value());
}

}  // namespace
}  // namespace rollfs
