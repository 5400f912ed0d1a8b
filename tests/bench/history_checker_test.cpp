// Constructed histories that each violate one rule, beside similar ones that are legal.
#include "tools/history/history_checker.h"

#include <algorithm>
#include <map>

#include "support/result_matchers.h"
#include "tools/bench/bench_random.h"
#include "tools/history/history_report.h"

namespace rollfs {
namespace {

using enum HistoryAction;
using Names = std::vector<std::string_view>;

constexpr uint64_t kA = make_history_value(0, 1);
constexpr uint64_t kB = make_history_value(1, 1);
constexpr uint64_t kC = make_history_value(1, 2);

WallTime make_time(int milliseconds) { return WallTime(1000s + (milliseconds * 1ms)); }

// Starts with the markers of a complete run of two nodes. Times are in milliseconds.
class HistoryCheckerTest : public testing::Test {
 protected:
  HistoryCheckerTest() {
    events_.reserve(100);  // Keeps the references that add_event() returns valid.
    for (const uint32_t node : {0U, 1U}) {
      add_event(kStart, 0, 0, 0, /*argument=*/2).node = node;
      add_event(kFinish, 0, 100'000, 100'000).node = node;
    }
    add_event(kRelease, 0, 100'000, 100'000);
    add_event(kSpace, 0, 200'000, 200'001);
    workload_ = HistoryWorkload::kRegister;
  }

  HistoryEvent& add_event(HistoryAction action, uint64_t value, int start, int end,
                          uint64_t argument = 0) {
    return events_.emplace_back(HistoryEvent{.workload = workload_,
                                             .action = action,
                                             .value = value,
                                             .argument = argument,
                                             .start_time = make_time(start),
                                             .end_time = make_time(end)});
  }

  void remove_events(HistoryAction action) {
    std::erase_if(events_, [&](const HistoryEvent& event) { return event.action == action; });
  }

  [[nodiscard]] Names get_violations() const {
    const HistoryVerdict verdict = check_history(events_, options_);
    Names names;
    for (const HistoryViolations::Example& example : verdict.violations.get_examples()) {
      names.push_back(kHistoryRules.at(static_cast<size_t>(example.rule)).name);
    }
    return names;
  }

  HistoryWorkload workload_ = HistoryWorkload::kControl;
  std::vector<HistoryEvent> events_;
  HistoryCheckOptions options_;
};

TEST_F(HistoryCheckerTest, ReadAfterOverwriteIsStale) {
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 3, 6);
  add_event(kRead, kA, 5, 8);
  add_event(kRead, kB, 11, 12);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kRead, kA, 9, 10);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
  EXPECT_THAT(format_history_text(check_history(events_, options_)),
              testing::HasSubstr(format_history_event(events_.back())));
}

TEST_F(HistoryCheckerTest, StaleReadAfterFsyncViolatesDurability) {
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 3, 4);
  add_event(kSync, kB, 5, 6);
  add_event(kRead, kA, 7, 8);
  EXPECT_EQ(get_violations(), Names{"lost_synced_write"});
}

TEST_F(HistoryCheckerTest, NoWriteStartsAndSucceedsAfterASeal) {
  workload_ = HistoryWorkload::kSeal;
  add_event(kSeal, 0, 1, 4);
  add_event(kWrite, kA, 2, 5);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kWrite, kB, 6, 7);
  EXPECT_EQ(get_violations(), Names{"changed_sealed_file"});
}

TEST_F(HistoryCheckerTest, FailedWriteTakesNoEffectAfterASeal) {
  workload_ = HistoryWorkload::kSeal;
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 3, 4).error_code = EIO;
  add_event(kSeal, 0, 5, 6);
  add_event(kRead, kB, 9, 10);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kRead, kA, 7, 8);
  EXPECT_EQ(get_violations(), Names{"changed_sealed_file"});
}

