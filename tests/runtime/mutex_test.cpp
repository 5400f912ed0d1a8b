#include <gtest/gtest.h>

#include "runtime/system_clock.h"
#include "runtime/task_scope.h"

namespace rollfs {
namespace {

Task<> pass_mutex(Mutex& mutex, size_t& pass_count) {
  const Mutex::Guard guard = co_await mutex.lock();
  co_await yield_to_loop();
  ++pass_count;
}

class MutexTest : public testing::Test {
 protected:
  SystemClock clock_;
  EventLoop loop_{clock_};
  Mutex mutex_;
  size_t pass_count_ = 0;
  TaskScope scope_{loop_};
};

TEST_F(MutexTest, WakeupsAreLinearInTheWaiters) {
  constexpr size_t kTaskCount = 1000;
  for (size_t index = 0; index < kTaskCount; ++index) {
    scope_.spawn(pass_mutex(mutex_, pass_count_));
  }
  EXPECT_LE(loop_.run_ready(SIZE_MAX), 3 * kTaskCount);
  EXPECT_EQ(pass_count_, kTaskCount);
}

TEST_F(MutexTest, CancelledWaiterPassesItsWakeupOn) {
  TaskScope holder(loop_);
  TaskScope first_waiter(loop_);
  holder.spawn_inline(pass_mutex(mutex_, pass_count_));
  first_waiter.spawn_inline(pass_mutex(mutex_, pass_count_));
  scope_.spawn_inline(pass_mutex(mutex_, pass_count_));
  holder.cancel_all();
  first_waiter.cancel_all();
  loop_.run_ready();
  EXPECT_EQ(pass_count_, 1);
}

}  // namespace
}  // namespace rollfs
