// A read of an empty pipe stands for a command that the device has not completed. It blocks in
// io_submit(), as a command does on a frozen device, so these tests hang if the event loop submits.
#include "disk/direct_io.h"

#include <fcntl.h>
#include <poll.h>

#include "base/units.h"
#include "runtime/combinators.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

template <typename T>
Task<Result<>> discard_value(Task<T> task) {
  std::ignore = co_await task;
  co_return {};
}

class DirectIoTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
    pipe_output_ = std::make_shared<FileDescriptor>(ends[0]);
    pipe_input_ = FileDescriptor(ends[1]);
  }

  // Returns ETIMEDOUT, and cancels `task`, unless it completes without help.
  template <typename T>
  int run_briefly(Task<T> task) {
    return get_error_code(
        reactor_->run(run_with_timeout(loop_, 50ms, discard_value(std::move(task)))));
  }

  void fill_pipe(size_t size) const {
    ASSERT_EQ(::write(pipe_input_.get(), Bytes(size).data(), size), size);
  }

  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  EventLoop& loop_ = reactor_->get_environment().loop;
  std::unique_ptr<DirectIo> io_ = DirectIo::create(*reactor_, 512).value();
  SharedDescriptor zeros_ =
      std::make_shared<FileDescriptor>(::open("/dev/zero", O_RDONLY | O_CLOEXEC));
  SharedDescriptor pipe_output_;
  FileDescriptor pipe_input_;
};

TEST_F(DirectIoTest, ReportsAShortTransferAndAKernelError) {
  fill_pipe(512);
  EXPECT_EQ(get_error_code(reactor_->run_for_result(io_->read(pipe_output_, 0, 1024))), EIO);
  EXPECT_EQ(get_error_code(reactor_->run(io_->write(zeros_, 0, {Buffer::copy_from({}, 512)}))),
            EBADF);
}

TEST_F(DirectIoTest, SmallCommandPassesABacklogOfBulkCommands) {
  for (int index = 0; index < 2; ++index) {
    ASSERT_EQ(run_briefly(io_->read(pipe_output_, 0, 3 * kMiB)), ETIMEDOUT);
  }
  EXPECT_EQ(run_briefly(io_->read(zeros_, 0, 8 * kKiB)), ETIMEDOUT);
  EXPECT_OK(reactor_->run_for_result(io_->read(zeros_, 0, 4 * kKiB)));
  pipe_input_ = {};
  EXPECT_OK(reactor_->run_for_result(io_->read(zeros_, 0, 8 * kKiB)));
}

TEST_F(DirectIoTest, DrainWaitsForACancelledCommandOfEitherQueue) {
  const auto drain = [](DirectIo& io) -> Task<Result<>> {
    co_await io.drain_cancelled_commands();
    co_return {};
  };
  for (const size_t size : {4 * kKiB, 8 * kKiB}) {
    ASSERT_EQ(run_briefly(io_->read(pipe_output_, 0, size)), ETIMEDOUT);
    EXPECT_EQ(run_briefly(drain(*io_)), ETIMEDOUT);
    fill_pipe(512);
    EXPECT_OK(reactor_->run(drain(*io_)));
  }
}

TEST_F(DirectIoTest, CompletesMoreCommandsThanItHasSlots) {
  constexpr int kCommandCount = 1000;
  int success_count = 0;
  const auto read_zeros = [](DirectIo& io, SharedDescriptor zeros, int& count) -> Task<> {
    count += co_await io.read(std::move(zeros), 0, 512) ? 1 : 0;
  };
  const auto wait_for_all = [](EventLoop& loop, const int& count) -> Task<Result<>> {
    while (count < kCommandCount) {
      co_await sleep_for(loop, 1ms);
    }
    co_return {};
  };
  TaskScope tasks(loop_);
  for (int index = 0; index < kCommandCount; ++index) {
    tasks.spawn(read_zeros(*io_, zeros_, success_count));
  }
  EXPECT_OK(reactor_->run(run_with_timeout(loop_, 60s, wait_for_all(loop_, success_count))));
}

TEST_F(DirectIoTest, DescriptorStaysOpenAfterDestructionUntilItsCommandCompletes) {
  const std::weak_ptr<const FileDescriptor> descriptor = pipe_output_;
  ASSERT_EQ(run_briefly(io_->read(std::move(pipe_output_), 0, 512)), ETIMEDOUT);
  io_.reset();
  EXPECT_FALSE(descriptor.expired());
  fill_pipe(512);
  pollfd request{.fd = pipe_input_.get()};
  while (::poll(&request, 1, 60'000) < 0) {
    ASSERT_EQ(errno, EINTR);
  }
  EXPECT_EQ(request.revents, POLLERR);  // The pipe has no reader any more.
}

}  // namespace
}  // namespace rollfs
