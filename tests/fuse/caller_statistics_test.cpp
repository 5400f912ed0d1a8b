#include "fuse/host/caller_statistics.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace rollfs {
namespace {

TEST(CallerStatisticsTest, KeepsActiveCallersAmongShortLivedThreads) {
  constexpr uint32_t kShortLivedCount = 10'000;
  CallerStatistics statistics;
  TimePoint time;
  for (uint32_t index = 1; index <= kShortLivedCount; ++index) {
    statistics.record_activity(
        {.user_id = 1, .thread_id = 7, .time = time += 1us, .request_count = 1, .read_size = 2});
    statistics.record_activity({.user_id = 0,
                                .thread_id = index,
                                .time = time += 1us,
                                .request_count = 1,
                                .written_size = 3});
  }

  const nlohmann::json counters = statistics.encode_counters(TimePoint::max());
  ASSERT_EQ(counters.at("users").size(), 2);
  for (const nlohmann::json& user : counters.at("users")) {
    EXPECT_EQ(user.at("request_count"), kShortLivedCount);
    EXPECT_EQ(user.at("read_bytes"), user.at("uid") == 1 ? 2 * kShortLivedCount : 0);
    EXPECT_EQ(user.at("written_bytes"), user.at("uid") == 1 ? 0 : 3 * kShortLivedCount);
  }
  EXPECT_EQ(counters.at("threads").size(), 508);
  EXPECT_EQ(std::ranges::count_if(counters.at("threads"),
                                  [](const nlohmann::json& thread) {
                                    return thread.at("uid") == 1 &&
                                           thread.at("request_count") == uint64_t{kShortLivedCount};
                                  }),
            1);
}

}  // namespace
}  // namespace rollfs
