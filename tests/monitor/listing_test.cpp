#include <gmock/gmock.h>

#include "monitor/activity_report.h"
#include "monitor/lock_listing.h"
#include "monitor/text_format.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

Json make_lock(int node_id, const std::string& mode) {
  return {{"node_id", node_id}, {"mode", mode}};
}

Json make_file_lock(int node_id, const std::string& mode, const std::string& owner, int first_byte,
                    int last_byte) {
  Json lock = make_lock(node_id, mode);
  lock.update({{"owner", owner}, {"first_byte", first_byte}, {"last_byte", last_byte}});
  return lock;
}

Json make_activity(int process_id, int seconds, int request_count) {
  return {{"pid", process_id},
          {"clock_seconds", seconds},
          {"request_count", request_count},
          {"request_seconds", request_count * 0.003},
          {"read_bytes", request_count * 4096},
          {"written_bytes", 0},
          {"lock_messages_sent", 0},
          {"commit_count", 100 - seconds},
          {"operations", {{"lookup", {{"seconds", 50}}}, {"read", {{"seconds", seconds}}}}}};
}

TEST(LockListingTest, OnlyConflictingHoldersBlockDistributedLock) {
  EXPECT_TRUE(is_blocking(make_lock(1, "PR"), make_lock(2, "EX")));
  EXPECT_FALSE(is_blocking(make_lock(1, "PR"), make_lock(2, "PR")));
  EXPECT_FALSE(is_blocking(make_lock(1, "PR"), make_lock(1, "EX")));
  EXPECT_TRUE(is_blocking(make_lock(1, "EX"), make_lock(1, "EX")));
}

TEST(LockListingTest, OnlyOverlappingLocksOfOtherOwnersBlockFileLock) {
  const Json holder = make_file_lock(1, "EX", "a", 10, 19);
  EXPECT_TRUE(is_blocking(holder, make_file_lock(1, "PR", "b", 19, 30)));
  EXPECT_TRUE(is_blocking(holder, make_file_lock(2, "PR", "a", 0, 10)));
  EXPECT_FALSE(is_blocking(holder, make_file_lock(1, "EX", "a", 0, 30)));
  EXPECT_FALSE(is_blocking(holder, make_file_lock(2, "EX", "b", 20, 30)));
}

TEST(ActivityReportTest, ComputesRatesUnlessCountersRestarted) {
  const Json rates = compute_activity_rates(make_activity(7, 10, 100), make_activity(7, 12, 500));
  EXPECT_EQ(rates.at("requests_per_second"), 200);
  EXPECT_EQ(rates.at("read_bytes_per_second"), 200 * 4096);
  EXPECT_NEAR(rates.at("mean_latency_ms"), 3, 1e-9);
  EXPECT_EQ(rates.at("dominant_operation"), "read");
  EXPECT_EQ(rates.at("commits_per_second"), nullptr);
  for (const Json& previous : {Json(), make_activity(8, 10, 100)}) {
    EXPECT_EQ(compute_activity_rates(previous, make_activity(7, 12, 500)).at("requests_per_second"),
              nullptr);
  }
}

TEST(TextFormatTest, AlignsColumnsAndEscapesOnlyControlCharacters) {
  EXPECT_EQ(format_table({{"A", "B"}, {"123", "é x\n\x1b[2J\xc2\x9b\\"}}),
            "A    B\n123  é x\\x0a\\x1b[2J\\xc2\\x9b\\x5c\n");
}

}  // namespace
}  // namespace rollfs