TEST_F(HistoryCheckerTest, DeferredDataMayBeLostOnlyByAFaultOfItsWriterBeforeAClose) {
  workload_ = HistoryWorkload::kDeferral;
  const uint64_t object = (kMaximumHistoryNodeCount + 1) * kDeferredRegistersPerFile;
  add_event(kWrite, kB, 1, 2).object = object;
  add_event(kWrite, kC, 3, 4).object = object + 1;
  add_event(kLostRead, 0, 9, 10).object = object + 1;
  EXPECT_EQ(get_violations(), Names{"unexplained_loss"});
  HistoryEvent& fault = add_event(kOpen, 0, 7, 8);
  fault.error_code = ENOTCONN;
  EXPECT_EQ(get_violations(), Names{"unexplained_loss"});
  fault.node = 1;
  HistoryEvent& close = add_event(kClose, kB, 5, 6);
  close.object = object;
  EXPECT_EQ(get_violations(), Names{});
  close.object = object + 1;
  EXPECT_EQ(get_violations(), Names{"lost_synced_write"});
}

TEST_F(HistoryCheckerTest, ObjectsAreIndependent) {
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 3, 4).object = 1;
  add_event(kWrite, kC, 3, 4).workload = HistoryWorkload::kPublish;
  add_event(kRead, kA, 7, 8);
  EXPECT_EQ(get_violations(), Names{});
}

TEST_F(HistoryCheckerTest, ClockSkewMakesNearbyCallsConcurrent) {
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 20, 21);
  add_event(kRead, kA, 25, 26);
  options_.clock_skew = 4ms;
  EXPECT_EQ(get_violations(), Names{});
  options_.clock_skew = 3ms;
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

