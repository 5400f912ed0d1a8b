#include "runtime/worker_threads.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <latch>
#include <set>

#include "support/result_matchers.h"

namespace rollfs {
namespace {

class WorkerThreadsTest : public testing::Test {
 protected:
  void join_workers() { ASSERT_OK(reactor_->run_for_result(wait_for_jobs())); }

  // Also leaves the pool time to exceed `count`.
  Task<Result<>> wait_for_threads(size_t count) {
    for (bool is_reached = false; !is_reached;) {
      is_reached = workers_.get_thread_count() >= count;
      co_await sleep_for(reactor_->get_environment().loop, 10 * WorkerThreads::kStallTimeout);
    }
    co_return {};
  }

  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  WorkerThreads workers_{*reactor_};

 private:
  Task<Result<>> wait_for_jobs() {
    co_await workers_.join();
    co_return {};
  }
};

TEST_F(WorkerThreadsTest, SuccessiveJobsReuseOneThread) {
  std::set<pid_t> thread_ids;
  for (size_t index = 0; index < 100; ++index) {
    workers_.start_job([&] { thread_ids.insert(::gettid()); });
    join_workers();
  }
  EXPECT_EQ(thread_ids.size(), 1);
}

TEST_F(WorkerThreadsTest, GrowsOnlyWhileItsJobsWaitForALaterOne) {
  constexpr size_t kJobCount = 3 * WorkerThreads::kBaseThreadCount;
  std::latch all_started(kJobCount);
  for (size_t index = 0; index < kJobCount; ++index) {
    workers_.start_job([&] { all_started.arrive_and_wait(); });
  }
  EXPECT_EQ(workers_.get_thread_count(), WorkerThreads::kBaseThreadCount);
  join_workers();
  EXPECT_TRUE(all_started.try_wait());
  EXPECT_EQ(workers_.get_thread_count(), WorkerThreads::kBaseThreadCount);
}

TEST_F(WorkerThreadsTest, OnlyAnUnblockingJobGetsAReservedThread) {
  constexpr size_t kOrdinaryCount =
      WorkerThreads::kMaxThreadCount - WorkerThreads::kReservedThreadCount;
  std::latch unblocked(1);
  for (size_t index = 0; index < WorkerThreads::kMaxThreadCount; ++index) {
    workers_.start_job([&] { unblocked.wait(); });
  }
  ASSERT_OK(reactor_->run_for_result(wait_for_threads(kOrdinaryCount)));
  EXPECT_EQ(workers_.get_thread_count(), kOrdinaryCount);
  workers_.start_unblocking_job([&] { unblocked.count_down(); });
  join_workers();
}

}  // namespace
}  // namespace rollfs
