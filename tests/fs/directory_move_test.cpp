// Concurrent moves of directories between parents.
#include "base/work_counters.h"
#include "fs/filesystem_fixture.h"
#include "fs/volume.h"

namespace rollfs {
namespace {

class DirectoryMoveTest : public SeededFilesystemTest {};

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryMoveTest, testing::Range<uint64_t>(1, 5));

TEST_P(DirectoryMoveTest, UnrelatedMovesExchangeNoRenameLock) {
  start_cluster({.seed = GetParam()});
  ASSERT_OK(get_node(0).create_directory("/common"));
  for (size_t index = 0; index < 3; ++index) {
    for (const char* suffix : {"", "/left", "/right", "/left/moved"}) {
      ASSERT_OK(get_node(index).create_directory(fmt::format("/common/{}{}", index, suffix)));
    }
  }
  const auto move_back_and_forth = [&] {
    for (const auto& [source, target] : {std::pair("left", "right"), std::pair("right", "left")}) {
      for (size_t index = 0; index < 3; ++index) {
        ASSERT_OK(get_node(index).rename_file(fmt::format("/common/{}/{}/moved", index, source),
                                              fmt::format("/common/{}/{}/moved", index, target)));
      }
    }
  };
  move_back_and_forth();
  constexpr auto kRenameType = static_cast<uint8_t>(LockType::kRename);
  const uint64_t message_count = get_work_counters().lock_messages[kRenameType];
  move_back_and_forth();
  EXPECT_EQ(get_work_counters().lock_messages[kRenameType], message_count);
}

// Moves random ones of `directories`, whose names are their indexes, into each other.
Task<Result<>> move_directories(Filesystem& mount, Random& random,
                                std::vector<InodeId> directories) {
  for (int count = 0; count < 150; ++count) {
    const size_t index = random.generate_below(directories.size());
    const size_t target_index = random.generate_below(directories.size() + 1);
    const InodeId target =
        target_index == directories.size() ? kRootInode : directories[target_index];
    const InodeId parent = CO_TRY(co_await mount.get_parent(directories[index]));
    const std::string name = std::to_string(index);
    const Result<> result = co_await mount.rename(parent, name, target, name, RenameMode::kReplace);
    // The last two result from a `parent` that is outdated.
    if (!std::set{0, EINVAL, ENOENT, ENOTEMPTY}.contains(get_error_code(result))) {
      co_return result;
    }
  }
  co_return {};
}

// A cycle would be unreachable, which the final fsck reports.
TEST_P(DirectoryMoveTest, RandomMovesFormNoCycle) {
  constexpr size_t kNodeCount = 5;
  start_cluster({.node_count = kNodeCount, .seed = GetParam()});
  std::vector<InodeId> directories(10);
  for (size_t index = 0; index < directories.size(); ++index) {
    ASSERT_OK(get_node(0).create_directory(fmt::format("/{}", index)));
    for (size_t node_index = 0; node_index < kNodeCount; ++node_index) {
      directories[index] = require_value(get_node(node_index).open_file(fmt::format("/{}", index)));
    }
  }
  std::deque<PendingCall<void>> movers;
  for (size_t index = 0; index < kNodeCount; ++index) {
    movers.emplace_back(get_node(index),
                        move_directories(get_node(index).get_mount().get_filesystem(),
                                         cluster_->get_simulator().get_random(), directories));
  }
  for (PendingCall<void>& mover : movers) {
    EXPECT_OK(mover.wait_for_result());
  }
  EXPECT_GT(probes_.get_count("fs.rename_into_own_subtree"), 0);
  EXPECT_GT(probes_.get_count("fs.ancestor_moved_while_locking"), 0);
}

}  // namespace
}  // namespace rollfs