TEST_F(HistoryCheckerTest, UnconfirmedStoreMayBeLostUntilAnotherNodeReadsIt) {
  workload_ = HistoryWorkload::kMapping;
  add_event(kWrite, kA, 1, 2);
  add_event(kUnconfirmedWrite, kB, 3, 40'000);
  add_event(kRead, kA, 50'000, 50'001);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kRead, kB, 5, 6);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

TEST_F(HistoryCheckerTest, LoadMayBeStaleOnlyIfItsMountWasAbortedAfterThePreviousCall) {
  HistoryEvent& failure = add_event(kOtherIo, 0, 7, 8);
  failure.error_code = ENOTCONN;
  workload_ = HistoryWorkload::kMapping;
  add_event(kWrite, kA, 1, 2);
  HistoryEvent& remote_write = add_event(kWrite, kB, 3, 8);
  remote_write.node = 1;
  add_event(kOtherIo, 0, 5, 6);
  HistoryEvent& load = add_event(kRead, kA, 11, 12);
  EXPECT_EQ(get_violations(), Names{});
  load.value = kC;
  EXPECT_EQ(get_violations(), Names{"unwritten_value"});
  load.value = kA;
  remote_write.end_time = make_time(4);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
  remote_write.end_time = make_time(8);
  failure.node = 1;
  EXPECT_EQ(get_violations(), Names{"stale_read"});
  failure.node = 0;
  add_event(kOtherIo, 0, 9, 10);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

TEST_F(HistoryCheckerTest, CopyAfterAnAbortMayLackOnlyTheAppendsSinceThePreviousCall) {
  add_event(kOtherIo, 0, 7, 8).error_code = ECONNABORTED;
  workload_ = HistoryWorkload::kGrowth;
  HistoryEvent& append = add_event(kWrite, kB, 3, 9);
  append.node = 1;
  add_event(kLogEntry, kB, 90, 90, /*argument=*/0);
  add_event(kOtherIo, 0, 5, 6);
  add_event(kOtherIo, 0, 10, 11, kTransferStepArgument);
  add_event(kRead, 0, 11, 12, /*argument=*/0);
  EXPECT_EQ(get_violations(), Names{});
  append.end_time = make_time(4);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

TEST_F(HistoryCheckerTest, SeekAndAppendPositionFollowTheLog) {
  workload_ = HistoryWorkload::kGrowth;
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 3, 6);
  add_event(kLogEntry, kA, 90, 90, /*argument=*/0);
  add_event(kLogEntry, kB, 90, 90, /*argument=*/1);
  HistoryEvent& position = add_event(kAppendPosition, kB, 7, 8, /*argument=*/2);
  add_event(kLogSize, 0, 4, 5, /*argument=*/1);
  EXPECT_EQ(get_violations(), Names{});
  position.argument = 1;
  add_event(kLogSize, 0, 7, 8, /*argument=*/1);
  EXPECT_EQ(get_violations(), (Names{"wrong_position", "stale_read"}));
}

TEST_F(HistoryCheckerTest, TransferMayMissAnAppendUntilThatReturns) {
  workload_ = HistoryWorkload::kGrowth;
  add_event(kWrite, kA, 1, 10);
  add_event(kLogEntry, kA, 90, 90, /*argument=*/0);
  add_event(kLogSize, 0, 2, 3, /*argument=*/1);
  add_event(kRead, 0, 4, 5, /*argument=*/0);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kRead, 0, 11, 12, /*argument=*/0);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

uint64_t make_file_time(int milliseconds) {
  return make_time(milliseconds).time_since_epoch().count();
}

TEST_F(HistoryCheckerTest, TimeReflectsEachChangeThatHasReturned) {
  workload_ = HistoryWorkload::kTime;
  add_event(kWrite, kA, 100, 101);
  add_event(kWrite, kB, 200, 210);
  add_event(kTimeStatus, make_file_time(100), 205, 220);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kTimeStatus, make_file_time(100), 211, 212);
  EXPECT_EQ(get_violations(), Names{"stale_time"});
}

TEST_F(HistoryCheckerTest, TimeStaysUntilTheNextChange) {
  workload_ = HistoryWorkload::kTime;
  add_event(kWrite, kA, 100, 110);
  add_event(kTimeStatus, make_file_time(105), 111, 112);
  add_event(kTimeStatus, make_file_time(106), 300, 301);
  EXPECT_EQ(get_violations(), Names{"unstable_time"});
  add_event(kUnconfirmedWrite, kB, 200, 201);
  EXPECT_EQ(get_violations(), Names{});
}

TEST_F(HistoryCheckerTest, LinkCountIncludesExactlyTheSubdirectoriesThatCanExist) {
  workload_ = HistoryWorkload::kTime;
  add_event(kWrite, kA, 100, 110, kAddedSubdirectory);
  add_event(kWrite, kB, 200, 210, kRemovedSubdirectory);
  add_event(kUnconfirmedWrite, kC, 300, 310, kAddedSubdirectory);
  const auto list_valid_counts = [&](int time) {
    std::vector<uint64_t> counts;
    for (uint64_t count = 2; count < 6; ++count) {
      add_event(kTimeStatus, make_file_time(time), time, time + 1, count);
      if (const Names names = get_violations(); names.empty()) {
        counts.push_back(count);
      } else {
        EXPECT_EQ(names, Names{"wrong_link_count"});
      }
      events_.pop_back();
    }
    return counts;
  };
  using testing::ElementsAre;
  EXPECT_THAT(list_valid_counts(50), ElementsAre(2));
  EXPECT_THAT(list_valid_counts(105), ElementsAre(2, 3));
  EXPECT_THAT(list_valid_counts(111), ElementsAre(3));
  EXPECT_THAT(list_valid_counts(205), ElementsAre(2, 3));
  EXPECT_THAT(list_valid_counts(211), ElementsAre(2));
  EXPECT_THAT(list_valid_counts(400), ElementsAre(2, 3));
}

TEST_F(HistoryCheckerTest, OpenFollowsTheLastChangeOfPermissions) {
  workload_ = HistoryWorkload::kPermission;
  add_event(kWrite, 1, 1, 2);
  add_event(kWrite, 0, 10, 20);
  add_event(kAccess, 1, 19, 25);
  add_event(kAccess, 0, 5, 11);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kAccess, 0, 3, 4);
  add_event(kAccess, 1, 21, 22);
  EXPECT_EQ(get_violations(), (Names{"stale_permission", "stale_permission"}));
  add_event(kWrite, 1, 9, 11);  // May be the later one of the two concurrent changes.
  EXPECT_EQ(get_violations(), Names{"stale_permission"});
}

