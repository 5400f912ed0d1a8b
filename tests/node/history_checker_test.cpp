// Shows that the checker accepts what the promises allow and rejects what they forbid.
#include "node/history_checker.h"

#include <sys/stat.h>

#include "base/checksum.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using enum OperationKind;

constexpr IncarnationIndex kWriter = 1;
constexpr IncarnationIndex kReader = 2;
constexpr FileToken kRoot = make_token(1, S_IFDIR);
constexpr FileToken kFile = make_token(kFirstClientSerial, S_IFREG);
constexpr FileToken kOtherFile = make_token(kFirstClientSerial + 1, S_IFREG);
constexpr FileToken kDirectory = make_token(kFirstClientSerial + 2, S_IFDIR);
constexpr FileToken kOtherDirectory = make_token(kFirstClientSerial + 3, S_IFDIR);
constexpr EntryKey kName{kRoot, 0};
constexpr EntryKey kOtherName{kRoot, 1};
constexpr uint64_t kWriteSize = 100;

Operation make_create(EntryKey key, FileToken token) {
  return {.kind = kCreate, .key = key, .token = token, .result_token = token};
}

Operation make_lookup(EntryKey key, FileToken result) {
  return {.kind = kLookup,
          .key = key,
          .error_code = result == kNoFile ? ENOENT : 0,
          .result_token = result};
}

Operation make_write(uint64_t pool_offset) {
  return {.kind = kWrite, .token = kFile, .size = kWriteSize, .pool_offset = pool_offset};
}

// The result has its first half from one write and its second half from another.
Operation make_read(uint64_t first_pool_offset, uint64_t second_pool_offset) {
  constexpr uint64_t kHalf = kWriteSize / 2;
  const uint32_t prefix = compute_checksum(get_data_pool().subspan(first_pool_offset, kHalf));
  return {.kind = kRead,
          .token = kFile,
          .size = kWriteSize,
          .result_size = kWriteSize,
          .result_checksum =
              compute_checksum(get_data_pool().subspan(second_pool_offset + kHalf, kHalf), prefix)};
}

Operation make_read(uint64_t pool_offset) { return make_read(pool_offset, pool_offset); }

