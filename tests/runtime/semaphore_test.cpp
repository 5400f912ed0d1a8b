#include "runtime/semaphore.h"

#include <deque>

#include "sim/simulator.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::ElementsAre;

class SemaphoreTest : public testing::Test {
 protected:
  // Starts `count` tasks that each hold a permit for 1 s.
  void start_holders(int count) {
    for (int index = 0; index < count; ++index) {
      holders_.emplace_back(loop_).spawn_inline(hold_permit(index));
    }
  }

  Task<> hold_permit(int index) {
    const Semaphore::Permit permit = co_await semaphore_.acquire_permit();
    admitted_.push_back(index);
    co_await sleep_for(loop_, 1s);
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  EventLoop& loop_ = simulator_->add_process("host").get_environment().loop;
  Semaphore semaphore_{2};
  std::vector<int> admitted_;
  std::deque<TaskScope> holders_;
};

TEST_F(SemaphoreTest, AdmitsInOrderOfArrival) {
  start_holders(5);
  EXPECT_THAT(admitted_, ElementsAre(0, 1));
  simulator_->run_for(1500ms);
  EXPECT_THAT(admitted_, ElementsAre(0, 1, 2, 3));
}

TEST_F(SemaphoreTest, CancelledWaiterPassesItsPermitOn) {
  start_holders(5);
  holders_[3].cancel_all();
  holders_[0].cancel_all();  // Grants the permit to task 2, which does not resume.
  holders_[2].cancel_all();
  simulator_->run_for(500ms);
  EXPECT_THAT(admitted_, ElementsAre(0, 1, 4));
}

}  // namespace
}  // namespace rollfs