TEST_F(HistoryCheckerTest, FailedWriteMayTakeEffectLateButNotBeUndone) {
  add_event(kWrite, kA, 1, 2);
  add_event(kWrite, kB, 3, 4).error_code = ENOTCONN;
  add_event(kRead, kA, 5, 6);
  add_event(kRead, kB, 7, 8);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kRead, kA, 9, 10);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

TEST_F(HistoryCheckerTest, ConcurrentWritesMustNotAlternate) {
  add_event(kWrite, kA, 1, 100);
  add_event(kWrite, kB, 1, 100);
  add_event(kRead, kA, 2, 3);
  add_event(kRead, kB, 4, 5);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kRead, kA, 6, 7);
  EXPECT_THAT(get_violations(), testing::Contains("resurrected_value"));
}

TEST_F(HistoryCheckerTest, ValueMustHaveBeenWrittenUnlessRecordIsCutShort) {
  add_event(kRead, kB, 1, 2);
  EXPECT_EQ(get_violations(), Names{"unwritten_value"});
  remove_events(kFinish);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kWrite, kB, 3, 4);
  EXPECT_EQ(get_violations(), Names{"unwritten_value"});
}

TEST_F(HistoryCheckerTest, ReportsDamagedReads) {
  add_event(kTornRead, kA, 1, 2, kB);
  add_event(kCorruptRead, kA, 3, 4);
  add_event(kMissingName, 0, 5, 6);
  EXPECT_EQ(get_violations(), (Names{"torn_read", "corrupt_read", "missing_name"}));
}

