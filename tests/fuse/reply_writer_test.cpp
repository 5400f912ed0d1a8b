// Replies to READ requests that other threads write.
#include "base/work_counters.h"
#include "fuse/mounted_session.h"
#include "fuse/protocol/kernel_release.h"
#include "fuse/protocol/offload_policy.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

class OffloadPolicyTest : public testing::Test {
 protected:
  // Serves reads for 100 ms, and returns the decision for the last one.
  bool serve_reads(Duration interval, size_t size, bool has_queue) {
    bool is_offloaded = false;
    for (const TimePoint end = now_ + 100ms; now_ < end; now_ += interval) {
      policy_.record_request();
      is_offloaded = policy_.record_reply(size, now_);
      if (!has_queue) {
        policy_.record_empty_queue();
      }
    }
    return is_offloaded;
  }

  OffloadPolicy policy_;
  TimePoint now_{1s};
};

TEST_F(OffloadPolicyTest, OffloadsOnlyWhileRequestsQueueAndRepliesAreCostly) {
  EXPECT_FALSE(serve_reads(20us, 16 * kKiB, /*has_queue=*/false));
  EXPECT_TRUE(serve_reads(20us, 16 * kKiB, /*has_queue=*/true));
  EXPECT_FALSE(serve_reads(20us, 16 * kKiB, /*has_queue=*/false));
  EXPECT_FALSE(serve_reads(500us, 16 * kKiB, /*has_queue=*/true));
  EXPECT_TRUE(serve_reads(500us, kMiB, /*has_queue=*/true));
}

TEST_F(OffloadPolicyTest, ForgetsTheLoadBeforeAnIdlePeriod) {
  ASSERT_TRUE(serve_reads(20us, 16 * kKiB, /*has_queue=*/true));
  EXPECT_FALSE(policy_.record_reply(16 * kKiB, now_ + 1s));
}

class ReplyWriterTest : public MountedSession {
 protected:
  static constexpr size_t kReaderCount = 8;

  [[nodiscard]] SessionOptions get_options() const override {
    return {.reply_writer_count = 2, .forces_reply_writers = true};
  }

  void TearDown() override {
    readers_.clear();
    MountedSession::TearDown();
  }

  // Each thread reads its own file until `readers_` is cleared.
  void start_readers() {
    for (size_t index = 0; index < kReaderCount; ++index) {
      const std::string data((index + 1) * 5000, static_cast<char>('a' + index));
      const std::string name = std::to_string(file_count_++);
      create_remotely(name, data);
      readers_.emplace_back([this, name, data](const std::stop_token& stop_token) {
        const FileDescriptor file = open_file(name, O_RDONLY);
        for (; !stop_token.stop_requested(); ++read_count_) {
          ASSERT_TRUE(read_text(file, 64 * kKiB) == data);
        }
      });
    }
  }

  uint64_t get_offloaded_count() {
    return call_on_loop([] { return get_work_counters().offloaded_replies; });
  }

  size_t file_count_ = 0;
  std::atomic<uint64_t> read_count_ = 0;
  std::vector<std::jthread> readers_;
};

TEST_F(ReplyWriterTest, EachReaderGetsItsOwnData) {
  start_readers();
  EXPECT_TRUE(wait_until([&] { return get_offloaded_count() > 200; }));
}

TEST_F(ReplyWriterTest, LoopWritesEveryReplyWhileAFileHasWritablePages) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
  }
  create_remotely("mapped", "......");
  {
    const SharedMapping mapping(open_file("mapped"), 6);
    mapping.store_text(0, "s");
    start_readers();
    EXPECT_TRUE(wait_until([&] { return read_count_ > 2000; }));
    EXPECT_EQ(get_offloaded_count(), 0);
    // munmap() would wait for a write-back with the address space locked, which the session shares.
    readers_.clear();
    EXPECT_EQ(mapping.synchronize(), 0);
  }
  start_readers();
  EXPECT_TRUE(wait_until([&] { return get_offloaded_count() > 0; }));
}

}  // namespace
}  // namespace rollfs
