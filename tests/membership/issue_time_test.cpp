// The lease bound that an observer derives from the issue times of heartbeats.
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

constexpr NodeId kWriterId{.slot = 1, .incarnation = 1};

class IssueTimeTest : public testing::Test {
 protected:
  // Stores and reads a heartbeat with `issue_time` on a clock that has another origin.
  void observe_heartbeat(std::optional<Duration> issue_time, bool refuses_connections = true) {
    Heartbeat heartbeat{.id = kWriterId, .sequence = ++sequence_};
    if (issue_time) {
      heartbeat.issue_time = TimePoint(1000h + *issue_time);
    }
    const Superblock& superblock = cluster_.get_superblock();
    EXPECT_OK(cluster_.run_tool(context_.disk.write(
        superblock.get_heartbeat_offset(kWriterId.slot),
        {Buffer::copy_from(encode_heartbeat(heartbeat, superblock))}, Durability::kDurable)));
    EXPECT_OK(cluster_.run_tool(context_.monitor.read_heartbeats({kWriterId})));
    context_.monitor.set_refusal(kWriterId, refuses_connections);
  }

  [[nodiscard]] double get_remaining_seconds() const {
    const TimePoint bound = context_.monitor.get_lease_bound(kWriterId, Timeouts().lease);
    return (bound - context_.loop.get_time()) / 1.0s;
  }

  TestCluster cluster_;
  MembershipContext context_ = cluster_.create_tool_context(cluster_.get_tool_disk());
  uint64_t sequence_ = 0;
};

TEST_F(IssueTimeTest, DatesAHeldHeartbeatWithTheClockMargin) {
  observe_heartbeat(0s);
  cluster_.run_for(10s);
  observe_heartbeat(8s);
  EXPECT_NEAR(get_remaining_seconds(), (8 + 3) * 1.125 - 10, 0.01);
}

TEST_F(IssueTimeTest, WaitsForTheLeaseOfAReadBack) {
  observe_heartbeat(0s);
  cluster_.run_for(20s);
  observe_heartbeat(1s);
  observe_heartbeat(4s);
  EXPECT_NEAR(get_remaining_seconds(), 0.75 * 1.125, 0.01);
}

TEST_F(IssueTimeTest, OlderHeartbeatDoesNotLowerTheBound) {
  observe_heartbeat(20s);
  observe_heartbeat(0s);
  EXPECT_NEAR(get_remaining_seconds(), 3.375, 0.01);
}

TEST_F(IssueTimeTest, NeedsARefusalAndBothIssueTimes) {
  observe_heartbeat(0s, /*refuses_connections=*/false);
  cluster_.run_for(20s);
  observe_heartbeat(1s, /*refuses_connections=*/false);
  EXPECT_NEAR(get_remaining_seconds(), 3.375, 0.01);
  for (const std::optional<Duration> issue_time : {std::optional<Duration>(), {2s}}) {
    cluster_.run_for(20s);
    observe_heartbeat(issue_time);
    EXPECT_NEAR(get_remaining_seconds(), 3.375, 0.01);
  }
}

TEST_F(IssueTimeTest, MatchesGoldenBytes) {
  const Heartbeat heartbeat{.id = kWriterId, .issue_time = TimePoint(Duration(0x0102))};
  const Bytes sector = encode_heartbeat(heartbeat, cluster_.get_superblock());
  EXPECT_EQ(as_text(ByteSpan(sector).subspan(52, 14)),
            std::string_view("\x10\0\0\0\0\0\x02\x01\0\0\0\0\0\0", 14));
  EXPECT_EQ(decode_heartbeat(sector, cluster_.get_superblock(), kWriterId.slot), heartbeat);
}

}  // namespace
}  // namespace rollfs
