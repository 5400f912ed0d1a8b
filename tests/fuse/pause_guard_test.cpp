#include "fuse/names/pause_guard.h"

#include "fuse/posix_calls.h"
#include "runtime/system_clock.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(PauseGuardTest, ZeroesTheTimeoutOfALateReplyOnly) {
  const std::unique_ptr<PauseGuard> guard = PauseGuard::create().value();
  uint32_t timeout = 0;
  const auto load_timeout = [&] { return std::atomic_ref(timeout).load(); };
  EXPECT_TRUE(wait_until([&] {
    timeout = 1;
    guard->get_send_deadline();
    guard->begin_send(timeout);
    guard->end_send();
    return load_timeout() == 1;
  }));

  const TimePoint deadline = guard->get_send_deadline();
  guard->begin_send(timeout);
  EXPECT_TRUE(wait_until([&] { return load_timeout() == 0; }));
  EXPECT_GE(SystemClock().get_time(), deadline);
  guard->end_send();

  timeout = 1;
  guard->begin_send(timeout);  // The deadline expired between the two calls.
  guard->end_send();
  EXPECT_EQ(load_timeout(), 0);
  EXPECT_GT(guard->get_send_deadline(), deadline);
}

}  // namespace
}  // namespace rollfs
