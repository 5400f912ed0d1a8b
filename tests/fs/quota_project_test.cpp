// Which inodes belong to the quota of a directory tree.
#include "fs/quota_fixture.h"

namespace rollfs {
namespace {

class QuotaProjectTest : public QuotaFixture {
 protected:
  static constexpr size_t kDirectoryCount = 80;
  static constexpr size_t kFileCount = 4;

  QuotaProjectTest() { start_cluster({.seed = GetParam()}); }

  // Each directory has a subdirectory and files of one block.
  QuotaTarget create_tree(const std::string& root) {
    const QuotaTarget target = make_target(root);
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      const std::string directory = fmt::format("{}/{}", root, index);
      for (const std::string& path : {directory, directory + "/sub"}) {
        require_value(get_node(index % 3).create_directory(path));
        for (size_t number = 0; number < kFileCount; ++number) {
          require_value(get_node(index % 3).write_file(fmt::format("{}/f{}", path, number), "x"));
        }
      }
    }
    return target;
  }

  QuotaAmount measure_tree(const std::string& path, size_t index = 0) {
    const Attributes attributes = require_value(get_node(index).get_attributes(path));
    QuotaAmount amount{static_cast<int64_t>(attributes.allocated_size / kBlockSize), 1};
    if (S_ISDIR(attributes.mode)) {
      for (const std::string& name : require_value(get_node(index).list_directory(path))) {
        amount += measure_tree(fmt::format("{}/{}", path, name), index);
      }
    }
    return amount;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaProjectTest, testing::Range<uint64_t>(1, 9));

TEST_P(QuotaProjectTest, OnlyASinglyLinkedFileMovesBetweenProjects) {
  const QuotaTarget show = set_limit(make_target("/show"), {.block_count = 10});
  SimulatedNode& node = get_node(1);
  ASSERT_OK(node.write_file("/small", make_blocks(6)));
  ASSERT_OK(node.write_file("/large", make_blocks(5)));
  ASSERT_OK(node.create_directory("/directory"));
  ASSERT_OK(node.create_directory("/show/shot"));
  EXPECT_EQ(get_error_code(node.link_file("/small", "/show/link")), EXDEV);
  EXPECT_EQ(get_error_code(node.rename_file("/directory", "/show/directory")), EXDEV);
  EXPECT_EQ(get_error_code(node.rename_file("/show/shot", "/shot")), EXDEV);
  EXPECT_EQ(get_error_code(node.rename_file("/small", "/show/shot", RenameMode::kExchange)), EXDEV);
  ASSERT_OK(node.rename_file("/small", "/show/small"));
  EXPECT_EQ(get_error_code(node.rename_file("/large", "/show/large")), EDQUOT);
  ASSERT_OK(node.link_file("/show/small", "/show/shot/link"));
  EXPECT_EQ(get_error_code(node.rename_file("/show/small", "/small")), EXDEV);
  ASSERT_OK(node.rename_file("/show", "/directory/show"));
  EXPECT_EQ(read_usage(show), (QuotaAmount{6, 3}));
  EXPECT_EQ(require_value(node.run_task(get_quotas(1).read_report(show))).path, "/directory/show");
  ASSERT_OK(node.unlink_file("/directory/show/shot/link"));
  ASSERT_OK(node.rename_file("/directory/show/small", "/small"));
  EXPECT_EQ(read_usage(show), (QuotaAmount{0, 2}));
}

TEST_P(QuotaProjectTest, TemporaryFileIsChargedWhereItIsLinked) {
  const QuotaTarget show = set_limit(make_target("/show"), {.block_count = 10});
  SimulatedNode& node = get_node(1);
  const InodeId directory = require_value(node.open_file("/show"));
  const InodeId id = require_value(node.run_task(node.get_mount().create_temporary_file(
                                       kRootInode, {.mode = S_IFREG})))
                         .attributes.id;
  ASSERT_OK(node.append_data(id, make_blocks(11)));
  EXPECT_EQ(get_error_code(node.run_task(node.get_mount().link(id, directory, "file"))), EDQUOT);
  ASSERT_OK(node.truncate_file(id, 10 * kBlockSize));
  ASSERT_OK(node.run_task(node.get_mount().link(id, directory, "file")));
  EXPECT_EQ(read_usage(show), (QuotaAmount{10, 2}));
}

TEST_P(QuotaProjectTest, NestedTreeCountsSeparatelyUntilItsQuotaIsDeleted) {
  const QuotaTarget show = create_tree("/show");
  const QuotaTarget shot = set_limit(make_target("/show/3"), {.block_count = 100});
  set_limit(show, {.block_count = 1000});
  EXPECT_EQ(read_usage(shot), measure_tree("/show/3"));
  EXPECT_EQ(read_usage(show), measure_tree("/show") - measure_tree("/show/3"));
  ASSERT_OK(get_node(1).run_task(get_quotas(1).delete_limit(shot)));
  EXPECT_EQ(read_usage(show), measure_tree("/show"));
  ASSERT_OK(get_node(2).run_task(get_quotas(2).delete_limit(show)));
  EXPECT_OK(get_node(0).rename_file("/show/3/sub", "/sub"));
  EXPECT_TRUE(require_value(get_node(0).run_task(get_quotas(0).read_reports(false))).empty());
}

TEST_P(QuotaProjectTest, NamesChangeWhileATreeIsAssigned) {
  const QuotaTarget show = create_tree("/show");
  create_tree("/other");
  Random& random = cluster_->get_simulator().get_random();
  const auto choose_directory = [&] {
    const char* root = random.generate_below(4) == 0 ? "other" : "show";
    return fmt::format("/{}/{}", root, random.generate_below(kDirectoryCount));
  };
  get_node(0).set_write_delay({cluster_->get_superblock().get_group_offset(0), 20ms});
  PendingCall assignment(get_node(0), get_quotas(0).set_limit(show, {.block_count = 10'000}));
  ASSERT_TRUE(cluster_->get_simulator().run_until(
      [&] { return probes_.get_count("fs.quota_directory_assigned") > GetParam(); }, 10s));
  ASSERT_OK(get_node(1).rename_file(fmt::format("/show/{}/sub", GetParam()), "/show/moved"));
  ASSERT_EQ(probes_.get_count("fs.quota_walk_scheduled"), 1);
  for (size_t step = 0; step < 150 && !assignment.is_finished(); ++step) {
    SimulatedNode& node = get_node(1 + (step % 2));
    const std::string directory = choose_directory();
    const std::vector<std::string> names = require_value(node.list_directory(directory));
    const std::string target = fmt::format("{}/new{}", choose_directory(), step);
    if (names.empty() || step % 5 == 0) {
      ASSERT_OK(node.write_file(target, "x"));
    } else {
      const std::string& name =
          step % 2 == 0 ? names.back() : names.at(random.generate_below(names.size()));
      const Result<> result = node.rename_file(fmt::format("{}/{}", directory, name), target);
      ASSERT_TRUE(result || (result.error().code == EXDEV && directory[1] != target[1]));
    }
  }
  ASSERT_OK(assignment.wait_for_result());
  get_node(0).set_write_delay({});
  EXPECT_EQ(read_usage(show), measure_tree("/show"));
}

TEST_P(QuotaProjectTest, CoordinatorFinishesTheAssignmentOfAFailedNode) {
  const QuotaTarget show = create_tree("/show");
  const size_t index = GetParam() % 2;
  {
    const PendingCall assignment(get_node(index),
                                 get_quotas(index).set_limit(show, {.block_count = 50}));
    ASSERT_TRUE(cluster_->get_simulator().run_until(
        [&] { return probes_.get_count("fs.quota_directory_assigned") >= 2 * GetParam(); }, 10s));
  }
  kill_node(index);
  cluster_->advance_clock(5s);
  EXPECT_EQ(read_usage(show, 2), measure_tree("/show", 2));
  EXPECT_EQ(get_error_code(get_node(2).write_file("/show/5/sub/new", "x")), EDQUOT);
}

TEST_P(QuotaProjectTest, AssignmentEndsWhileADirectoryKeepsMovingWithinTheTree) {
  const QuotaTarget show = make_target("/show");
  ASSERT_OK(get_node(0).create_directory("/show/running"));
  std::string source = "/show/shot";
  std::string target = "/show/running/shot";
  create_tree(source);
  get_node(0).set_write_delay({cluster_->get_superblock().get_group_offset(0), 20ms});
  PendingCall assignment(get_node(0), get_quotas(0).set_limit(show, {.inode_count = 10'000}));
  for (size_t step = 0; !assignment.is_finished(); ++step) {
    ASSERT_LT(step, 1000);
    cluster_->advance_clock(50ms);
    ASSERT_OK(get_node(1).rename_file(source, target));
    std::swap(source, target);
  }
  EXPECT_GT(probes_.get_count("fs.quota_walk_scheduled"), 1);
  EXPECT_EQ(read_usage(show), measure_tree("/show"));
}

TEST_P(QuotaProjectTest, OneWalkCoversAllEarlierMovesOfADirectory) {
  constexpr uint64_t kMoveCount = 20;
  const QuotaTarget show = make_target("/show");
  create_tree("/show/shot");
  get_node(0).set_write_delay({cluster_->get_superblock().get_group_offset(0), 200ms});
  PendingCall assignment(get_node(0), get_quotas(0).set_limit(show, {.inode_count = 10'000}));
  const auto get_assigned_count = [this] {
    return probes_.get_count("fs.quota_directory_assigned");
  };
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return get_assigned_count() > 3; }, 60s));
  for (uint64_t index = 0; index < kMoveCount; ++index) {
    ASSERT_OK(get_node(1).rename_file("/show/shot", "/shot"));
    ASSERT_OK(get_node(1).rename_file("/shot", "/show/shot"));
  }
  ASSERT_GE(probes_.get_count("fs.quota_walk_scheduled"), kMoveCount);
  const uint64_t earlier_count = get_assigned_count();
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return assignment.is_finished(); }, 600s));
  const uint64_t walk_size = (2 * kDirectoryCount) + 1;
  EXPECT_LE(get_assigned_count() - earlier_count, 3 * walk_size);
  EXPECT_EQ(read_usage(show), measure_tree("/show"));
}

TEST_P(QuotaProjectTest, AssignmentOfAFailedNodeFindsADirectoryThatHasMovedTwice) {
  const QuotaTarget show = make_target("/show");
  ASSERT_OK(get_node(0).create_directory("/show/shot"));
  create_tree("/show/shot/frames");
  const auto wait_for_assignments = [this](uint64_t count) {
    return cluster_->get_simulator().run_until(
        [&] { return probes_.get_count("fs.quota_directory_assigned") > count; }, 60s);
  };
  get_node(0).set_write_delay({cluster_->get_superblock().get_group_offset(0), 20ms});
  {
    const PendingCall assignment(get_node(0),
                                 get_quotas(0).set_limit(show, {.inode_count = 10'000}));
    ASSERT_TRUE(wait_for_assignments(3));
    ASSERT_OK(get_node(1).rename_file("/show/shot", "/shot"));
    // The walk of /shot has returned its first directories to the old project.
    ASSERT_TRUE(wait_for_assignments((2 * kDirectoryCount) + 6));
    ASSERT_OK(get_node(1).rename_file("/shot/frames", "/frames"));
    ASSERT_FALSE(assignment.is_finished());
  }
  ASSERT_EQ(probes_.get_count("fs.quota_walk_scheduled"), 1);
  kill_node(0);
  cluster_->advance_clock(10s);
  EXPECT_EQ(read_usage(show, 2), measure_tree("/show", 2));
}

}  // namespace
}  // namespace rollfs
