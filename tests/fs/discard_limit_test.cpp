#include "fs/space/discard_limit.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

// Returns the longest of 20 discards with the size of `limit`.
Duration run_discards(DiscardLimit& limit, Duration duration_per_mib) {
  Duration max_duration{};
  for (int index = 0; index < 20; ++index) {
    const Duration duration =
        duration_per_mib * static_cast<int64_t>(limit.get_size()) / int64_t{kMiB};
    max_duration = std::max(max_duration, duration);
    limit.record_discard(limit.get_size(), duration);
  }
  return max_duration;
}

TEST(DiscardLimitTest, ReachesTheMaximumOnAFastDisk) {
  DiscardLimit limit;
  run_discards(limit, 1ms);
  EXPECT_EQ(limit.get_size(), DiscardLimit::kMaxSize);
}

TEST(DiscardLimitTest, KeepsEachDiscardOfASlowDiskShort) {
  DiscardLimit limit;
  EXPECT_LE(run_discards(limit, 50ms), DiscardLimit::kTargetDuration);
}

TEST(DiscardLimitTest, ShrinksWhenTheDiskSlowsDown) {
  DiscardLimit limit;
  run_discards(limit, 1ms);
  run_discards(limit, 2s);
  EXPECT_EQ(limit.get_size(), DiscardLimit::kMinSize);
}

}  // namespace
}  // namespace rollfs
