// The scattered dirty pages of a mapping reach the disk in one transaction.
#include "fs/space_fixture.h"

namespace rollfs {
namespace {

using ScatteredStoreTest = SmallVolumeTest;

INSTANTIATE_TEST_SUITE_P(Seeds, ScatteredStoreTest, testing::Values(1, 2));

// The pages cover written blocks, unwritten blocks, holes and the partial last block.
TEST_P(ScatteredStoreTest, CrashAtAnyTimeKeepsAllPagesOrNone) {
  constexpr size_t kFileSize = (4 * kMiB) + 100;
  create_file();
  ASSERT_OK(preallocate(1, 2 * kMiB));
  ASSERT_OK(write_range(1, 0, kMiB));
  ASSERT_OK(write_range(1, kFileSize - 1, 1));
  bool is_finished = false;
  for (int round = 1; !is_finished; ++round) {
    const std::string page = generate_data(kBlockSize, 100 + round);
    std::string stored = model_;
    std::vector<PageRun> runs;
    for (size_t offset = 0; offset < kFileSize; offset += 64 * kKiB) {
      runs.push_back({offset, {Buffer::copy_from(as_bytes(page))}});
      stored.replace(offset, page.size(), page);
    }
    stored.resize(kFileSize);
    {
      Filesystem& filesystem = get_node(0).get_mount().get_filesystem();
      const PendingCall call(get_node(0), filesystem.try_write_stores(file_, runs));
      cluster_->advance_clock(round * round * 50us);
      is_finished = call.is_finished();
    }
    crash_and_restart_cluster();
    open_files(0);
    if (is_finished || !matches_model(1)) {
      model_ = stored;
    }
    ASSERT_TRUE(matches_model(1)) << "round=" << round;
  }
}

TEST_P(ScatteredStoreTest, SingleRunIsCommittedDespiteCloseDurability) {
  create_file({.disk = {.size = 64 * kMiB},
               .mount = {.filesystem = {.durability = DurabilityMode::kClose}}});
  ASSERT_OK(get_node(0).run_task(
      get_node(0).get_mount().open_descriptor(file_, DescriptorMode::kReadWrite)));
  ASSERT_OK(write_range(0, 0, 5));
  model_ = "store";
  Filesystem& filesystem = get_node(0).get_mount().get_filesystem();
  ASSERT_OK(get_node(0).run_task(filesystem.write(file_, 0, as_bytes(model_), {.is_store = true})));
  crash_and_restart_cluster();
  EXPECT_TRUE(matches_model(1));
}

}  // namespace
}  // namespace rollfs
