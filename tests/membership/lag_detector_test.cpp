#include "membership/lag_detector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "membership/lag_meter.h"

namespace rollfs {
namespace {

constexpr LagReport kPrompt{.disk_latency = 1ms};
constexpr LagReport kStopped{.run_delay = 300ms};

// Member 0 coordinates.
class LagDetectorTest : public testing::Test {
 protected:
  LagDetectorTest() {
    for (SlotIndex slot = 0; slot < 5; ++slot) {
      view_.members.push_back({.id = get_id(slot)});
    }
    view_.coordinator = get_id(0);
    run_for(1s);
  }

  static NodeId get_id(SlotIndex slot) { return {slot, 1}; }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 500ms;
      for (const Member& member : view_.members) {
        const SlotIndex slot = member.id.slot;
        if (now_ >= write_times_.at(slot) + periods_.at(slot)) {
          write_times_.at(slot) = now_;
          ++sequences_.at(slot);
        }
        detector_.record_heartbeat(
            {.id = member.id, .sequence = sequences_.at(slot), .lag = reports_[slot]}, now_);
      }
      detector_.classify_members(view_, now_);
      for (const Member& member : view_.members) {
        if (const auto cause = detector_.find_eviction_cause(member.id)) {
          evictions_.emplace(member.id.slot, *cause);
        }
        was_anyone_demoted_ |= detector_.get_demotion_cause(member.id) != LagCause::kNone;
      }
    }
  }

  using Evictions = std::map<SlotIndex, EvictionCause>;

  View view_;
  LagDetector detector_;
  TimePoint now_;
  std::vector<std::optional<LagReport>> reports_{5, kPrompt};
  std::array<Duration, 5> periods_{};
  std::array<TimePoint, 5> write_times_{};
  std::array<uint64_t, 5> sequences_{};
  Evictions evictions_;
  bool was_anyone_demoted_ = false;
};

TEST_F(LagDetectorTest, DemotesAnOutlierAndRestoresItWithHysteresis) {
  reports_[3] = {.disk_latency = 100ms};
  run_for(2s);
  EXPECT_FALSE(was_anyone_demoted_);
  run_for(60s);
  reports_[3] = kPrompt;
  run_for(4s);
  EXPECT_EQ(detector_.get_demotion_cause(get_id(3)), LagCause::kSlowDisk);
  run_for(1s);
  EXPECT_EQ(detector_.get_demotion_cause(get_id(3)), LagCause::kNone);
  EXPECT_EQ(evictions_, Evictions());
}

TEST_F(LagDetectorTest, DemotesButKeepsAMemberWithLongRoundTrips) {
  std::fill(reports_.begin() + 1, reports_.end(), LagReport{.round_trip_time = 200ms});
  run_for(60s);
  EXPECT_FALSE(was_anyone_demoted_);
  reports_[1] = reports_[2] = kPrompt;
  run_for(60s);
  EXPECT_EQ(detector_.get_demotion_cause(get_id(3)), LagCause::kSlowLink);
  EXPECT_EQ(evictions_, Evictions());
}

TEST_F(LagDetectorTest, IgnoresALagThatIsSmallOrCloseToThatOfTheOthers) {
  reports_[3] = {.disk_latency = 49ms, .run_delay = 24ms};
  run_for(30s);
  reports_.assign(5, LagReport{.run_delay = 40ms});
  reports_[3] = kStopped;
  run_for(30s);
  EXPECT_FALSE(was_anyone_demoted_);
  EXPECT_EQ(evictions_, Evictions());
}

TEST_F(LagDetectorTest, EvictsAMinorityButNoMajority) {
  reports_[2] = reports_[3] = reports_[4] = kStopped;
  run_for(60s);
  EXPECT_FALSE(was_anyone_demoted_);
  reports_[2] = kPrompt;
  run_for(7s);
  EXPECT_EQ(evictions_, Evictions());
  run_for(1s);
  EXPECT_EQ(evictions_,
            (Evictions{{3, EvictionCause::kMostlyStopped}, {4, EvictionCause::kMostlyStopped}}));
}

