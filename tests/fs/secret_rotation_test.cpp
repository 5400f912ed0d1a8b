#include "fs/filesystem_fixture.h"
#include "node/incarnation.h"
#include "rpc/handshake.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

Task<Result<>> rotate_secret(SimulatedNode& node) {
  return node.get_daemon().find_incarnation()->get_rotation().rotate_secret();
}

// The parameter is the disk format at the creation of the volume.
class SecretRotationTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override { ASSERT_OK(cluster_.start_all_nodes()); }

  SimulatedNode& get_node(size_t index) { return cluster_.get_node(index); }
  Result<> run_rotation(size_t index) {
    return get_node(index).run_task(rotate_secret(get_node(index)));
  }

  Superblock read_stored_superblock() {
    return decode_superblock(cluster_.get_disk().read_image(0, kSuperblockSize)).value();
  }

  int connect_to_member(const Member& member, const Secret& secret) {
    SimulatedProcess& process = cluster_.get_tool_process();
    return get_error_code(cluster_.get_simulator().run_task(
        process, connect_to_peer(process.get_environment(), {secret}, {member.host, member.port})));
  }

  void expect_rotated_secret() {
    ASSERT_OK(cluster_.wait_until_stable());
    const Superblock stored = read_stored_superblock();
    EXPECT_FALSE(stored.rotation.other_secret);
    const std::shared_ptr<const View> view = get_node(0).get_status().view;
    for (const Member& member : view->members) {
      EXPECT_EQ(connect_to_member(member, old_secret_), EACCES);
      EXPECT_EQ(connect_to_member(member, stored.secret), 0);
    }
    old_secret_ = stored.secret;
    exchange_file();
  }

  void exchange_file() {
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_OK(get_node(index).write_file("/file", std::to_string(index)));
      ASSERT_EQ(get_node((index + 1) % 3).read_file("/file"), std::to_string(index));
    }
  }

  SimulatedCluster cluster_{{.disk = {.size = kGiB}, .format = GetParam()}};
  Secret old_secret_ = cluster_.get_superblock().secret;
};

INSTANTIATE_TEST_SUITE_P(Formats, SecretRotationTest, testing::Values(1, 2));

TEST_P(SecretRotationTest, FailsNoCallAndEvictsNoNode) {
  for (size_t index = 0; index < 3; ++index) {
    PendingCall call(get_node(index), rotate_secret(get_node(index)));
    while (!call.is_finished()) {
      ASSERT_NO_FATAL_FAILURE(exchange_file());
    }
    ASSERT_OK(call.wait_for_result());
    expect_rotated_secret();
    EXPECT_EQ(get_node(index).get_status().rejoin_count, 0);
  }
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(SecretRotationTest, TwoNodesRotateAtOnce) {
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    PendingCall call(get_node(1), rotate_secret(get_node(1)), delay);
    ASSERT_OK(run_rotation(2));
    ASSERT_OK(call.wait_for_result());
    expect_rotated_secret();
  }
}

// The steps are shorter than a disk write, so one ends between the two copies of the superblock.
TEST_P(SecretRotationTest, AnotherNodeFinishesItAfterACrashAtAnyTime) {
  bool is_finished = false;
  for (Duration delay = 0ms; !is_finished; delay += 400us) {
    {
      const PendingCall call(get_node(1), rotate_secret(get_node(1)));
      cluster_.advance_clock(delay);
      is_finished = call.is_finished();
    }
    get_node(1).kill();
    ASSERT_OK(get_node(1).start());
    ASSERT_OK(cluster_.wait_until_stable());
    ASSERT_OK(get_node(2).upgrade());
    ASSERT_NO_FATAL_FAILURE(exchange_file());
    ASSERT_OK(run_rotation(2));
    ASSERT_NO_FATAL_FAILURE(expect_rotated_secret());
  }
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(SecretRotationTest, NodeThatWaitsToRejoinFollowsIt) {
  cluster_.set_node_isolated(2, true);
  cluster_.advance_clock(30s);
  ASSERT_FALSE(get_node(2).is_serving());
  ASSERT_OK(run_rotation(1));
  cluster_.set_node_isolated(2, false);
  ASSERT_OK(cluster_.wait_until_stable(20s));
  expect_rotated_secret();
}

TEST_P(SecretRotationTest, WaitsForTheEvictionOfAPausedMember) {
  get_node(2).set_paused(true);
  ASSERT_OK(run_rotation(1));
  EXPECT_EQ(get_node(1).get_status().view->members.size(), 2);
  get_node(2).set_paused(false);
  ASSERT_TRUE(cluster_.wait_until([&] { return get_node(2).get_status().rejoin_count > 0; }, 30s));
  expect_rotated_secret();
}

TEST_P(SecretRotationTest, ContinuesAfterARollback) {
  {
    const PendingCall call(get_node(1), rotate_secret(get_node(1)));
    while (!read_stored_superblock().rotation.other_secret) {
      cluster_.advance_clock(100us);
    }
  }
  get_node(1).kill();
  ASSERT_OK(cluster_.wait_until_stable());
  ASSERT_OK(get_node(0).change_version(kProtocol13));
  ASSERT_OK(run_rotation(0));
  EXPECT_FALSE(read_stored_superblock().rotation.other_secret);
}

}  // namespace
}  // namespace rollfs
