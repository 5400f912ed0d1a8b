// The references of a node that rejoins while it cannot read inodes.
#include "fs/filesystem_fixture.h"
#include "sim_cluster/bad_sector_device.h"

namespace rollfs {
namespace {

class RejoinReferenceTest : public FilesystemTest {
 protected:
  static constexpr size_t kFileCount = 20;

  void SetUp() override {
    start_cluster({.node_count = 3});
    ASSERT_OK(get_node(1).stop());
    auto& open_disk = get_node(1).get_options().open_disk;
    open_disk = [this, open_disk] { return add_bad_sectors(open_disk(), unreadable_offsets_); };
    ASSERT_OK(get_node(1).start());
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(get_node(0).write_file(get_path(index), get_path(index)));
      files_.push_back(get_node(1).open_file(get_path(index)).value());
    }
    // Otherwise the inodes would arrive in the values of their locks, without a read.
    ASSERT_OK(get_node(0).stop());
    ASSERT_OK(get_node(2).stop());
    ASSERT_OK(get_node(0).start());
    ASSERT_OK(cluster_->fence_node(1));
    for (const InodeId file : files_) {
      unreadable_offsets_.insert(cluster_->get_superblock().get_record_offset(file.number));
    }
    get_node(1).set_paused(false);
    ASSERT_TRUE(cluster_->wait_until(
        [&] { return probes_.get_count("frontend.reference_retried") > 0; }, 60s));
  }

  static std::string get_path(size_t index) { return fmt::format("/{}", index); }

  void unlink_files() {
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(get_node(0).unlink_file(get_path(index)));
    }
    cluster_->advance_clock(kReclaimTimeout);
  }

  void read_and_close_files() {
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(has_content(get_node(1).read_data(files_[index], 0, kKiB), get_path(index)));
      get_node(1).close_file(files_[index]);
    }
  }

  bool wait_for_reclaim() {
    return cluster_->wait_until(
        [&] { return get_node(0).get_status().filesystem.orphan_count == 0; }, kReclaimTimeout);
  }

  std::vector<InodeId> files_;
  std::set<uint64_t> unreadable_offsets_;  // For node 1.
};

TEST_F(RejoinReferenceTest, RejoinWaitsForATransientError) {
  cluster_->advance_clock(1s);
  EXPECT_FALSE(get_node(1).is_serving());
  unreadable_offsets_.clear();
  ASSERT_OK(cluster_->wait_until_stable());
  unlink_files();
  read_and_close_files();
  EXPECT_TRUE(wait_for_reclaim());
}

TEST_F(RejoinReferenceTest, UnreadableInodeIsNotFreedAndBlocksNoOtherFile) {
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_OK(get_node(1).write_file("/other", "data"));
  EXPECT_EQ(get_error_code(get_node(1).upgrade()), EBUSY);
  EXPECT_TRUE(std::ranges::any_of(files_, [&](InodeId file) {
    return get_error_code(get_node(1).read_data(file, 0, kKiB)) == EIO;
  }));
  unlink_files();
  EXPECT_EQ(get_node(0).get_status().filesystem.orphan_count, kFileCount);

  unreadable_offsets_.clear();
  cluster_->advance_clock(5s);
  read_and_close_files();
  EXPECT_TRUE(wait_for_reclaim());
}

TEST_F(RejoinReferenceTest, UnreadableInodeIsFreedAfterItsLastClose) {
  ASSERT_OK(cluster_->wait_until_stable());
  unlink_files();
  for (const InodeId file : files_) {
    get_node(1).close_file(file);
  }
  EXPECT_TRUE(wait_for_reclaim());
}

}  // namespace
}  // namespace rollfs