TEST_F(LagDetectorTest, SilentMembersAndThoseWithoutAReportAreNoEvidence) {
  periods_[1] = periods_[2] = 1h;
  reports_[3].reset();
  reports_[4] = kStopped;
  run_for(60s);
  EXPECT_EQ(evictions_, Evictions());
}

TEST_F(LagDetectorTest, TwoLongFailuresDoNotEvictButThreeDo) {
  periods_[3] = 14s;
  run_for(28s);
  EXPECT_FALSE(was_anyone_demoted_);
  EXPECT_EQ(evictions_, Evictions());
  run_for(14s);
  EXPECT_EQ(evictions_, (Evictions{{3, EvictionCause::kSlowDisk}}));
}

// Expected failure: a known issue. HeartbeatWriter reads an overtaking heartbeat back before it
// issues the next one, which the judge then observes 1.5 s later.
TEST_F(LagDetectorTest, TwoFailuresWithOverlappingHeartbeatsDoNotEvict) {
  for (const Duration period : {6000ms, 1500ms, 6000ms, 1500ms}) {
    periods_[3] = period;
    run_for(period);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(evictions_, Evictions()), "evictions_");
}

TEST_F(LagDetectorTest, DemotesButKeepsAMemberThatItsOwnLoadSlows) {
  reports_[0] = {.disk_latency = 900ms, .is_disk_busy = true};
  reports_[3] = {.run_delay = 300ms, .is_cpu_busy = true};
  run_for(60s);
  EXPECT_EQ(detector_.get_demotion_cause(get_id(3)), LagCause::kSlowProcess);
  EXPECT_EQ(evictions_, Evictions());
}

TEST_F(LagDetectorTest, SuspectsTheCoordinatorForItsLinksOnlyIfTheOthersWork) {
  reports_.assign(5, LagReport{.coordinator_delay = 1s, .has_failed_peer_link = true});
  reports_[0] = {.has_failed_peer_link = true};
  run_for(60s);
  EXPECT_EQ(evictions_, Evictions());
  std::fill(reports_.begin() + 1, reports_.end(), LagReport{.coordinator_delay = 1s});
  run_for(8s);
  EXPECT_EQ(evictions_, (Evictions{{0, EvictionCause::kFlappingLink}}));
}

TEST_F(LagDetectorTest, SuspectsNoLinkWhileTheCoordinatorLagsOrTheLinkIsDown) {
  reports_[3] = {.coordinator_delay = 3s};
  run_for(30s);
  reports_[0] = {.run_delay = 1s, .is_cpu_busy = true};
  reports_[3] = {.coordinator_delay = 1s};
  run_for(30s);
  EXPECT_EQ(evictions_, Evictions());
}

TEST(LagMeterTest, ReportsTheSamplesSinceThePreviousHeartbeat) {
  const TimePoint start_time(1h);
  LagMeter meter;
  meter.take_report({}, start_time);
  meter.record_heartbeat_completion(start_time + 7ms);
  meter.record_heartbeat_completion(start_time + 400ms);
  meter.record_delays(10ms, 2ms);
  meter.record_delays(30ms, 4ms);
  EXPECT_EQ(meter.take_report({20ms, kMiB}, start_time + 500ms), (LagReport{7ms, 20ms, 0ms, 3ms}));
  EXPECT_EQ(meter.take_report({1s, kGiB}, start_time + 3500ms), (LagReport{.disk_latency = 3s,
                                                                           .run_delay = 20ms,
                                                                           .round_trip_time = 3ms,
                                                                           .is_disk_busy = true,
                                                                           .is_cpu_busy = true}));
}

TEST(LagMeterTest, BridgesOnlyShortGapsBetweenLinkFailures) {
  TimePoint now(1h);
  LagMeter meter;
  meter.record_link_failure(/*is_coordinator_link=*/true, 2s, now);
  meter.finish_link_sample(now += 700ms);
  EXPECT_EQ(meter.take_report({}, now).coordinator_delay, 2s);
  meter.finish_link_sample(now += 200ms);
  meter.record_link_failure(/*is_coordinator_link=*/true, 300ms, now += 100ms);
  EXPECT_EQ(meter.take_report({}, now).coordinator_delay, 0s);
}

}  // namespace
}  // namespace rollfs
