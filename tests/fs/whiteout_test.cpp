#include <sys/stat.h>

#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

const NewFile kWhiteout{.mode = S_IFCHR, .user_id = 7, .group_id = 8};

class WhiteoutTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(cluster_.start_all_nodes()); }

  Task<Result<>> rename_with_whiteout(std::string_view source, std::string_view target,
                                      RenameMode mode = RenameMode::kReplace) {
    return caller_.get_mount().rename(kRootInode, source, kRootInode, target, mode,
                                      {.whiteout = &kWhiteout});
  }

  SimulatedCluster cluster_{{.node_count = 2}};
  SimulatedNode& observer_ = cluster_.get_node(0);
  SimulatedNode& caller_ = cluster_.get_node(1);
};

TEST_F(WhiteoutTest, TakesTheNameOfAFileOrADirectory) {
  ASSERT_OK(observer_.write_file("/file", "data"));
  ASSERT_OK(observer_.write_file("/target", "old"));
  ASSERT_OK(observer_.create_directory("/directory"));
  EXPECT_EQ(get_error_code(
                caller_.run_task(rename_with_whiteout("file", "target", RenameMode::kNoReplace))),
            EEXIST);
  ASSERT_OK(caller_.run_task(rename_with_whiteout("file", "target")));
  ASSERT_OK(caller_.run_task(rename_with_whiteout("directory", "moved")));
  EXPECT_EQ(observer_.read_file("/target"), "data");
  for (const char* path : {"/file", "/directory"}) {
    const Attributes attributes = require_value(observer_.get_attributes(path));
    EXPECT_EQ(attributes.mode, S_IFCHR);
    EXPECT_EQ(attributes.user_id, kWhiteout.user_id);
  }
  EXPECT_OK(observer_.unlink_file("/file"));
  EXPECT_OK(cluster_.run_fsck());
}

TEST_F(WhiteoutTest, IsAtomicAcrossACrash) {
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay < 24ms; delay += 500us) {
    ASSERT_OK(observer_.write_file("/file", "data"));
    {
      const PendingCall call(caller_, rename_with_whiteout("file", "target"));
      cluster_.advance_clock(delay);
    }
    caller_.kill();
    ASSERT_OK(caller_.start());
    const bool is_renamed = observer_.unlink_file("/target").has_value();
    EXPECT_EQ(S_ISCHR(require_value(observer_.get_attributes("/file")).mode), is_renamed);
    ASSERT_OK(observer_.unlink_file("/file"));
    outcomes.insert(is_renamed);
  }
  EXPECT_EQ(outcomes.size(), 2);
  EXPECT_OK(cluster_.run_fsck());
}

}  // namespace
}  // namespace rollfs
