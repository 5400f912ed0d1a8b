#include "node/frontend/fair_queue.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"

namespace rollfs {
namespace {

// The job of a thread is its identifier divided by 1,000.
class FairQueueTest : public testing::Test {
 protected:
  static constexpr size_t kWindowCount = FairQueue::kWindowSize / kMiB;

  // Transfers 1 MiB again and again, each time for `duration`.
  Task<> run_stream(uint32_t thread_id, Duration duration) {
    while (true) {
      if (!queue_.try_bypass(kMiB)) {
        co_await queue_.wait_for_turn(thread_id, kMiB);
      }
      const FairQueue::Transfer transfer(queue_, kMiB);
      ++job_counts_[thread_id / 1000];
      ++thread_counts_[thread_id];
      co_await sleep_for(loop_, duration);
    }
  }

  void start_streams(uint32_t job, uint32_t count, Duration duration) {
    for (uint32_t index = 0; index < count; ++index) {
      streams_.spawn_inline(run_stream((job * 1000) + index, duration));
    }
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  EventLoop& loop_ = simulator_->add_process("host").get_environment().loop;
  bool has_spare_memory_ = true;
  FairQueue queue_{
      loop_,
      {[](uint32_t thread_id) { return thread_id / 1000; }, [this] { return has_spare_memory_; }}};
  std::map<uint32_t, size_t> job_counts_;
  std::map<uint32_t, size_t> thread_counts_;
  TaskScope streams_{loop_};
};

TEST_F(FairQueueTest, OnlyABacklogEndsTheBypass) {
  int count = 0;
  while (count < 1000 && queue_.try_bypass(0)) {
    ++count;
  }
  EXPECT_EQ(count, 80);
  queue_.record_idle();
  EXPECT_TRUE(queue_.try_bypass(kMiB));
}

TEST_F(FairQueueTest, GivesEqualSharesToJobsAndToTheirThreads) {
  start_streams(0, 256, 50ms);
  start_streams(1, 40, 50ms);
  simulator_->run_for(10s);
  EXPECT_NEAR(job_counts_[0], 100 * kWindowCount, 100);
  EXPECT_NEAR(job_counts_[1], 100 * kWindowCount, 100);
  EXPECT_NEAR(thread_counts_[0], thread_counts_[255], 2);
}

TEST_F(FairQueueTest, SmallRequestPassesAFullWindow) {
  start_streams(0, 256, 1h);
  simulator_->run_for(1ms);
  TaskScope small(loop_);
  small.spawn_inline(queue_.wait_for_turn(999, 0));
  simulator_->run_for(1ms);
  EXPECT_EQ(small.get_task_count(), 0);
  EXPECT_EQ(job_counts_[0], kWindowCount);
}

TEST_F(FairQueueTest, StalledTransfersLeaveTheWindowLaterWithoutMemory) {
  start_streams(0, 256, 1h);
  simulator_->run_for(300ms);
  EXPECT_EQ(job_counts_[0], 2 * kWindowCount);
  has_spare_memory_ = false;
  simulator_->run_for(800ms);
  EXPECT_EQ(job_counts_[0], 2 * kWindowCount);
  simulator_->run_for(200ms);
  EXPECT_EQ(job_counts_[0], 3 * kWindowCount);
}

TEST_F(FairQueueTest, CancellationEmptiesTheWindow) {
  start_streams(0, 256, 1h);
  simulator_->run_for(1ms);
  streams_.cancel_all();
  EXPECT_TRUE(queue_.has_free_window());
  start_streams(1, 256, 1h);
  simulator_->run_for(100ms);
  EXPECT_EQ(job_counts_[1], kWindowCount);
}

}  // namespace
}  // namespace rollfs
