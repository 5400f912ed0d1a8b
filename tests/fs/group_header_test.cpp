// Damage and lost writes in the header and the bitmaps of an allocation group.
#include <gtest/gtest-spi.h>

#include "format/group.h"
#include "fs/damage/scrubber.h"
#include "fs/damage_fixture.h"
#include "node/incarnation.h"

namespace rollfs {
namespace {

class GroupHeaderTest : public DamagedVolumeTest {
 protected:
  // Saves the metadata of group 0 from before the file gets its data.
  void SetUp() override {
    start_cluster({.node_count = 1, .disk = {.size = 64 * kMiB}});
    ASSERT_OK(get_node(0).write_file("/old", "data"));
    ASSERT_OK(get_node(0).write_file("/new", ""));
    ASSERT_OK(get_node(0).stop());
    old_image_ = get_disk().read_image(0, get_copy_offset() + kSectorSize);
    ASSERT_OK(get_node(0).start());
    ASSERT_OK(get_node(0).write_file("/old", data_));
    ASSERT_OK(get_node(0).stop());
  }

  const Superblock& get_layout() { return cluster_->get_superblock(); }
  uint64_t get_header_offset() { return get_layout().get_group_offset(0); }
  uint64_t get_copy_offset() { return get_header_copy_offset(get_layout(), 0); }
  uint64_t get_bitmap_offset() { return get_layout().get_bitmap_offset(0, UnitKind::kBlock, 0); }

  void lose_writes(uint64_t offset) {
    get_disk().write_image(offset, ByteSpan(old_image_).subspan(offset, kSectorSize));
  }

  void expect_new_file_to_spare_old_one() {
    ASSERT_OK(get_node(0).start());
    ASSERT_OK(get_node(0).write_file("/new", generate_data(4 * kMiB, 2)));
    ASSERT_OK(get_node(0).stop());
    ASSERT_OK(get_node(0).start());
    EXPECT_TRUE(has_content(get_node(0).read_file("/old"), data_));
  }

  static constexpr size_t kSectorSize = 512;
  const std::string data_ = generate_data(4 * kMiB, 1);
  Bytes old_image_;
};

TEST_F(GroupHeaderTest, StaleBitmapIsNotUsed) {
  lose_writes(get_bitmap_offset());
  expect_new_file_to_spare_old_one();
  EXPECT_GT(probes_.get_count("fs.stale_bitmap_detected"), 0);
  EXPECT_THAT(stop_and_check_volume().to_string(), testing::HasSubstr("does not match the sums"));
}

TEST_F(GroupHeaderTest, StaleBitmapWithItsStaleHeaderIsNotUsed) {
  lose_writes(get_bitmap_offset());
  lose_writes(get_header_offset());
  expect_new_file_to_spare_old_one();
  EXPECT_THAT(stop_and_check_volume().to_string(), testing::HasSubstr("does not match the sums"));
}

// Expected failure: a known issue.
TEST_F(GroupHeaderTest, StaleBitmapWithBothStaleHeadersIsNotUsed) {
  expects_clean_volume_ = false;
  for (const uint64_t offset : {get_bitmap_offset(), get_header_offset(), get_copy_offset()}) {
    lose_writes(offset);
  }
  EXPECT_NONFATAL_FAILURE(expect_new_file_to_spare_old_one(), "has_content");
}

TEST_F(GroupHeaderTest, EitherCopyOfTheHeaderRestoresTheOther) {
  const std::vector<std::function<void(uint64_t)>> faults = {
      [&](uint64_t offset) { lose_writes(offset); },
      [&](uint64_t offset) { flip_bit(offset + 40); },
      [&](uint64_t offset) { get_disk().write_image(offset, Bytes(kSectorSize)); }};
  for (const uint64_t offset : {get_header_offset(), get_copy_offset()}) {
    for (const auto& inject_fault : faults) {
      inject_fault(offset);
      EXPECT_THAT(require_value(cluster_->check_volume()).problems,
                  testing::ElementsAre(testing::StartsWith("group 0: one copy of the header: ")));
      expect_new_file_to_spare_old_one();
      cluster_->advance_clock(kQuarantineDuration + 1min);  // The next mount needs slot 0 again.
      ASSERT_OK(cluster_->run_fsck());
    }
  }
  EXPECT_EQ(probes_.get_count("fs.group_header_restored"), 2 * faults.size());
}

TEST_F(GroupHeaderTest, ReplayUpdatesARestoredHeader) {
  flip_bit(get_header_offset() + 40);
  ASSERT_OK(get_node(0).start());
  ASSERT_OK(get_node(0).write_file("/new", data_));
  crash_and_restart_cluster();
  EXPECT_EQ(probes_.get_count("fs.group_header_restored"), 1);
}

TEST_F(GroupHeaderTest, ScrubTurnsAStaleBitmapIntoALeak) {
  lose_writes(get_bitmap_offset());
  ASSERT_OK(get_node(0).start());
  Scrubber& scrubber = get_node(0).get_daemon().find_incarnation()->get_filesystem().get_scrubber();
  ASSERT_OK(get_node(0).run_task(scrubber.start_scrub({.repairs = true})));
  cluster_->advance_clock(60s);
  EXPECT_THAT(stop_and_check_volume().problems, testing::Each(testing::HasSubstr("leaked blocks")));
  const ProbeCounter probes;
  expect_new_file_to_spare_old_one();
  EXPECT_EQ(probes.get_count("fs.stale_bitmap_detected"), 0);
}

TEST_F(GroupHeaderTest, FilesGetEveryRecordThatStatfsReportsButNoCopy) {
  ASSERT_OK(get_node(0).start());
  for (size_t index = 0; get_node(0).write_file(fmt::format("/{}", index), ""); ++index) {
  }
  EXPECT_LE(get_free_space(0).record_count, 1);  // A split of a bucket needs one too.
  ASSERT_OK(cluster_->run_fsck());
}

}  // namespace
}  // namespace rollfs
