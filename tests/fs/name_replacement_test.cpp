// Calls on a name that other nodes keep removing and creating again.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

constexpr size_t kCallCount = 400;

class NameReplacementTest : public SeededFilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3, .seed = GetParam()});
    require_value(get_node(0).create_directory("/shared"));
    for (size_t index = 0; index < 3; ++index) {
      directory_ = require_value(get_node(index).open_file("/shared"));
    }
    share_directory("/shared");
  }

  void TearDown() override {
    is_stopped_ = true;
    for (PendingCall<void>& replacer : replacers_) {
      EXPECT_OK(replacer.wait_for_result());
    }
    replacers_.clear();
    SeededFilesystemTest::TearDown();
  }

  // Creates the name, and has nodes 0 and 1 replace it until the end of the test.
  void start_replacers(uint32_t file_type, size_t replacer_count = 4) {
    require_value(get_node(0).run_task(replace_name(get_node(0).get_mount(), "first", file_type)));
    for (size_t index = 0; index < replacer_count; ++index) {
      SimulatedNode& node = get_node(index % 2);
      replacers_.emplace_back(node,
                              run_replacer(node.get_mount(), std::to_string(index), file_type));
    }
  }

  // Expects that `make_call` succeeds each time, and races with a replacement at most once.
  void expect_bounded_retries(const std::function<Task<Result<Entry>>(Filesystem&)>& make_call) {
    SimulatedNode& node = get_node(2);
    for (size_t index = 0; index < kCallCount; ++index) {
      const ProbeCounter probes;
      // A slow link to the master of the inode lock lets a replacement overtake the call.
      cluster_->set_links_blocked({2}, {index % 2}, true);
      PendingCall call(node, make_call(node.get_mount()));
      cluster_->advance_clock(generate_delay(20ms));
      cluster_->set_links_blocked({2}, {index % 2}, false);
      const Entry entry = require_value(call.wait_for_result());
      node.get_mount().drop_references(entry.attributes.id, 1);
      ASSERT_LE(probes.get_count("fs.lookup_raced_with_unlink"), 1);
      cluster_->advance_clock(generate_delay(2ms));  // A call with cached locks takes no time.
    }
  }

  InodeId directory_;

 private:
  Task<Result<>> replace_name(Filesystem& filesystem, std::string source, uint32_t file_type) {
    const Entry entry = CO_TRY(co_await filesystem.create(directory_, source, {.mode = file_type}));
    filesystem.drop_references(entry.attributes.id, 1);
    co_return co_await filesystem.rename(directory_, source, directory_, "name",
                                         RenameMode::kReplace);
  }

  Task<Result<>> run_replacer(Filesystem& filesystem, std::string source, uint32_t file_type) {
    while (!is_stopped_) {
      CO_TRY(co_await replace_name(filesystem, source, file_type));
    }
    co_return {};
  }

  bool is_stopped_ = false;
  std::deque<PendingCall<void>> replacers_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, NameReplacementTest, testing::Range<uint64_t>(1, 4));

TEST_P(NameReplacementTest, LookupOfAFileRetriesOnce) {
  start_replacers(S_IFREG);
  expect_bounded_retries([&](Filesystem& mount) { return mount.lookup(directory_, "name"); });
  EXPECT_GT(probes_.get_count("fs.lookup_raced_with_unlink"), 0);
}

TEST_P(NameReplacementTest, LookupOfADirectoryRetriesOnce) {
  start_replacers(S_IFDIR);
  expect_bounded_retries([&](Filesystem& mount) { return mount.lookup(directory_, "name"); });
  EXPECT_GT(probes_.get_count("fs.lookup_raced_with_unlink"), 0);
}

TEST_P(NameReplacementTest, CreateOpensTheExistingFileWithoutARetry) {
  start_replacers(S_IFREG);
  expect_bounded_retries([&](Filesystem& mount) {
    return mount.create(directory_, "name", {.mode = S_IFREG, .is_exclusive = false});
  });
  EXPECT_EQ(probes_.get_count("fs.create_found_existing_name"), kCallCount);
  EXPECT_EQ(probes_.get_count("fs.lookup_raced_with_unlink"), 0);
}

TEST_P(NameReplacementTest, RenameDoesNotStartAgainForAReplacedFile) {
  start_replacers(S_IFREG);
  cluster_->get_disk().set_latency(2ms, 0ms);
  for (size_t index = 0; index < kCallCount; ++index) {
    // The rename reads its source first, and then waits for node 0 to give up this directory.
    const std::string path = fmt::format("/target-{}", index);
    ASSERT_OK(get_node(0).create_directory(path));
    const InodeId target = require_value(get_node(2).open_file(path));
    ASSERT_OK(get_node(0).write_file(path + "/file", ""));
    const Result<> result = get_node(2).run_task(
        get_node(2).get_mount().rename(directory_, "name", target, "name", RenameMode::kReplace));
    ASSERT_THAT(get_error_code(result), testing::AnyOf(0, ENOENT));
  }
  // Only a rename that yields the index lock starts again.
  EXPECT_LE(probes_.get_count("fs.name_changed_while_locking"),
            probes_.get_count("fs.index_yielded"));
}

TEST_P(NameReplacementTest, RemovalOfAReplacedDirectoryStartsAgainAtMostThreeTimes) {
  start_replacers(S_IFDIR, /*replacer_count=*/1);
  SimulatedNode& node = get_node(2);
  for (size_t index = 0; index < kCallCount / 10; ++index) {
    const ProbeCounter probes;
    PendingCall call(node, node.get_mount().remove_directory(directory_, "name"));
    // Each message of the call takes as long as several replacements.
    for (size_t step = 0; step < 100 && !call.is_finished(); ++step) {
      cluster_->set_links_blocked({2}, {index % 2}, true);
      cluster_->advance_clock(generate_delay(20ms));
      cluster_->set_links_blocked({2}, {index % 2}, false);
      cluster_->advance_clock(generate_delay(1ms));
    }
    ASSERT_THAT(get_error_code(call.wait_for_result()), testing::AnyOf(0, ENOENT));
    // The removal makes the replacer start again once.
    ASSERT_LE(probes.get_count("fs.directory_changed_while_locking"), 3 + 1);
    cluster_->advance_clock(generate_delay(20ms));
  }
  EXPECT_GT(probes_.get_count("fs.subdirectories_frozen"), 0);
}

}  // namespace
}  // namespace rollfs