class HistoryCheckerTest : public testing::Test {
 protected:
  Operation& invoke_call(IncarnationIndex incarnation, Operation operation) {
    operation.incarnation = incarnation;
    operation.is_outcome_known = true;
    return history_.record_invocation(operation);
  }
  void add_call(IncarnationIndex incarnation, const Operation& operation) {
    history_.record_response(invoke_call(incarnation, operation));
  }
  void add_interrupted_call(IncarnationIndex incarnation, const Operation& operation) {
    Operation& recorded = invoke_call(incarnation, operation);
    recorded.is_outcome_known = false;
    history_.record_response(recorded);
  }
  // Returns whether the history would be valid with these further calls of the reader.
  bool accepts_calls(const std::vector<Operation>& operations) {
    OperationHistory extended = history_;
    for (Operation operation : operations) {
      operation.incarnation = kReader;
      operation.is_outcome_known = true;
      extended.record_response(extended.record_invocation(operation));
    }
    return check_history(extended).has_value();
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  OperationHistory history_{*simulator_};
};

TEST_F(HistoryCheckerTest, RejectsStaleAndTornReads) {
  add_call(kWriter, make_write(1));
  add_call(kWriter, make_write(2));
  EXPECT_TRUE(accepts_calls({make_read(2)}));
  EXPECT_FALSE(accepts_calls({make_read(1)}));
  EXPECT_FALSE(accepts_calls({make_read(1, 2)}));
}

TEST_F(HistoryCheckerTest, AcceptsReadOfOldDataDuringWrite) {
  add_call(kWriter, make_write(1));
  Operation& write = invoke_call(kWriter, make_write(2));
  add_call(kReader, make_read(1));
  add_call(kReader, make_read(2));
  history_.record_response(write);
  EXPECT_OK(check_history(history_));
}

TEST_F(HistoryCheckerTest, RejectsOldDataAfterNewDataDuringWrite) {
  add_call(kWriter, make_write(1));
  Operation& write = invoke_call(kWriter, make_write(2));
  add_call(kReader, make_read(2));
  add_call(kReader, make_read(1));
  history_.record_response(write);
  EXPECT_EQ(get_error_code(check_history(history_)), EILSEQ);
}

TEST_F(HistoryCheckerTest, AcceptsInterruptedWriteWhollyOrNotAtAll) {
  add_call(kWriter, make_write(1));
  add_interrupted_call(kWriter, make_write(2));
  EXPECT_TRUE(accepts_calls({make_read(1)}));
  EXPECT_TRUE(accepts_calls({make_read(2)}));
  EXPECT_FALSE(accepts_calls({make_read(2, 1)}));
  EXPECT_FALSE(accepts_calls({make_read(1), make_read(2)}));
}

TEST_F(HistoryCheckerTest, RejectsLossOfAnInterruptedWriteThatItsNodeHasRead) {
  add_call(kWriter, make_write(1));
  Operation& write = invoke_call(kWriter, make_write(2));
  add_call(kWriter, make_read(2));
  write.is_outcome_known = false;
  history_.record_response(write);
  EXPECT_TRUE(accepts_calls({make_read(2)}));
  EXPECT_FALSE(accepts_calls({make_read(1)}));
}

TEST_F(HistoryCheckerTest, RejectsLossOfAnInterruptedRenameThatItsNodeHasSeen) {
  add_call(kWriter, make_create(kName, kFile));
  Operation& rename =
      invoke_call(kWriter, {.kind = kRename, .key = kName, .target_key = kOtherName});
  add_call(kWriter, make_lookup(kOtherName, kFile));
  rename.is_outcome_known = false;
  history_.record_response(rename);
  EXPECT_TRUE(accepts_calls({make_lookup(kOtherName, kFile)}));
  EXPECT_FALSE(accepts_calls({make_lookup(kOtherName, kNoFile)}));
}

TEST_F(HistoryCheckerTest, AcceptsInterruptedForwardedWriteUntilTheLeaseEnds) {
  add_call(kWriter, make_write(1));
  Operation write = make_write(2);
  write.may_be_forwarded = true;
  add_interrupted_call(kWriter, write);
  simulator_->run_for(2900ms);
  EXPECT_TRUE(accepts_calls({make_read(1), make_read(2)}));
  EXPECT_FALSE(accepts_calls({make_read(2), make_read(1)}));
  simulator_->run_for(200ms);
  EXPECT_TRUE(accepts_calls({make_read(2)}));
  EXPECT_FALSE(accepts_calls({make_read(1), make_read(2)}));
}

TEST_F(HistoryCheckerTest, RejectsLossOfReturnedCreationAndRemoval) {
  add_call(kWriter, make_create(kName, kFile));
  add_call(kWriter, make_create(kOtherName, kOtherFile));
  add_call(kWriter, {.kind = kUnlink, .key = kOtherName});
  EXPECT_TRUE(accepts_calls({make_lookup(kName, kFile), make_lookup(kOtherName, kNoFile)}));
  EXPECT_FALSE(accepts_calls({make_lookup(kName, kNoFile)}));
  EXPECT_FALSE(accepts_calls({make_lookup(kOtherName, kOtherFile)}));
}

TEST_F(HistoryCheckerTest, RejectsLossOfInterruptedCreationOnceItIsObserved) {
  add_interrupted_call(kWriter, make_create(kName, kFile));
  EXPECT_TRUE(accepts_calls({make_lookup(kName, kNoFile)}));
  EXPECT_TRUE(accepts_calls({make_lookup(kName, kFile)}));
  EXPECT_FALSE(accepts_calls({make_lookup(kName, kFile), make_lookup(kName, kNoFile)}));
}

TEST_F(HistoryCheckerTest, RejectsLossOfRename) {
  add_call(kWriter, make_create(kName, kFile));
  add_call(kWriter, {.kind = kRename, .key = kName, .target_key = kOtherName});
  EXPECT_TRUE(accepts_calls({make_lookup(kOtherName, kFile), make_lookup(kName, kNoFile)}));
  EXPECT_FALSE(accepts_calls({make_lookup(kOtherName, kNoFile)}));
}

TEST_F(HistoryCheckerTest, RejectsDirectoryCycleAndFreedLinkedFile) {
  add_call(kReader, make_create(kName, kDirectory));
  add_call(kReader, make_create({kDirectory, 0}, kOtherDirectory));
  Operation rename{.kind = kRename, .key = kName, .target_key = {kOtherDirectory, 0}};
  EXPECT_FALSE(accepts_calls({rename}));
  rename.error_code = EINVAL;
  EXPECT_TRUE(accepts_calls({rename}));
  EXPECT_FALSE(accepts_calls({{.kind = kObserveUnlinked, .token = kDirectory}}));
}

}  // namespace
}  // namespace rollfs
