#include "disk/registration_gate.h"

#include <list>

#include "disk_fixture.h"

namespace rollfs {
namespace {

// An operation whose calls end when the test supplies their results.
class ManualOperation {
 public:
  RegistrationGate::Operation get_function() {
    return [this] { return results_.emplace_back().take_value(); };
  }
  void finish_latest_call(Result<> result) { results_.back().set_value(std::move(result)); }
  [[nodiscard]] size_t get_call_count() const { return results_.size(); }

 private:
  std::list<Completion<Result<>>> results_;
};

class RegistrationGateTest : public testing::Test {
 protected:
  void finish_call(ManualOperation& operation, Result<> result) {
    simulator_->run_for(1ms);
    ASSERT_GT(operation.get_call_count(), 0);
    operation.finish_latest_call(std::move(result));
    simulator_->run_for(1ms);
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedProcess& process_ = simulator_->add_process("host");
  ManualOperation confirmation_;
  ManualOperation write_;
  ManualOperation other_;
  RegistrationGate gate_{process_.get_environment().loop, confirmation_.get_function()};
  PendingCommand pending_write_{process_, gate_.run_write(write_.get_function())};
};

TEST_F(RegistrationGateTest, ConfirmsWhileNoCommandRunsAndRepeatsTheWrite) {
  const PendingCommand earlier(process_, gate_.run_write(other_.get_function()));
  finish_call(write_, make_error(kErrorFenced));
  EXPECT_EQ(confirmation_.get_call_count(), 0);
  const PendingCommand later(process_, gate_.run_command(other_.get_function()));
  finish_call(other_, {});
  EXPECT_EQ(confirmation_.get_call_count(), 1);
  EXPECT_EQ(other_.get_call_count() + write_.get_call_count(), 2);

  finish_call(confirmation_, {});
  EXPECT_EQ(other_.get_call_count(), 2);
  finish_call(write_, {});
  EXPECT_OK(pending_write_.get_result());
}

TEST_F(RegistrationGateTest, FailedConfirmationIsFinalEvenIfItsWriteWasCancelled) {
  finish_call(write_, make_error(kErrorFenced));
  pending_write_.cancel();
  const PendingCommand later(process_, gate_.run_write(other_.get_function()));
  finish_call(confirmation_, make_error(ENOLINK));
  EXPECT_EQ(get_error_code(later.get_result()), kErrorFenced);
  EXPECT_EQ(other_.get_call_count(), 0);
  EXPECT_EQ(confirmation_.get_call_count(), 1);
}

TEST_F(RegistrationGateTest, ExclusiveOperationsExcludeCommandsWithoutStarvingThem) {
  PendingCommand first(process_, gate_.run_exclusively(other_.get_function()));
  const PendingCommand second(process_, gate_.run_exclusively(other_.get_function()));
  simulator_->run_for(1ms);
  EXPECT_EQ(other_.get_call_count(), 0);
  finish_call(write_, {});
  first.cancel();
  const PendingCommand heartbeat(process_, gate_.run_write(write_.get_function()));
  finish_call(other_, {});
  EXPECT_EQ(write_.get_call_count(), 1);
  finish_call(confirmation_, {});
  EXPECT_EQ(write_.get_call_count(), 2);
  EXPECT_EQ(other_.get_call_count(), 1);
  finish_call(write_, {});
  finish_call(other_, make_error(EIO));
  finish_call(confirmation_, {});
  EXPECT_EQ(get_error_code(second.get_result()), EIO);
}

TEST_F(RegistrationGateTest, HeartbeatsPassWhileAnExclusiveOperationWaitsForASlowWrite) {
  ManualOperation discard;
  const PendingCommand slow_write(process_, gate_.run_slow_write(discard.get_function()));
  finish_call(write_, {});
  const PendingCommand preemption(process_, gate_.run_exclusively(other_.get_function()));
  simulator_->run_for(1ms);
  const PendingCommand heartbeat(process_, gate_.run_write(write_.get_function()));
  simulator_->run_for(1ms);
  ASSERT_EQ(write_.get_call_count(), 2);
  finish_call(write_, {});
  EXPECT_EQ(other_.get_call_count(), 0);

  finish_call(discard, {});
  finish_call(other_, {});
  finish_call(confirmation_, {});
  EXPECT_OK(preemption.get_result());
}

TEST_F(RegistrationGateTest, RepeatsASlowWriteAfterTheConfirmation) {
  const PendingCommand slow_write(process_, gate_.run_slow_write(other_.get_function()));
  finish_call(write_, {});
  finish_call(other_, make_error(kErrorFenced));
  EXPECT_EQ(other_.get_call_count(), 1);
  finish_call(confirmation_, {});
  EXPECT_EQ(other_.get_call_count(), 2);
  finish_call(other_, {});
  EXPECT_OK(slow_write.get_result());
}

TEST_F(RegistrationGateTest, FencesAHostWhoseWriteKeepsConflicting) {
  for (int index = 0; index < 3; ++index) {
    finish_call(write_, make_error(kErrorFenced));
    finish_call(confirmation_, {});
  }
  finish_call(write_, make_error(kErrorFenced));
  EXPECT_EQ(get_error_code(pending_write_.get_result()), kErrorFenced);
  EXPECT_TRUE(gate_.is_fenced());
}

}  // namespace
}  // namespace rollfs
