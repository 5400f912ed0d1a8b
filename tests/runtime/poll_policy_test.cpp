#include "runtime/poll_policy.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

class PollPolicyTest : public testing::Test {
 protected:
  static constexpr int kWaitCount = 10'000;

  // Returns how many of kWaitCount waits poll. `get_duration` receives the index of the wait.
  int count_polls(const std::function<Duration(int)>& get_duration) {
    int poll_count = 0;
    for (int index = 0; index < kWaitCount; ++index) {
      poll_count += policy_.should_poll() ? 1 : 0;
      policy_.record_wait(get_duration(index));
    }
    return poll_count;
  }

  int count_polls(Duration duration) {
    return count_polls([duration](int) { return duration; });
  }

  bool has_spare_cpu_ = true;
  PollPolicy policy_{[this] { return has_spare_cpu_; }};
};

TEST_F(PollPolicyTest, PollsDuringShortWaitsAndStopsAfterThem) {
  EXPECT_GT(count_polls(30us), kWaitCount * 9 / 10);
  EXPECT_LT(count_polls(1ms), 10);
}

TEST_F(PollPolicyTest, NeverPollsIfAQuarterOfTheWaitsAreLong) {
  EXPECT_EQ(count_polls([](int index) { return index % 4 == 0 ? 500us : 30us; }), 0);
}

TEST_F(PollPolicyTest, StopsWhenOtherThreadsNeedTheCpu) {
  ASSERT_GT(count_polls(30us), 0);
  has_spare_cpu_ = false;
  EXPECT_LT(count_polls(30us), 200);
  EXPECT_EQ(count_polls(30us), 0);
}

// As with a caller that runs on the same CPU.
TEST_F(PollPolicyTest, SeldomPollsIfPollingDelaysTheEvent) {
  EXPECT_LT(count_polls([&](int) { return policy_.should_poll() ? 85us : 10us; }), kWaitCount / 50);
}

}  // namespace
}  // namespace rollfs