TEST_F(HistoryCheckerTest, StallIsLimitedTo30Seconds) {
  add_event(kOpen, 0, 0, 30'000);
  add_event(kOpen, 0, 0, 30'500).error_code = EIO;
  EXPECT_EQ(get_violations(), Names{});
  add_event(kOpen, 0, 0, 30'001);
  add_event(kOpen, 0, 0, 31'001).error_code = EIO;
  EXPECT_EQ(get_violations(), (Names{"stall", "stall"}));
}

TEST_F(HistoryCheckerTest, ErrorIsViolationOnlyOnNodeKnownToBeHealthy) {
  add_event(kOpen, 0, 1, 2).error_code = EIO;
  add_event(kOpen, 0, 3, 4).error_code = EIO;
  add_event(kOpen, 0, 5000, 5001).error_code = EIO;
  EXPECT_EQ(get_violations(), Names{});
  const std::vector<CallErrorInterval> errors = check_history(events_, options_).nodes[0].errors;
  ASSERT_EQ(errors.size(), 2);
  EXPECT_EQ(errors[0].kind, "open EIO");
  EXPECT_EQ(errors[0].count, 2);
  EXPECT_EQ(errors[1].first_time, make_time(5001));
  options_.faulty_nodes = std::set{0U};
  EXPECT_EQ(get_violations(), Names{});
  options_.faulty_nodes = std::set{1U};
  EXPECT_EQ(get_violations(), Names(3, "unexpected_error"));
}

TEST_F(HistoryCheckerTest, OnlyALoadOrStoreReportsALossAndOnlySinceItsMappingExists) {
  workload_ = HistoryWorkload::kMapping;
  add_event(kSync, kA, 1, 2);
  add_event(kRead, 0, 2000, 2001, kMappedAccess).error_code = EIO;
  add_event(kRead, 0, 4000, 4001, kMappedAccess).error_code = EIO;
  add_event(kRead, 0, 6000, 6001).error_code = EIO;
  add_event(kRead, 0, 8000, 8001, kMappedAccess).error_code = EIO;
  add_event(kRead, 0, 8002, 8003).error_code = EIO;
  const std::vector<CallErrorInterval> errors = check_history(events_, options_).nodes[0].errors;
  ASSERT_EQ(errors.size(), 4);
  EXPECT_EQ(errors[0].previous_sync_time, make_time(1));
  EXPECT_EQ(errors[1].previous_sync_time, make_time(2000));
  EXPECT_EQ(errors[2].previous_sync_time, std::nullopt);
  EXPECT_EQ(errors[3].previous_sync_time, std::nullopt);
}

TEST_F(HistoryCheckerTest, OrphanMayFailOnlyAfterFaultOfItsNode) {
  add_event(kOpen, 0, 1000, 9000);               // Before the orphan was opened.
  add_event(kOpen, 0, 11'000, 19'000).node = 1;  // On another node.
  workload_ = HistoryWorkload::kOrphan;
  add_event(kRead, 0, 20'000, 20'001, make_time(10'000).time_since_epoch().count()).error_code =
      ESTALE;
  EXPECT_EQ(get_violations(), Names{"unusable_orphan"});
  add_event(kOpen, 0, 11'000, 19'000);
  EXPECT_EQ(get_violations(), Names{});
}

TEST_F(HistoryCheckerTest, SpaceMustReturnWithin60Seconds) {
  add_event(kSpace, 1001, 159'000, 159'001, /*argument=*/1000);
  add_event(kSpace, 1000, 161'000, 161'001, /*argument=*/1000);
  EXPECT_EQ(get_violations(), Names{});
  add_event(kSpace, 1001, 160'000, 160'001, /*argument=*/1000);
  EXPECT_EQ(get_violations(), Names{"leaked_space"});
}

TEST_F(HistoryCheckerTest, IncompleteHistoryDoesNotPass) {
  std::erase_if(events_, [](const HistoryEvent& event) { return event.node == 1; });
  EXPECT_EQ(get_violations(), Names{"incomplete_history"});
  events_.clear();
  EXPECT_EQ(get_violations(), Names{"incomplete_history"});
}

class LogCheckerTest : public HistoryCheckerTest {
 protected:
  LogCheckerTest() {
    workload_ = HistoryWorkload::kLog;
    add_event(kWrite, kA, 1, 2);
    add_event(kWrite, kB, 3, 10);
  }

  void set_final_log(const std::vector<uint64_t>& values) {
    remove_events(kLogEntry);
    for (size_t index = 0; index < values.size(); ++index) {
      add_event(kLogEntry, values[index], 1000, 1001, index);
    }
  }

  void add_read(const std::vector<uint64_t>& values, int start, int end) {
    uint64_t digest = 0;
    for (const uint64_t value : values) {
      digest = extend_log_digest(digest, value);
    }
    add_event(kRead, digest, start, end, values.size());
  }
};

TEST_F(LogCheckerTest, FinalLogHoldsEachAcknowledgedRecordOnceAndInOrder) {
  set_final_log({kA, kB});
  EXPECT_EQ(get_violations(), Names{});
  set_final_log({kA, kB, kB});
  EXPECT_EQ(get_violations(), Names{"duplicate_append"});
  set_final_log({kB, kA});
  EXPECT_EQ(get_violations(), Names{"reordered_append"});
  set_final_log({kA, kB, kC});
  EXPECT_EQ(get_violations(), Names{"unwritten_value"});
  set_final_log({kA});
  EXPECT_EQ(get_violations(), Names{"lost_append"});
  add_event(kSync, kB, 11, 12);
  EXPECT_EQ(get_violations(), Names{"lost_synced_write"});
}

TEST_F(LogCheckerTest, FailedAppendMayBeAbsentOrLate) {
  add_event(kWrite, kC, 1, 2).error_code = EIO;
  set_final_log({kA, kB});
  EXPECT_EQ(get_violations(), Names{});
  set_final_log({kA, kB, kC});
  EXPECT_EQ(get_violations(), Names{});
}

TEST_F(LogCheckerTest, ReadSeesEveryRecordThatWasAcknowledgedOrRead) {
  set_final_log({kA, kB});
  add_read({kA}, 4, 5);
  add_read({kA, kB}, 6, 7);
  EXPECT_EQ(get_violations(), Names{});
  add_read({kA}, 8, 9);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
  remove_events(kRead);
  add_read({kA}, 11, 12);
  EXPECT_EQ(get_violations(), Names{"stale_read"});
}

TEST_F(LogCheckerTest, StatusShowsTheSizeAndTimeOfTheLastAppend) {
  add_event(kWrite, kC, 100, 110);
  set_final_log({kA, kB, kC});
  const auto check_status = [&](uint64_t record_count, int modification_time) {
    remove_events(kLogStatus);
    add_event(kLogStatus, make_time(modification_time).time_since_epoch().count(), 200, 201,
              record_count);
    return get_violations();
  };
  EXPECT_EQ(check_status(3, 105), Names{});
  EXPECT_EQ(check_status(3, 5), Names{"stale_time"});
  EXPECT_EQ(check_status(2, 105), Names{"stale_read"});
  EXPECT_EQ(check_status(4, 105), Names{"changed_log"});
}

TEST_F(HistoryCheckerTest, ExclusiveFileLockOverlapsNoOther) {
  workload_ = HistoryWorkload::kLock;
  add_event(kSharedLock, 0, 1, 40'000);
  add_event(kSharedLock, 0, 2, 5);
  add_event(kExclusiveLock, 0, 40'001, 40'010);
  EXPECT_EQ(get_violations(), Names{});
  for (const auto& [action, start] : {std::pair(kExclusiveLock, 10), std::pair(kSharedLock, 40'005),
                                      std::pair(kExclusiveLock, 40'005)}) {
    add_event(action, 0, start, start + 1);
    EXPECT_EQ(get_violations(), Names{"conflicting_locks"});
    events_.pop_back();
  }
}

TEST_F(LogCheckerTest, RecordThatWasReadMustRemain) {
  add_event(kWrite, kC, 1, 2).error_code = EIO;
  set_final_log({kA, kB});
  add_read({kA, kC}, 4, 5);
  add_read({kA, kB, kC}, 11, 12);
  EXPECT_EQ(get_violations(), (Names{"changed_log", "changed_log"}));
}

// Tries every order of the calls that `remaining` selects, starting from the value `current`.
bool is_linearizable(const std::vector<HistoryEvent>& calls, unsigned remaining, uint64_t current) {
  const auto is_remaining = [&](size_t index) { return (remaining & (1U << index)) != 0; };
  WallTime first_end = WallTime::max();
  for (size_t index = 0; index < calls.size(); ++index) {
    if (is_remaining(index) && calls[index].error_code == 0) {
      first_end = std::min(first_end, calls[index].end_time);
    }
  }
  for (size_t index = 0; index < calls.size(); ++index) {
    const HistoryEvent& call = calls[index];
    if (is_remaining(index) && call.start_time <= first_end &&
        (call.action == kWrite || call.value == current) &&
        is_linearizable(calls, remaining & ~(1U << index), call.value)) {
      return true;
    }
  }
  return remaining == 0;
}

TEST(RegisterCheckerTest, AgreesWithExhaustiveSearch) {
  constexpr unsigned kWriteCount = 3;
  constexpr unsigned kCallCount = 7;
  std::map<bool, int> outcome_counts;
  for (uint64_t seed = 0; seed < 30'000; ++seed) {
    BenchRandom random(seed);
    std::vector<HistoryEvent> calls;
    for (unsigned index = 0; index < kCallCount; ++index) {
      const bool is_write = index < kWriteCount;
      const auto start = static_cast<int>(random.generate_below(is_write ? 10 : 20));
      calls.push_back(
          {.action = is_write ? kWrite : kRead,
           .error_code = is_write && random.generate_bool(0.3) ? uint16_t{EIO} : uint16_t{0},
           .value = 1 + (is_write ? index : random.generate_below(kWriteCount)),
           .start_time = make_time(start),
           .end_time = make_time(start + static_cast<int>(random.generate_below(10)))});
    }
    HistoryViolations violations;
    check_register(calls, {}, violations);
    const bool expected = is_linearizable(calls, (1U << kCallCount) - 1, /*current=*/0);
    ASSERT_EQ(violations.get_total_count() == 0, expected) << "seed " << seed;
    ++outcome_counts[expected];
  }
  EXPECT_GT(outcome_counts[true], 3000);
  EXPECT_GT(outcome_counts[false], 3000);
}

}  // namespace
}  // namespace rollfs
