#include "runtime/reactor.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <numeric>
#include <set>
#include <thread>

#include "base/file_descriptor.h"
#include "runtime/combinators.h"
#include "runtime/tcp_connection.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

class ReactorTest : public testing::Test {
 protected:
  Result<> run_until_notified(WaitQueue& queue, Duration timeout = 60s) {
    return reactor_->run(run_with_timeout(loop_, timeout, wait_for_notification(queue)));
  }

  static Task<Result<>> wait_for_notification(WaitQueue& queue) {
    co_await queue.wait();
    co_return {};
  }

  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  EventLoop& loop_ = reactor_->get_environment().loop;
};

TEST_F(ReactorTest, TimerNeverExpiresEarly) {
  WaitQueue silent;
  for (const Duration timeout : {0us, 50us, 500us, 1500us}) {
    const TimePoint start = loop_.get_time();
    EXPECT_EQ(get_error_code(run_until_notified(silent, timeout)), ETIMEDOUT);
    EXPECT_GE(loop_.get_time() - start, timeout);
  }
}

TEST_F(ReactorTest, ShutsDownOnlyTheConnectionsThatItStillOwns) {
  const auto create_pair = [] {
    std::array<int, 2> sockets{};
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    return std::pair(FileDescriptor(sockets[0]), FileDescriptor(sockets[1]));
  };
  const auto has_ended = [](const FileDescriptor& socket) {
    char byte = 0;
    return ::read(socket.get(), &byte, 1) == 0;
  };
  auto [local, remote] = create_pair();
  const auto connection = reactor_->adopt_socket(std::move(local)).value();
  ASSERT_OK(reactor_->adopt_socket(create_pair().first));
  const auto unrelated = create_pair();  // Reuses the number of the descriptor just closed.
  ASSERT_FALSE(has_ended(remote));
  reactor_->shut_down_connections();
  EXPECT_TRUE(has_ended(remote));
  EXPECT_FALSE(has_ended(unrelated.first) || has_ended(unrelated.second));
}

TEST_F(ReactorTest, UsesNoProcessorWhileIdle) {
  reactor_->post([] {});
  WaitQueue silent;
  const std::clock_t start = std::clock();
  EXPECT_EQ(get_error_code(run_until_notified(silent, 200ms)), ETIMEDOUT);
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 20);
}

TEST_F(ReactorTest, RunsFunctionsFromOtherThreadInOrder) {
  std::vector<int> expected(10000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> values;
  Completion<Result<>> finished;
  const std::jthread poster([&] {
    for (const int value : expected) {
      reactor_->post([&values, value] { values.push_back(value); });
    }
    reactor_->post([&] { finished.set_value({}); });
  });
  ASSERT_OK(reactor_->run(run_with_timeout(loop_, 60s, finished.take_value())));
  EXPECT_EQ(values, expected);
}

Task<> yield_forever() {
  while (true) {
    co_await yield_to_loop();
  }
}

TEST_F(ReactorTest, ReportsDataAndHangupWhileTaskYieldsForever) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC), 0);
  const FileDescriptor reader(descriptors[0]);
  FileDescriptor writer(descriptors[1]);
  const std::unique_ptr<DescriptorWatch> watch = reactor_->watch_descriptor(reader.get()).value();
  TaskScope scope(loop_);
  scope.spawn(yield_forever());

  reactor_->post([&] { EXPECT_EQ(::write(writer.get(), "x", 1), 1); });
  ASSERT_OK(run_until_notified(watch->readable));
  EXPECT_FALSE(watch->has_hangup);
  reactor_->post([&] { writer = FileDescriptor(); });
  ASSERT_OK(run_until_notified(watch->readable));
  EXPECT_TRUE(watch->has_hangup);
}

TEST_F(ReactorTest, RejectsInvalidDescriptor) {
  EXPECT_EQ(get_error_code(reactor_->watch_descriptor(-1)), EBADF);
}

TEST_F(ReactorTest, RandomValuesDoNotRepeatAcrossRefills) {
  Random& random = reactor_->get_environment().random;
  std::vector<uint64_t> values(1000);
  random.fill_bytes(std::as_writable_bytes(std::span(values)));
  std::generate_n(std::back_inserter(values), 1000, [&] { return random.generate_integer(); });
  EXPECT_EQ(std::set(values.begin(), values.end()).size(), values.size());
}

}  // namespace
}  // namespace rollfs
