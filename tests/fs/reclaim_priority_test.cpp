// A large reclaim does not keep the event loop from its requests.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using ReclaimPriorityTest = FilesystemTest;

TEST_F(ReclaimPriorityTest, FreesFewOrphansPerIteration) {
  constexpr uint64_t kOrphanCount = 500;
  start_cluster({.node_count = 2});
  for (uint64_t index = 0; index < kOrphanCount; ++index) {
    const std::string path = fmt::format("/{}", index);
    ASSERT_OK(get_node(1).create_file(path));
    ASSERT_OK(get_node(0).unlink_file(path));
  }
  uint64_t orphan_count = get_node(0).get_status().filesystem.orphan_count;
  ASSERT_EQ(orphan_count, kOrphanCount);
  get_node(1).kill();
  uint64_t max_freed_count = 0;
  ASSERT_TRUE(cluster_->get_simulator().run_until(
      [&] {
        const uint64_t count = get_node(0).get_status().filesystem.orphan_count;
        max_freed_count = std::max(max_freed_count, std::exchange(orphan_count, count) - count);
        return count < kOrphanCount / 2;
      },
      kReclaimTimeout));
  EXPECT_LE(max_freed_count, 16);
}

}  // namespace
}  // namespace rollfs
