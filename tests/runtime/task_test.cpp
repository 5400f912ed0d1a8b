// Scheduling, cancellation, synchronization and combinators.
#include "base/scope_exit.h"
#include "sim/simulator.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TaskTest : public testing::Test {
 protected:
  Task<> record_after(Suspension (*suspend)(EventLoop&), std::string name) {
    co_await suspend(loop_);
    trace_.push_back(name);
  }

  // Records "+NAME" when it starts, "NAME" when it completes, and "-NAME" when its frame ends.
  Task<Result<>> run_step(std::string name, Duration duration, int error_code = 0) {
    trace_.push_back("+" + name);
    const ScopeExit record_exit([&] { trace_.push_back("-" + name); });
    co_await sleep_for(loop_, duration);
    trace_.push_back(name);
    if (error_code != 0) {
      co_return make_error(error_code);
    }
    co_return {};
  }

  Task<> run_locked(Mutex& mutex, std::string name) {
    const Mutex::Guard guard = co_await mutex.lock();
    EXPECT_OK(co_await run_step(std::move(name), 1s));
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedProcess& process_ = simulator_->add_process("host");
  EventLoop& loop_ = process_.get_environment().loop;
  std::vector<std::string> trace_;
  TaskScope scope_{loop_};
};

TEST_F(TaskTest, ResumesYieldedThenDeferredTasksThenTimersInOrder) {
  scope_.spawn(record_after([](EventLoop& loop) { return sleep_for(loop, 2ms); }, "2 ms"));
  scope_.spawn(record_after([](EventLoop& loop) { return sleep_for(loop, 1ms); }, "1 ms"));
  scope_.spawn(record_after([](EventLoop& loop) { return loop.wait_for_iteration_end(); }, "end"));
  scope_.spawn(record_after([](EventLoop&) { return yield_to_loop(); }, "yield"));
  EXPECT_THAT(trace_, IsEmpty());
  simulator_->run_for(1s);
  EXPECT_THAT(trace_, ElementsAre("yield", "end", "1 ms", "2 ms"));
  EXPECT_EQ(scope_.get_task_count(), 0);
}

TEST_F(TaskTest, CancellationRemovesTaskFromEveryQueue) {
  scope_.spawn_inline(record_after([](EventLoop& loop) { return sleep_for(loop, 1ms); }, "timer"));
  scope_.spawn_inline(record_after([](EventLoop&) { return yield_to_loop(); }, "ready"));
  scope_.spawn_inline(
      record_after([](EventLoop& loop) { return loop.wait_for_iteration_end(); }, "deferred"));
  scope_.spawn(record_after([](EventLoop&) { return yield_to_loop(); }, "not started"));
  scope_.cancel_all();
  EXPECT_FALSE(loop_.has_ready_tasks());
  EXPECT_FALSE(loop_.get_next_deadline());
  simulator_->run_for(1s);
  EXPECT_THAT(trace_, IsEmpty());
}

TEST_F(TaskTest, TimeoutCancelsTaskAndRunsItsDestructors) {
  const Result<> result =
      simulator_->run_task(process_, run_with_timeout(loop_, 1s, run_step("a", 2s)));
  EXPECT_EQ(get_error_code(result), ETIMEDOUT);
  EXPECT_EQ(simulator_->get_elapsed_time(), 1s);
  EXPECT_THAT(trace_, ElementsAre("+a", "-a"));
}

TEST_F(TaskTest, TimeoutPassesEarlierResultAndLeavesNoTimer) {
  const Result<> result =
      simulator_->run_task(process_, run_with_timeout(loop_, 2s, run_step("a", 1s, ENOSPC)));
  EXPECT_EQ(get_error_code(result), ENOSPC);
  EXPECT_FALSE(loop_.get_next_deadline());
}

TEST_F(TaskTest, MutexPassesToNextTaskWhenHolderIsCancelled) {
  Mutex mutex;
  TaskScope holder(loop_);
  holder.spawn(run_locked(mutex, "a"));
  scope_.spawn(run_locked(mutex, "b"));
  scope_.spawn(run_locked(mutex, "c"));
  simulator_->run_for(500ms);
  holder.cancel_all();
  simulator_->run_for(3s);
  EXPECT_THAT(trace_, ElementsAre("+a", "-a", "+b", "b", "-b", "+c", "c", "-c"));
}

TEST_F(TaskTest, RunAllLimitsConcurrencyAndStartsNothingAfterError) {
  std::vector<Task<Result<>>> tasks;
  tasks.push_back(run_step("a", 1s));
  tasks.push_back(run_step("b", 3s, EIO));
  tasks.push_back(run_step("c", 1s, ENOSPC));
  tasks.push_back(run_step("d", 1s));
  const Result<> result = simulator_->run_task(process_, run_all(loop_, std::move(tasks), 2));
  EXPECT_EQ(get_error_code(result), ENOSPC);
  EXPECT_THAT(trace_, ElementsAre("+a", "+b", "a", "-a", "+c", "c", "-c", "b", "-b"));
}

TEST_F(TaskTest, CompletionKeepsValueAcrossCancelledWait) {
  Completion<Result<int>> completion;
  EXPECT_EQ(get_error_code(simulator_->run_task(process_, completion.take_value(), 1s)), ETIMEDOUT);
  completion.set_value(7);
  EXPECT_EQ(simulator_->run_task(process_, completion.take_value()).value(), 7);
}

Task<int> return_one() { co_return 1; }

Task<Result<int>> sum_ones(int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) {
    sum += co_await return_one();
  }
  co_return sum;
}

TEST_F(TaskTest, SynchronousCompletionsDoNotGrowStack) {
  EXPECT_EQ(simulator_->run_task(process_, sum_ones(1'000'000)).value(), 1'000'000);
}

}  // namespace
}  // namespace rollfs
