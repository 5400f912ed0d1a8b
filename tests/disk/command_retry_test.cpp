#include "disk/command_retry.h"

#include <gtest/gtest.h>

#include <numeric>

namespace rollfs {
namespace {

std::vector<Duration> list_delays(CommandRetry& retry, int code) {
  std::vector<Duration> delays;
  while (const std::optional<Duration> delay = retry.record_failure({.code = code})) {
    delays.push_back(*delay);
  }
  return delays;
}

TEST(CommandRetryTest, IoErrorIsFinalAfterTenConsecutiveAttempts) {
  CommandRetry retry(0s);
  ASSERT_TRUE(retry.record_failure({.code = EIO}));
  ASSERT_TRUE(retry.record_failure({.code = kErrorUnreachable}));
  const std::vector<Duration> delays = list_delays(retry, EIO);
  EXPECT_EQ(delays.size(), 9);
  EXPECT_EQ(std::reduce(delays.begin(), delays.end()), 511ms);
}

TEST(CommandRetryTest, WriteIsRepeatedForTenSecondsUnlessFenced) {
  CommandRetry retry(CommandRetry::kWriteDuration);
  EXPECT_TRUE(list_delays(retry, kErrorFenced).empty());
  const std::vector<Duration> delays = list_delays(retry, EIO);
  EXPECT_EQ(std::chrono::floor<std::chrono::seconds>(std::reduce(delays.begin(), delays.end())),
            10s);
}

TEST(CommandRetryTest, RepeatsTheOtherErrorsOfAnArray) {
  for (const int code : {ENOSPC, EREMOTEIO, EILSEQ}) {
    CommandRetry retry(0s);
    EXPECT_EQ(list_delays(retry, code).size(), 9) << code;
  }
}

}  // namespace
}  // namespace rollfs
