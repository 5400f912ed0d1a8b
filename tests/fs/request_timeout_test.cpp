// Calls that wait for the disk or for a lock, until their timeout or the death of their caller.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

constexpr Duration kRequestTimeout = 30s;

// The parameter is the number of nodes.
class DiskOutageTest : public FilesystemTest, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    start_cluster({.node_count = GetParam(),
                   .disk = {.size = 2 * kGiB},
                   .frontend = {.request_timeout = kRequestTimeout}});
    file_ = get_node(0).create_file("/file").value();
  }

  Task<Result<>> write_data() {
    return get_node(0).get_mount().write(file_, 0, as_bytes("data"), {});
  }

  void expect_timeout() {
    cluster_->advance_clock(Timeouts().lease);  // A write that has started fails at the eviction.
    PendingCall write(get_node(0), write_data());
    cluster_->advance_clock(kRequestTimeout - 1s);
    EXPECT_FALSE(write.is_finished());
    cluster_->advance_clock(2s);
    ASSERT_TRUE(write.is_finished());
    EXPECT_EQ(get_error_code(write.wait_for_result()), EIO);
  }

  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(NodeCount, DiskOutageTest, testing::Values(1, 2, 3, 12),
                         testing::PrintToStringParamName());

TEST_P(DiskOutageTest, OutageOfTheWholeDiskFailsNoCall) {
  cluster_->get_disk().set_disk_lost(true);
  PendingCall started_write(get_node(0), write_data());
  PendingCall waiting_write(get_node(0), write_data(), /*delay=*/10s);
  cluster_->advance_clock(10 * kRequestTimeout);
  EXPECT_FALSE(started_write.is_finished() || waiting_write.is_finished());
  cluster_->get_disk().set_disk_lost(false);
  EXPECT_OK(started_write.wait_for_result());
  EXPECT_OK(waiting_write.wait_for_result());
}

class ClusterDiskOutageTest : public DiskOutageTest {};

INSTANTIATE_TEST_SUITE_P(NodeCount, ClusterDiskOutageTest, testing::Values(2, 3, 12),
                         testing::PrintToStringParamName());

TEST_P(ClusterDiskOutageTest, DeathOfAnotherNodeDuringTheOutageFailsNoCall) {
  cluster_->get_disk().set_disk_lost(true);
  PendingCall write(get_node(0), write_data());
  get_node(1).kill();
  cluster_->advance_clock(3 * kRequestTimeout);
  cluster_->get_disk().set_disk_lost(false);
  EXPECT_OK(write.wait_for_result());
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(ClusterDiskOutageTest, NodeThatAloneHasLostTheDiskFailsCalls) {
  cluster_->get_disk().set_disk_lost(true, get_node(0).get_host());
  expect_timeout();
  expect_timeout();
  cluster_->get_disk().set_disk_lost(false, get_node(0).get_host());
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(ClusterDiskOutageTest, NodeWhosePeersWereRestartedAtOnceFailsCalls) {
  cluster_->get_disk().set_disk_lost(true, get_node(0).get_host());
  for (size_t index = 1; index < GetParam(); ++index) {
    get_node(index).kill();
  }
  ASSERT_OK(get_node(1).start());
  cluster_->advance_clock(3 * kRequestTimeout);
  expect_timeout();
  cluster_->get_disk().set_disk_lost(false, get_node(0).get_host());
  ASSERT_OK(cluster_->wait_until_stable());
}

class LargeClusterDiskOutageTest : public DiskOutageTest {};

INSTANTIATE_TEST_SUITE_P(NodeCount, LargeClusterDiskOutageTest, testing::Values(16));

// The last node is not in the sample of node 0.
TEST_P(LargeClusterDiskOutageTest, NodeThatWasEvictedWithItsWholeSampleFailsCalls) {
  const auto set_disks_lost = [this](bool is_lost) {
    cluster_->set_node_isolated(GetParam() - 1, is_lost);
    for (size_t index = 0; index + 1 < GetParam(); ++index) {
      cluster_->get_disk().set_disk_lost(is_lost, get_node(index).get_host());
    }
  };
  set_disks_lost(true);
  cluster_->advance_clock(3 * kRequestTimeout);
  ASSERT_EQ(get_node(GetParam() - 1).get_status().view->members.size(), 1);
  expect_timeout();
  set_disks_lost(false);
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(ClusterDiskOutageTest, NodeWithoutDiskAndNetworkFailsCalls) {
  cluster_->get_disk().set_disk_lost(true, get_node(0).get_host());
  cluster_->set_node_isolated(0, true);
  expect_timeout();
  cluster_->get_disk().set_disk_lost(false, get_node(0).get_host());
  cluster_->set_node_isolated(0, false);
  ASSERT_OK(cluster_->wait_until_stable());
}

// A change that is reported as interrupted must not take effect later, when the lock arrives.
class KilledCallerTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3});
    ASSERT_OK(get_node(1).write_file("/file", "old"));
    file_ = get_node(0).open_file("/file").value();
    cluster_->advance_clock(2s);
    // Node 1 takes the locks of the file and of its directory.
    ASSERT_OK(get_node(1).write_file("/file", "old"));
    ASSERT_OK(get_node(1).write_file("/other", "old"));
    mode_ = get_node(1).get_attributes("/file").value().mode;
    get_node(1).set_paused(true);
  }

  template <typename T>
  void expect_no_effect(Task<Result<T>> task) {
    PendingCall call(get_node(0), std::move(task));
    TaskScope killer(get_node(0).get_loop());
    cluster_->advance_clock(100ms);
    killer.spawn(get_node(0).get_mount().kill_callers());
    EXPECT_EQ(get_error_code(call.wait_for_result()), EINTR);
    EXPECT_EQ(probes_.get_count("frontend.request_abandoned"), 1);

    get_node(1).set_paused(false);
    cluster_->advance_clock(10s);
    EXPECT_THAT(get_node(2).list_directory("/").value(), testing::ElementsAre("file", "other"));
    EXPECT_TRUE(has_content(get_node(2).read_file("/file"), "old"));
    EXPECT_EQ(get_node(2).get_attributes("/file").value().mode, mode_);
  }

  SimulatedMount& get_mount() { return get_node(0).get_mount(); }

  InodeId file_;
  uint32_t mode_ = 0;
};

TEST_F(KilledCallerTest, Write) {
  expect_no_effect(get_mount().write(file_, 0, as_bytes("new"), {}));
}

TEST_F(KilledCallerTest, Truncation) {
  expect_no_effect(get_mount().set_attributes(file_, {.size = 0}));
}

TEST_F(KilledCallerTest, ChangeOfPermissions) {
  expect_no_effect(get_mount().set_attributes(file_, {.permissions = 0400}));
}

TEST_F(KilledCallerTest, Creation) {
  expect_no_effect(get_mount().create(kRootInode, "new", {.mode = S_IFREG | 0644}));
}

TEST_F(KilledCallerTest, Unlink) { expect_no_effect(get_mount().unlink(kRootInode, "file")); }

TEST_F(KilledCallerTest, Rename) {
  expect_no_effect(get_mount().rename(kRootInode, "file", kRootInode, "new", RenameMode::kReplace));
}

}  // namespace
}  // namespace rollfs
