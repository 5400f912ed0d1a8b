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
  withhold_ranges(view_, ranges);
  view_.quarantine.time += 1min;
  EXPECT_FALSE(release_excess_entries(view_, superblock_));
  EXPECT_TRUE(are_withheld(ranges));
}

TEST_F(QuarantineTransitionTest, AnyNumberOfDistantRangesFitsTheViewRecord) {
  const std::vector<DiskRange> ranges = make_ranges(50'000, kGiB);
  withhold_ranges(view_, ranges);
  EXPECT_LE(get_max_view_record_size(view_), kViewCopySize);
  EXPECT_TRUE(are_withheld(ranges));
}

TEST_F(QuarantineTransitionTest, ShortageOfSpareSpaceEndsOnlyRedirectionsOfTheMinimumAge) {
  const std::vector<DiskRange> blocks = make_ranges(3, kMiB);
  withhold_ranges(view_, blocks);
  const DiskRange records{superblock_.get_group_offset(1), 4 * kMiB};
  EXPECT_FALSE(start_redirections(view_, superblock_, {&records, 1}).empty());
  finish_moves(view_, {});
  view_.quarantine.time += kMinQuarantineDuration;
  EXPECT_FALSE(release_excess_entries(view_, superblock_));
  view_.quarantine.time += 1s;
  EXPECT_TRUE(release_excess_entries(view_, superblock_));
  finish_moves(view_, {});
  EXPECT_THAT(view_.quarantine.redirections, testing::IsEmpty());
  EXPECT_TRUE(are_withheld(blocks));
}

}  // namespace
}  // namespace rollfs
