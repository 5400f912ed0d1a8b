// Setting a time to the current one, as touch and ftruncate do, while other nodes use the file.
#include "fs/filesystem_fixture.h"
#include "fs/volume.h"

namespace rollfs {
namespace {

using CurrentTimeTest = FilesystemTest;

TEST_F(CurrentTimeTest, IsReadAfterTheWaitForTheInodeLock) {
  start_cluster({.node_count = 2});
  require_value(get_node(0).write_file("/file", "data"));
  const InodeId file = require_value(get_node(1).open_file("/file"));
  require_value(get_node(0).open_file("/file"));
  require_value(get_node(0).run_task(get_node(0).get_mount().set_attributes(file, {.size = 1})));

  get_node(0).set_paused(true);
  PendingCall touch(get_node(1),
                    get_node(1).get_mount().set_attributes(
                        file, {.access_time = CurrentTime(), .modification_time = CurrentTime()}));
  cluster_->advance_clock(100ms);
  ASSERT_FALSE(touch.is_finished());
  const Timestamp resume_time = to_timestamp(get_node(1).get_loop().get_wall_time());
  get_node(0).set_paused(false);

  const Attributes attributes = require_value(touch.wait_for_result());
  EXPECT_GE(attributes.modification_time, resume_time);
  EXPECT_EQ(attributes.access_time, attributes.modification_time);
  EXPECT_EQ(attributes.change_time, attributes.modification_time);
}

}  // namespace
}  // namespace rollfs
