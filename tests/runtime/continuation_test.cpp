// Ready tasks, and functions that are chained to tasks.
#include "runtime/continuation.h"

#include "base/work_counters.h"
#include "sim/simulator.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

class ContinuationTest : public testing::Test {
 protected:
  Task<Result<int>> return_later(Result<int> result) {
    co_await sleep_for(loop_, 1ms);
    co_return result;
  }

  static Task<Result<int>> return_at_once(int value) { co_return value; }

  Task<Result<bool>> check_cancellation_after(Duration delay) {
    if (delay > 0s) {
      co_await sleep_for(loop_, delay);
    }
    co_return co_await IsCancelled();
  }

  Task<Result<bool>> start_with_flag(const CancellationFlag& flag, Duration delay) {
    co_await UseCancellationFlag(flag);
    co_return co_await start_task(loop_, check_cancellation_after(delay));
  }

  Task<> set_flag_after(CancellationFlag& flag, Duration delay) {
    co_await sleep_for(loop_, delay);
    flag.set();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulator_->run_task(process_, std::move(task));
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedProcess& process_ = simulator_->add_process("host");
  EventLoop& loop_ = process_.get_environment().loop;
};

TEST_F(ContinuationTest, ChainOnReadyTaskNeedsNoCoroutine) {
  const uint64_t frame_count = get_work_counters().coroutine_frames;
  Task<int> first = then(Task<>(), [] { return 2; });
  Task<Result<int>> second = then(std::move(first), [](int value) { return Result<int>(value); });
  Task<Result<int>> third = and_then(std::move(second), [](int value) { return value * 3; });

  ASSERT_TRUE(third.is_ready());
  EXPECT_EQ(get_work_counters().coroutine_frames, frame_count);
  EXPECT_EQ(run_task(std::move(third)), 6);
}

TEST_F(ContinuationTest, CallsFunctionAfterTaskHasFinished) {
  int seen_value = 0;
  Task<Result<int>> task = and_then(return_later(2), [&](int value) {
    seen_value = value;
    return return_later(value + 1);
  });

  EXPECT_FALSE(task.is_ready());
  EXPECT_EQ(seen_value, 0);
  EXPECT_EQ(run_task(std::move(task)), 3);
  EXPECT_EQ(seen_value, 2);
}

TEST_F(ContinuationTest, ErrorSkipsFunction) {
  int call_count = 0;
  const auto count_call = [&](int) { return ++call_count; };

  EXPECT_EQ(run_task(and_then(Task<Result<int>>(make_error(ENOENT)), count_call)).error().code,
            ENOENT);
  EXPECT_EQ(run_task(and_then(return_later(make_error(EIO)), count_call)).error().code, EIO);
  EXPECT_EQ(call_count, 0);
}

TEST_F(ContinuationTest, CancellationDestroysCaptures) {
  const auto resource = std::make_shared<int>(1);
  TaskScope scope(loop_);
  scope.spawn_inline(then(return_later(2), [resource](const Result<int>&) { ++*resource; }));
  EXPECT_EQ(resource.use_count(), 2);

  scope.cancel_all();
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_EQ(*resource, 1);
}

// The resource stands for a lock guard, which must not be held while a later step waits.
TEST_F(ContinuationTest, FinishedTaskEndsBeforeTheNextOneStarts) {
  auto resource = std::make_shared<int>(1);
  const std::weak_ptr<int> observer = resource;
  Task<Result<int>> first =
      and_then(return_later(1), [held = std::move(resource)](int value) { return value + *held; });
  Task<Result<bool>> chain = and_then(std::move(first), [&](int) {
    return and_then(return_later(0), [&](int) { return observer.expired(); });
  });
  EXPECT_EQ(run_task(std::move(chain)), true);
}

TEST_F(ContinuationTest, StartedTaskIsReadyUnlessItSuspends) {
  Task<Result<int>> immediate = start_task(loop_, return_at_once(1));
  Task<Result<int>> delayed = start_task(loop_, return_later(2));

  ASSERT_NE(find_ready_value(immediate), nullptr);
  EXPECT_EQ(*find_ready_value(immediate), 1);
  EXPECT_EQ(find_ready_value(delayed), nullptr);
  EXPECT_EQ(run_task(std::move(delayed)), 2);
}

TEST_F(ContinuationTest, StartedTaskSeesFlagOfItsCaller) {
  CancellationFlag flag;
  EXPECT_EQ(run_task(start_with_flag(flag, 0s)), false);

  TaskScope scope(loop_);
  scope.spawn(set_flag_after(flag, 1ms));
  EXPECT_EQ(run_task(start_with_flag(flag, 2ms)), true);
  EXPECT_EQ(run_task(start_with_flag(flag, 0s)), true);
  EXPECT_EQ(run_task(start_with_flag(CancellationFlag(), 0s)), false);
}

}  // namespace
}  // namespace rollfs
