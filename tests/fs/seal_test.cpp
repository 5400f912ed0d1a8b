// Seals against writers on other nodes, and across failures.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using enum SealState;

class SealTest : public SeededFilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam()});
    create_shared_file("/file");
  }

  void create_shared_file(std::string_view path) {
    ASSERT_OK(get_node(0).write_file(path, "data"));
    for (size_t index = 0; index < 3; ++index) {
      file_ = require_value(get_node(index).open_file(path));
    }
  }

  void create_file_in_marked_tree() {
    file_ = kRootInode;
    ASSERT_EQ(change_seal(1, kOnClose), 0);
    ASSERT_OK(get_node(2).create_directory("/directory"));
    create_shared_file("/directory/file");
  }

  SimulatedMount& get_mount(size_t index) { return get_node(index).get_mount(); }
  Filesystem& get_filesystem(size_t index) { return get_mount(index).get_filesystem(); }

  // These two return the errno.
  int change_seal(size_t index, SealState state = kSealed) {
    return get_error_code(
        get_node(index).run_task(get_filesystem(index).change_seal(file_, {state})));
  }
  int open_for_writing(size_t index) {
    return get_error_code(
        get_node(index).run_task(get_mount(index).open_descriptor(file_, DescriptorMode::kWrite)));
  }

  SealState read_seal(size_t index) {
    cluster_->advance_clock(100ms);
    return require_value(get_node(index).run_task(get_filesystem(index).read_seal(file_)));
  }

  void lose_stores_of_node_1() {
    ASSERT_OK(get_node(1).run_task(get_filesystem(1).pin_file(file_)));
    ASSERT_OK(get_node(1).run_task(get_filesystem(1).record_write_intent(file_, 7, 0, 1)));
    kill_node(1);
  }

  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Seed, SealTest, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

TEST_P(SealTest, RefusesEachChangeOfTheData) {
  ASSERT_EQ(change_seal(0), 0);
  SimulatedNode& node = get_node(1);
  EXPECT_EQ(open_for_writing(1), EPERM);
  EXPECT_EQ(get_error_code(node.write_data(file_, 0, "x")), EPERM);
  EXPECT_EQ(get_error_code(node.append_data(file_, "x")), EPERM);
  EXPECT_EQ(get_error_code(node.truncate_file(file_, 0)), EPERM);
  EXPECT_EQ(get_error_code(
                node.run_task(get_mount(1).change_range(file_, {.size = 1, .zeroes_data = true}))),
            EPERM);
  const std::array runs{PageRun{0, {Buffer::copy_from(as_bytes(std::string_view("x")))}}};
  EXPECT_EQ(get_error_code(node.run_task(get_filesystem(1).try_write_stores(file_, runs))), EPERM);
  EXPECT_EQ(change_seal(1, kNone), EPERM);
  EXPECT_EQ(change_seal(1), 0);
  ASSERT_OK(node.rename_file("/file", "/renamed"));
  EXPECT_TRUE(has_content(get_node(2).read_file("/renamed"), "data"));
  ASSERT_OK(node.unlink_file("/renamed"));
}

TEST_P(SealTest, CoversAFileThatExistsOnlyInTheCache) {
  file_ = require_value(get_node(0).create_file("/scratch"));
  ASSERT_OK(get_node(0).unlink_file("/scratch"));
  ASSERT_EQ(change_seal(0), 0);
  EXPECT_EQ(get_error_code(get_node(0).write_data(file_, 0, "x")), EPERM);
}

TEST_P(SealTest, RefusesForwardedWrites) {
  for (size_t count = 0; count < 20; ++count) {
    ASSERT_OK(get_node(count % 3).write_data(file_, 0, "d"));
  }
  ASSERT_GT(probes_.get_count("fs.forwarded_batch"), 0);
  ASSERT_EQ(change_seal(0), 0);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_error_code(get_node(index).write_data(file_, 0, "x")), EPERM);
  }
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), "data"));
}

TEST_P(SealTest, SurvivesAPowerLoss) {
  ASSERT_EQ(change_seal(0), 0);
  crash_and_restart_cluster();
  EXPECT_EQ(get_error_code(get_node(1).write_file("/file", "x")), EPERM);
}

