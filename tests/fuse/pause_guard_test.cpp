#include "fuse/pause_guard.h"

#include "fuse/posix_calls.h"
#include "fuse/reply_body.h"
#include "runtime/system_clock.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(PauseGuardTest, ZeroesTheTimeoutOfALateReplyOnly) {
  const std::unique_ptr<PauseGuard> guard = PauseGuard::create().value();
  uint32_t timeout = 0;
  const MutableByteSpan timeout_bytes = std::as_writable_bytes(std::span(&timeout, 1));
  const auto load_timeout = [&] { return std::atomic_ref(timeout).load(); };
  EXPECT_TRUE(wait_until([&] {
    timeout = 1;
    guard->get_send_deadline();
    guard->begin_send(timeout_bytes);
    guard->end_send();
    return load_timeout() == 1;
  }));

  const TimePoint deadline = guard->get_send_deadline();
  guard->begin_send(timeout_bytes);
  EXPECT_TRUE(wait_until([&] { return load_timeout() == 0; }));
  EXPECT_GE(SystemClock().get_time(), deadline);
  guard->end_send();

  timeout = 1;
  guard->begin_send(timeout_bytes);  // The deadline expired between the two calls.
  guard->end_send();
  EXPECT_EQ(load_timeout(), 0);
  EXPECT_GT(guard->get_send_deadline(), deadline);
}

TEST(PauseGuardTest, GuardedBytesCoverEveryTimeoutAndNothingElse) {
  const fuse_entry_out entry{.nodeid = 7, .generation = UINT64_MAX, .attr = {.ino = UINT64_MAX}};
  for (const Reply& uncached : {Reply{.body = entry}, Reply{.body = CreateReply{entry}},
                                Reply{.body = fuse_attr_out{.attr = entry.attr}}}) {
    Reply reply = uncached;
    const MutableByteSpan timeouts = set_timeouts(reply, 2500ms, 1500ms);
    EXPECT_NE(as_text(encode_body(reply)), as_text(encode_body(uncached)));
    std::ranges::fill(timeouts, std::byte{0});
    EXPECT_EQ(as_text(encode_body(reply)), as_text(encode_body(uncached)));
  }
}

}  // namespace
}  // namespace rollfs
