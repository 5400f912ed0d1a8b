#include "base/rate_limit.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

TEST(RateLimitTest, PermitsBurstAndThenOneEventPerInterval) {
  RateLimit limit(1s, 2);
  const TimePoint start(1h);
  EXPECT_TRUE(limit.try_acquire(start));
  EXPECT_TRUE(limit.try_acquire(start));
  EXPECT_FALSE(limit.try_acquire(start + 999ms));
  EXPECT_TRUE(limit.try_acquire(start + 1s));
  EXPECT_FALSE(limit.try_acquire(start + 1s));
}

}  // namespace
}  // namespace rollfs