TEST_P(SealTest, FailsWhileAnyNodeHasAWriter) {
  ASSERT_EQ(open_for_writing(1), 0);
  EXPECT_EQ(change_seal(1), ETXTBSY);
  EXPECT_EQ(change_seal(0), ETXTBSY);
  ASSERT_OK(get_node(0).upgrade());
  ASSERT_OK(get_node(1).upgrade());
  EXPECT_EQ(change_seal(0), ETXTBSY);
  get_mount(1).close_descriptors(file_);
  EXPECT_EQ(change_seal(0), 0);
}

TEST_P(SealTest, ExactlyOneOfASealAndAConcurrentOpenSucceeds) {
  std::set<bool> outcomes;
  for (int round = 0; round < 60; ++round) {
    create_shared_file(fmt::format("/{}", round));
    // The open of an executable file also waits for the execution lock.
    ASSERT_OK(get_node(round % 3).run_task(
        get_mount(round % 3).set_attributes(file_, {.permissions = 0755})));
    PendingCall<void> seal(get_node(0), get_filesystem(0).change_seal(file_, {}),
                           generate_delay(2ms));
    PendingCall<void> open(get_node(1), get_mount(1).open_descriptor(file_, DescriptorMode::kWrite),
                           generate_delay(2ms));
    const bool is_sealed = seal.wait_for_result().has_value();
    EXPECT_EQ(get_error_code(open.wait_for_result()), is_sealed ? EPERM : 0);
    outcomes.insert(is_sealed);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(SealTest, RefusesAFencedWriterAfterItsRejoin) {
  ASSERT_EQ(open_for_writing(1), 0);
  get_node(1).set_paused(true);
  ASSERT_EQ(change_seal(0), 0);
  get_node(1).set_paused(false);
  EXPECT_EQ(get_error_code(get_node(1).write_data(file_, 0, "x")), EPERM);
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), "data"));
}

TEST_P(SealTest, FailsUntilALossIsAcknowledged) {
  lose_stores_of_node_1();
  EXPECT_EQ(change_seal(0), EIO);
  EXPECT_EQ(get_error_code(get_node(0).synchronize_file(file_)), EIO);
  EXPECT_EQ(change_seal(0), 0);
}

TEST_P(SealTest, LastWritableCloseInTheClusterSeals) {
  create_file_in_marked_tree();
  ASSERT_EQ(open_for_writing(0), 0);
  ASSERT_EQ(open_for_writing(1), 0);
  get_mount(0).close_descriptors(file_);
  EXPECT_EQ(read_seal(2), kOnClose);
  ASSERT_OK(get_node(1).upgrade());
  get_mount(1).close_descriptors(file_);
  ASSERT_OK(get_node(1).upgrade());
  EXPECT_EQ(read_seal(2), kSealed);
}

TEST_P(SealTest, ConcurrentClosesSeal) {
  create_file_in_marked_tree();
  ASSERT_EQ(open_for_writing(0), 0);
  ASSERT_EQ(open_for_writing(1), 0);
  get_mount(0).close_descriptors(file_);
  get_mount(1).close_descriptors(file_);
  EXPECT_EQ(read_seal(2), kSealed);
}

TEST_P(SealTest, CloseSealsOnlyAfterTheWriteBackOfTheStores) {
  create_file_in_marked_tree();
  ASSERT_EQ(open_for_writing(0), 0);
  ASSERT_OK(get_node(0).run_task(get_filesystem(0).pin_file(file_)));
  get_mount(0).close_descriptors(file_);
  EXPECT_EQ(read_seal(0), kOnClose);
  ASSERT_OK(get_node(0).write_data(file_, 0, "x"));
  get_filesystem(0).unpin_file(file_);
  EXPECT_EQ(read_seal(1), kSealed);
}

TEST_P(SealTest, CloseSealsNoFileWithALossUntilItIsRewritten) {
  create_file_in_marked_tree();
  lose_stores_of_node_1();
  const auto reopen_file = [this] {
    EXPECT_EQ(open_for_writing(0), 0);
    get_mount(0).close_descriptors(file_);
    return read_seal(2);
  };
  EXPECT_EQ(reopen_file(), kOnClose);
  ASSERT_OK(get_node(0).run_task(get_filesystem(0).acknowledge_data_loss(file_)));
  EXPECT_EQ(reopen_file(), kOnClose);
  ASSERT_OK(get_node(0).truncate_file(file_, 0));
  EXPECT_EQ(reopen_file(), kSealed);
}

}  // namespace
}  // namespace rollfs
