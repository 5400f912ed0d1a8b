// Shows that the checker of logs accepts what the promises allow and rejects what they forbid.
#include "node/log_checker.h"

#include <gtest/gtest.h>

#include "base/checksum.h"

namespace rollfs {
namespace {

constexpr FileToken kLog = kSharedLogs.front();
constexpr size_t kRecordSize = 20;

Bytes make_content(const std::vector<size_t>& pool_offsets) {
  Bytes content;
  for (const size_t pool_offset : pool_offsets) {
    append_bytes(content, get_data_pool().subspan(pool_offset, kRecordSize));
  }
  return content;
}

class LogCheckerTest : public testing::Test {
 protected:
  Operation& add_append(size_t pool_offset, Duration invocation_time, Duration response_time) {
    return operations_.emplace_back(Operation{.kind = OperationKind::kAppend,
                                              .token = kLog,
                                              .size = kRecordSize,
                                              .pool_offset = pool_offset,
                                              .may_be_forwarded = true,
                                              .is_outcome_known = true,
                                              .invocation_time = invocation_time,
                                              .response_time = response_time});
  }
  void add_read(ByteSpan result, Duration time) {
    operations_.push_back({.kind = OperationKind::kRead,
                           .token = kLog,
                           .size = kMiB,
                           .is_outcome_known = true,
                           .result_size = result.size(),
                           .result_checksum = compute_checksum(result),
                           .invocation_time = time,
                           .response_time = time});
  }
  [[nodiscard]] bool accepts_content(const std::vector<size_t>& pool_offsets) const {
    return check_log(operations_, kLog, make_content(pool_offsets)).has_value();
  }

  std::deque<Operation> operations_;
};

TEST_F(LogCheckerTest, RequiresEachSuccessfulAppendExactlyOnce) {
  add_append(1, 0s, 2s);
  add_append(2, 1s, 2s);
  add_append(3, 1s, 2s).error_code = ENOSPC;
  EXPECT_TRUE(accepts_content({1, 2}));
  EXPECT_TRUE(accepts_content({2, 1}));
  EXPECT_FALSE(accepts_content({1}));
  EXPECT_FALSE(accepts_content({1, 2, 1}));
  EXPECT_FALSE(accepts_content({1, 2, 3}));
  const Bytes content = make_content({1, 2});
  EXPECT_FALSE(check_log(operations_, kLog, ByteSpan(content).first(content.size() - 1)));
}

TEST_F(LogCheckerTest, AllowsAnInterruptedAppendOnlyUntilTheLeaseEnds) {
  add_append(1, 0s, 1s).is_outcome_known = false;
  add_append(2, 3s, 4s);
  add_append(3, 5s, 6s);
  EXPECT_TRUE(accepts_content({2, 3}));
  EXPECT_TRUE(accepts_content({2, 1, 3}));
  EXPECT_FALSE(accepts_content({2, 3, 1}));
  EXPECT_FALSE(accepts_content({3, 2}));
}

TEST_F(LogCheckerTest, RejectsStaleTornAndUndoneReads) {
  add_append(1, 0s, 1s);
  add_append(2, 2s, 5s);
  add_append(3, 2s, 5s);
  add_read(make_content({1, 2}), 3s);
  EXPECT_TRUE(accepts_content({1, 2, 3}));
  EXPECT_FALSE(accepts_content({1, 3, 2}));

  add_read(make_content({1}), 4s);
  EXPECT_FALSE(accepts_content({1, 2, 3}));
  operations_.pop_back();
  add_read(ByteSpan(make_content({1, 2, 3})).first((3 * kRecordSize) - 1), 4s);
  EXPECT_FALSE(accepts_content({1, 2, 3}));
}

}  // namespace
}  // namespace rollfs
