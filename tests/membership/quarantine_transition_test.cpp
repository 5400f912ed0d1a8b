#include <gmock/gmock.h>

#include "format/view_codec.h"
#include "membership/quarantine/transition.h"

namespace rollfs {
namespace {

class QuarantineTransitionTest : public testing::Test {
 protected:
  [[nodiscard]] std::vector<DiskRange> make_ranges(size_t count, uint64_t stride) const {
    std::vector<DiskRange> ranges(count);
    for (size_t index = 0; index < count; ++index) {
      ranges[index] = {superblock_.get_group_offset(0) + (index * stride), kBlockSize};
    }
    return ranges;
  }

  [[nodiscard]] bool are_withheld(const std::vector<DiskRange>& ranges) const {
    return std::ranges::all_of(ranges, [this](DiskRange range) {
      return list_gaps(view_.quarantine.withheld_ranges, range).empty();
    });
  }

  Superblock superblock_ = plan_layout(kGiB, 512).value();
  View view_;
};

TEST_F(QuarantineTransitionTest, ManyCloseFragmentsAreJoinedInsteadOfReleased) {
  const std::vector<DiskRange> ranges = make_ranges(10'000, 64 * kKiB);
  const size_t max_count = get_max_withheld_range_count(view_);
  withhold_ranges(view_, ranges);
  EXPECT_EQ(view_.quarantine.withheld_ranges.size(), max_count);
  EXPECT_TRUE(are_withheld(ranges));
}

TEST_F(QuarantineTransitionTest, NoGapIsWithheldWhileTheViewHasCapacity) {
  const std::vector<DiskRange> ranges = make_ranges(1000, 64 * kKiB);
  withhold_ranges(view_, ranges);
  EXPECT_EQ(view_.quarantine.withheld_ranges.size(), ranges.size());
}

TEST_F(QuarantineTransitionTest, NoSlotHasItsTableInTheDestinationOfAMove) {
  const SlotIndex slot = view_.used_slot_count = superblock_.slot_count - 1;
  ASSERT_EQ(choose_slot(view_, superblock_, {&slot, 1}), slot);
  const DiskRange records{superblock_.get_group_offset(1), 4 * kMiB};
  start_redirections(view_, superblock_, {&records, 1});
  EXPECT_EQ(choose_slot(view_, superblock_, {&slot, 1}), std::nullopt);
}

TEST_F(QuarantineTransitionTest, FailuresWithinTheirBudgetsLeaveSpareSpace) {
  for (const uint64_t size : {kGiB, 200 * kTiB}) {
    superblock_ = plan_layout(size, 512).value();
    view_ = {};
    uint64_t offset = superblock_.get_group_offset(0);
    for (size_t failure_count = 0; failure_count < 16; ++failure_count) {
      const RedirectionBudget budget = compute_redirection_budget(view_, superblock_);
      std::vector<DiskRange> sectors(budget.region_count);
      for (DiskRange& sector : sectors) {
        sector = {offset += 4 * budget.region_size, superblock_.sector_size};
      }
      ASSERT_THAT(start_redirections(view_, superblock_, sectors), testing::IsEmpty());
      finish_moves(view_, {});
    }
  }
}

TEST_F(QuarantineTransitionTest, LogWindowWithoutASpareRegionIsThatOfRelease130) {
  superblock_.spare_size = 0;
  EXPECT_EQ(get_log_window_size(superblock_), 32 * kKiB);
}

TEST_F(QuarantineTransitionTest, OneFailureLeavesTheReserveOfAConvertedVolumeWithAllSlotsInUse) {
  for (const auto& [slot_count, sector_size] : {std::pair(13U, 4096U), std::pair(48U, 512U)}) {
    superblock_ = plan_layout(128 * kMiB * slot_count, sector_size).value();
    ASSERT_EQ(superblock_.slot_count, slot_count);
    superblock_.has_format_2 = true;
    superblock_.spare_size = 0;
    view_ = {};
    view_.used_slot_count = superblock_.slot_count;
    view_.members.resize(slot_count - 1);
    const RedirectionBudget budget = compute_redirection_budget(view_, superblock_);
    const DiskRange records{superblock_.get_group_offset(1),
                            budget.region_count * budget.region_size};
    ASSERT_THAT(start_redirections(view_, superblock_, {&records, 1}), testing::IsEmpty());
    EXPECT_TRUE(has_spare_reserve(view_, superblock_)) << "slot_count=" << slot_count;
  }
}

TEST_F(QuarantineTransitionTest, OnlyFormat2NeedsASpareReserve) {
  withhold_ranges(view_, list_spare_areas(view_, superblock_));
  superblock_.has_format_2 = true;
  EXPECT_FALSE(has_spare_reserve(view_, superblock_));
  superblock_.has_format_2 = false;
  EXPECT_TRUE(has_spare_reserve(view_, superblock_));
}

TEST_F(QuarantineTransitionTest, SectorOfALargeRedirectionMovesAlone) {
  const DiskRange records{superblock_.get_group_offset(1), kMaxRedirectionSize};
  start_redirections(view_, superblock_, {&records, 1});
  finish_moves(view_, {});
  const uint64_t location = view_.quarantine.redirections.at(0).location;
  const DiskRange sector{records.offset + kBlockSize, 512};
  start_redirections(view_, superblock_, {&sector, 1});
  finish_moves(view_, {});
  EXPECT_THAT(list_locations(view_.quarantine.redirections, records),
              testing::ElementsAre(
                  DiskRange{location, kBlockSize}, DiskRange{location + records.size, 512},
                  DiskRange{location + kBlockSize + 512, records.size - kBlockSize - 512}));
  EXPECT_THAT(view_.quarantine.withheld_ranges,
              testing::ElementsAre(WithheldRange{{location + kBlockSize, 512}}));
}

TEST_F(QuarantineTransitionTest, AnyNumberOfDistantRangesFitsTheViewRecord) {
  const std::vector<DiskRange> ranges = make_ranges(50'000, kGiB);
  withhold_ranges(view_, ranges);
  EXPECT_LE(get_max_view_record_size(view_), kViewCopySize);
  EXPECT_TRUE(are_withheld(ranges));
}

TEST_F(QuarantineTransitionTest, ShortageOfSpareSpaceEndsNoQuarantine) {
  withhold_ranges(view_, make_ranges(3, kMiB));
  const DiskRange records{superblock_.get_group_offset(1), 4 * kMiB};
  EXPECT_FALSE(start_redirections(view_, superblock_, {&records, 1}).empty());
  finish_moves(view_, {});
  view_.quarantine.time += kQuarantineDuration - 1s;
  const Quarantine expected = view_.quarantine;
  release_expired_entries(view_);
  EXPECT_EQ(view_.quarantine, expected);
  view_.quarantine.time += 1s;
  release_expired_entries(view_);
  finish_moves(view_, {});
  EXPECT_THAT(view_.quarantine.redirections, testing::IsEmpty());
}

TEST_F(QuarantineTransitionTest, CloseSectorsShareARedirection) {
  superblock_ = plan_layout(kTiB, 512, /*has_format_2=*/true).value();
  EXPECT_THAT(start_redirections(view_, superblock_, make_ranges(16'000, 8 * kKiB)),
              testing::IsEmpty());
  EXPECT_EQ(view_.quarantine.redirections.size(), 2000);
}

TEST_F(QuarantineTransitionTest, BothFullListsFitTheViewRecord) {
  superblock_ = plan_layout(200 * kTiB, 512, /*has_format_2=*/true).value();
  withhold_ranges(view_, make_ranges(2000, kGiB));
  EXPECT_FALSE(start_redirections(view_, superblock_, make_ranges(20'000, kGiB)).empty());
  EXPECT_GT(view_.quarantine.redirections.size(), 8000);
  EXPECT_LE(get_max_view_record_size(view_), kViewCopySize);
}

}  // namespace
}  // namespace rollfs
