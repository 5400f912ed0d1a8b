// Random changes on a volume that stays full. Only one that needs a new block may give ENOSPC.
#include "fs/space_fixture.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxWriteBlockCount = Filesystem::kMaxTransferSize / kBlockSize;

class FullVolumeChangeTest : public SeededFilesystemTest {
 protected:
  struct File {
    InodeId id;
    std::vector<bool> is_allocated;  // By block.
  };

  // Creates written files, and preallocated ones with and without their size.
  void create_files(uint64_t block_count) {
    SimulatedNode& node = get_node(0);
    const uint64_t size = block_count * kBlockSize;
    for (uint64_t index = 0; index < 36 * kMiB / size; ++index) {
      const std::string path = fmt::format("/{}", index);
      require_value(node.write_file(path, generate_data(index % 3 == 0 ? size : 0, index)));
      const InodeId id = require_value(node.open_file(path));
      require_value(change_range(
          id, {.size = size, .allocates_space = true, .extends_file = index % 3 == 1}));
      files_.push_back({id, std::vector(block_count, true)});
    }
  }

  void fill_free_space() {
    for (const uint64_t size : {16 * kBlockSize, kBlockSize}) {
      while (get_node(0).append_data(filler_, std::string(size, 'f'))) {
      }
    }
  }

  // Fills the volume with small files, and fragments them until no further extent node is granted.
  void drain_reserve() {
    constexpr uint64_t kSize = 20 * kBlockSize;
    size_t file_count = 0;
    while (get_node(0).write_file(fmt::format("/small-{}", file_count), std::string(kSize, 's'))) {
      ++file_count;
    }
    fill_free_space();
    while (probes_.get_count("fs.block_zeroed_in_place") == 0) {
      const InodeId id =
          require_value(get_node(0).open_file(fmt::format("/small-{}", --file_count)));
      for (uint64_t offset = 1; offset < kSize; offset += 2 * kBlockSize) {
        require_value(change_range(id, {.offset = offset, .size = 1, .zeroes_data = true}));
      }
    }
  }

  Result<> change_range(InodeId id, const RangeChange& change) {
    return get_node(0).run_task(get_node(0).get_mount().change_range(id, change));
  }

  Result<> change_random_range() {
    File& file = files_[generate_below(files_.size())];
    const auto first = file.is_allocated.begin() +
                       static_cast<ptrdiff_t>(generate_below(file.is_allocated.size()));
    const uint64_t offset = (first - file.is_allocated.begin()) * kBlockSize;
    const uint64_t run_length = std::find(first, file.is_allocated.end(), false) - first;
    const uint64_t choice = generate_below(100);
    if (run_length == 0) {
      return {};
    }
    if (choice < 3) {
      *first = false;
      EXPECT_OK(change_range(file.id, {.offset = offset, .size = kBlockSize, .zeroes_data = true}));
      fill_free_space();
      return {};
    }
    if (choice < 40) {  // Frees no block, and can need an extent node.
      return change_range(file.id, {.offset = offset + 1, .size = 1, .zeroes_data = true});
    }
    const uint64_t block_count = choice < 98 ? 1 : std::min(run_length, kMaxWriteBlockCount);
    return get_node(0).write_data(file.id, offset, std::string(block_count * kBlockSize, 'w'));
  }

  std::vector<File> files_;
  InodeId filler_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FullVolumeChangeTest, testing::Range<uint64_t>(0, 8));

TEST_P(FullVolumeChangeTest, OverwritesReservedWritesAndFreeingPunchesSucceed) {
  constexpr std::array<uint64_t, 4> kFileBlockCounts{24, 70, 600, 3000};
  start_cluster({.node_count = 1,
                 .seed = GetParam(),
                 .disk = {.size = 128 * kMiB},
                 .format = 1 + (GetParam() % 2)});
  const std::string large_data = generate_data(Filesystem::kMaxTransferSize, GetParam());
  const InodeId large_file = require_value(get_node(0).create_file("/large"));
  ASSERT_OK(get_node(0).write_data(large_file, 0, large_data));
  filler_ = require_value(get_node(0).create_file("/filler"));
  create_files(kFileBlockCounts.at(GetParam() / 2));
  drain_reserve();
  for (int step = 0; step < 8000; ++step) {
    ASSERT_OK(change_random_range()) << "step " << step;
  }
  EXPECT_OK(get_node(0).write_data(large_file, 0, large_data));
}

using SkippedReservationTest = FullVolumeChangeTest;

INSTANTIATE_TEST_SUITE_P(Seeds, SkippedReservationTest, testing::Values(0, 1));

TEST_P(SkippedReservationTest, WritesThatSkipBlocksReservedPastTheEndKeepTheReserve) {
  constexpr uint64_t kSize = 12 * kMiB;
  start_cluster({.node_count = 1,
                 .seed = GetParam(),
                 .disk = {.size = kGiB + (GetParam() % 2 * 68 * kMiB)},  // The spare region.
                 .format = 1 + (GetParam() % 2)});
  const std::string large_data = generate_data(Filesystem::kMaxTransferSize, GetParam());
  const InodeId large_file = require_value(get_node(0).create_file("/large"));
  ASSERT_OK(get_node(0).write_data(large_file, 0, large_data));
  filler_ = require_value(get_node(0).create_file("/filler"));
  ASSERT_OK(
      change_range(filler_, {.size = 460 * kMiB, .allocates_space = true, .extends_file = true}));
  while (files_.size() < 32) {
    files_.push_back({require_value(get_node(0).create_file(fmt::format("/{}", files_.size())))});
    ASSERT_OK(change_range(files_.back().id, {.size = kSize, .allocates_space = true}));
  }
  drain_reserve();
  for (const File& file : files_) {
    for (uint64_t offset = kMiB; offset < kSize; offset += kMiB) {
      ASSERT_OK(get_node(0).write_data(file.id, offset, "data"));
    }
  }
  EXPECT_OK(get_node(0).write_data(large_file, 0, large_data));
}

class FullVolumeRenameTest : public SmallVolumeTest {};

INSTANTIATE_TEST_SUITE_P(Seeds, FullVolumeRenameTest, testing::Values(1, 2));

TEST_P(FullVolumeRenameTest, FailsOnlyIfTheDirectoryNeedsABlock) {
  create_file();
  constexpr size_t kDirectoryCount = 60;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/frame{}", index), ""));
    ASSERT_OK(get_node(0).create_directory(fmt::format("/{}", index)));
    ASSERT_OK(get_node(0).write_file(fmt::format("/{}/{:0200}", index, 0), ""));
  }
  fill_volume(0);
  Result<> result;
  for (size_t index = 1; result && index < kDirectoryCount; ++index) {
    result = get_node(0).rename_file(fmt::format("/frame{}", index),
                                     fmt::format("/{}/{:0255}", index, 1));
  }
  ASSERT_EQ(get_error_code(result), ENOSPC);
  for (size_t index = 0; index < 2000; ++index) {
    ASSERT_OK(get_node(index / 100 % 3).rename_file("/frame0", "/0/renamed"));
    ASSERT_OK(get_node(index / 100 % 3).rename_file("/0/renamed", "/frame0"));
  }
  EXPECT_OK(get_node(1).unlink_file("/filler"));
}

}  // namespace
}  // namespace rollfs
