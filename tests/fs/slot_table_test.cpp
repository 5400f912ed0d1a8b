// Workloads that approach the capacity of a slot table.
#include <numeric>

#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class SlotTableTest : public FilesystemTest {
 protected:
  std::vector<InodeId> create_open_orphans(size_t node_index, size_t count) {
    std::vector<InodeId> files;
    while (files.size() < count) {
      files.push_back(require_value(get_node(node_index).create_file("/scratch")));
      require_value(get_node(node_index).unlink_file("/scratch"));
    }
    return files;
  }
};

TEST_F(SlotTableTest, OrphansAreFreedAfterAnAdoptionThatExceedsTheTable) {
  constexpr size_t kOrphanCount = 26'000;
  start_cluster({.node_count = 2, .disk = {.size = 2 * kGiB}});
  const FreeSpace empty_space = get_free_space(0);
  std::vector<InodeId> files = create_open_orphans(1, kOrphanCount);
  for (const InodeId file : files) {
    ASSERT_OK(get_node(0).run_task(get_node(0).get_mount().add_reference(file)));
  }
  std::ranges::copy(create_open_orphans(0, kOrphanCount), std::back_inserter(files));
  kill_node(1);
  cluster_->advance_clock(2s);
  EXPECT_GT(probes_.get_count("fs.adoption_deferred"), 0);
  ASSERT_OK(get_node(0).write_file("/file", "data"));
  ASSERT_OK(get_node(0).unlink_file("/file"));

  for (const InodeId file : files) {
    get_node(0).close_file(file);
  }
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

// The freed blocks merge with ranges all over the table, which is as large as the log.
TEST_F(SlotTableTest, FreesAFileThatWasWrittenInRandomOrder) {
  start_cluster({.node_count = 1,
                 .seed = 0,
                 .mount = {.filesystem = {.cache_size = 4 * kMiB, .is_writeback = true}}});
  SimulatedNode& node = get_node(0);
  const FreeSpace empty_space = get_free_space(0);
  std::vector<uint64_t> blocks(120'000);
  std::iota(blocks.begin(), blocks.end(), 0);
  for (size_t index = 1; index < blocks.size(); ++index) {
    std::swap(blocks[index],
              blocks[cluster_->get_simulator().get_random().generate_below(index + 1)]);
  }
  const InodeId file = require_value(node.create_file("/file"));
  const std::string data(kBlockSize, 'x');
  for (const uint64_t block : blocks) {
    ASSERT_OK(node.write_data(file, block * kBlockSize, data));
  }
  node.close_file(file);
  ASSERT_OK(node.unlink_file("/file"));
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

}  // namespace
}  // namespace rollfs
