// The contract of Network, on real sockets and in the simulator, with and without the decorator.
#include "runtime/network.h"

#include "runtime/impaired_network.h"
#include "runtime/reactor.h"
#include "sim/simulator.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

const Address kAnyLoopbackPort{.host = "127.0.0.1", .port = 0};

Buffer make_pattern(size_t size) {
  Buffer buffer = Buffer::allocate(size);
  for (size_t index = 0; index < size; ++index) {
    buffer.get_mutable_span()[index] = static_cast<std::byte>((index + size) % 251);
  }
  return buffer;
}

struct Backend {
  bool is_simulated;
  bool is_delayed;
};

class NetworkTest : public testing::TestWithParam<Backend> {
 protected:
  void SetUp() override {
    if (GetParam().is_delayed) {
      delayed_network_ = create_impaired_network(get_environment(), 100us);
    }
    listener_ = get_network().listen(kAnyLoopbackPort).value();
    client_ = run_task(get_network().connect(listener_->get_address())).value();
    server_ = run_task(listener_->accept()).value();
  }

  Environment get_environment() {
    return GetParam().is_simulated ? process_.get_environment() : reactor_->get_environment();
  }
  Network& get_network() {
    return delayed_network_ ? *delayed_network_ : get_environment().network;
  }

  template <typename T>
  Result<T> run_task(Task<Result<T>> task, Duration timeout = 60s) {
    if (GetParam().is_simulated) {
      return simulator_->run_task(process_, std::move(task), timeout);
    }
    return reactor_->run_for_result(
        run_with_timeout(get_environment().loop, timeout, std::move(task)));
  }

  void expect_pattern(Connection& connection, size_t size) {
    const Result<Buffer> frame = run_task(connection.receive());
    ASSERT_OK(frame);
    ASSERT_TRUE(as_text(frame->get_span()) == as_text(make_pattern(size).get_span())) << size;
  }

  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedProcess& process_ = simulator_->add_process(kAnyLoopbackPort.host);
  std::unique_ptr<Network> delayed_network_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> client_;
  std::unique_ptr<Connection> server_;
};

TEST_P(NetworkTest, DeliversFramesOfEverySizeInOrder) {
  std::vector<size_t> sizes = {0, 1, 65527, 65532, 65536, 12 * kMiB, 0, 3};
  for (size_t size = 0; size < 2000; ++size) {
    sizes.push_back(size % 300);
  }
  server_->set_frame_size_limit(12 * kMiB);
  for (const size_t size : sizes) {
    const Buffer frame = make_pattern(size);
    client_->send({frame.slice(0, size / 3), Buffer(), frame.slice(size / 3, size - size / 3)});
  }
  EXPECT_GT(client_->get_queued_size(), 11 * kMiB);
  for (const size_t size : sizes) {
    ASSERT_NO_FATAL_FAILURE(expect_pattern(*server_, size));
  }
  EXPECT_EQ(client_->get_queued_size(), 0);
}

// The copies exceed the socket buffers, so one of them is sent in part.
TEST_P(NetworkTest, DeliversCopiedAndQueuedFramesInOrder) {
  constexpr size_t kFrameCount = 6000;
  const auto get_size = [](size_t index) { return index * 37 % 4097; };
  for (size_t index = 0; index < kFrameCount; ++index) {
    const Buffer frame = make_pattern(get_size(index));
    if (index == kFrameCount - 10) {
      client_->send({frame});
    } else {
      client_->send_copy(frame.get_span());
    }
  }
  for (size_t index = 0; index < kFrameCount; ++index) {
    ASSERT_NO_FATAL_FAILURE(expect_pattern(*server_, get_size(index)));
  }
  EXPECT_EQ(client_->get_queued_size(), 0);
}

TEST_P(NetworkTest, PassesEachFrameToHandlerOrReceiverInOrder) {
  struct EvenSizeHandler final : FrameHandler {
    bool try_handle_frame(ByteSpan frame) override {
      if (frame.size() % 2 == 0) {
        frames.emplace_back(as_text(frame));
      }
      return frame.size() % 2 == 0;
    }
    std::vector<std::string> frames;
  } handler;
  server_->set_frame_handler(handler);
  std::vector<std::string> expected_frames;
  for (size_t index = 0; index < 1000; ++index) {
    const Buffer frame = make_pattern((2 * index) + (index % 3 == 0 ? 1 : 0));
    expected_frames.emplace_back(as_text(frame.get_span()));
    client_->send({frame});
  }
  client_->send({make_pattern(Connection::kInitialFrameSizeLimit + 2)});

  size_t returned_count = 0;
  Result<Buffer> frame;
  for (; (frame = run_task(server_->receive())); ++returned_count) {
    handler.frames.emplace_back(as_text(frame->get_span()));
  }
  EXPECT_EQ(get_error_code(frame), EMSGSIZE);
  EXPECT_TRUE(handler.frames == expected_frames);
  EXPECT_LT(returned_count, expected_frames.size());
}

TEST_P(NetworkTest, DeliversFrameWithMoreBuffersThanOneSystemCallTakes) {
  const Buffer pattern = make_pattern(3000);
  BufferList frame;
  for (size_t offset = 0; offset < pattern.size(); ++offset) {
    frame.push_back(pattern.slice(offset, 1));
  }
  server_->send(frame);
  expect_pattern(*client_, pattern.size());
}

TEST_P(NetworkTest, RejectsFrameAboveLimit) {
  client_->send({make_pattern(Connection::kInitialFrameSizeLimit)});
  client_->send({make_pattern(Connection::kInitialFrameSizeLimit + 1)});
  expect_pattern(*server_, Connection::kInitialFrameSizeLimit);
  EXPECT_EQ(get_error_code(run_task(server_->receive())), EMSGSIZE);
}

TEST_P(NetworkTest, AppliesRaisedLimitToFrameThatAlreadyArrived) {
  client_->send({make_pattern(1)});
  client_->send({make_pattern(10000)});
  expect_pattern(*server_, 1);
  server_->set_frame_size_limit(10000);
  expect_pattern(*server_, 10000);
}

TEST_P(NetworkTest, DeliversQueuedFramesBeforeClose) {
  client_->send({make_pattern(10)});
  client_.reset();
  expect_pattern(*server_, 10);
  EXPECT_EQ(get_error_code(run_task(server_->receive())), ECONNRESET);
}

TEST_P(NetworkTest, ReportsSendToClosedPeerThroughReceive) {
  server_.reset();
  for (int attempt = 0; attempt < 3; ++attempt) {
    client_->send({make_pattern(kMiB)});
    EXPECT_THAT(get_error_code(run_task(client_->receive())), testing::AnyOf(ECONNRESET, EPIPE));
  }
}

TEST_P(NetworkTest, CancelledReceiveLosesNoFrame) {
  EXPECT_EQ(get_error_code(run_task(server_->receive(), 1ms)), ETIMEDOUT);
  server_->set_frame_size_limit(8 * kMiB);
  client_->send({make_pattern(8 * kMiB)});
  Result<Buffer> frame = make_error(ETIMEDOUT);
  while (get_error_code(frame) == ETIMEDOUT) {
    frame = run_task(server_->receive(), 20us);
  }
  ASSERT_OK(frame);
  EXPECT_TRUE(as_text(frame->get_span()) == as_text(make_pattern(8 * kMiB).get_span()));
}

TEST_P(NetworkTest, RefusesConnectionWithoutListener) {
  const Address address = listener_->get_address();
  listener_.reset();
  const auto connection = run_task(get_network().connect(address));
  ASSERT_EQ(get_error_code(connection), ECONNREFUSED);
  EXPECT_THAT(connection.error().message, testing::HasSubstr(address.to_string()));
}

TEST_P(NetworkTest, RejectsAddressInUse) {
  EXPECT_EQ(server_->get_local_address(), listener_->get_address());
  EXPECT_EQ(get_error_code(get_network().listen(listener_->get_address())), EADDRINUSE);
}

std::string get_backend_name(const testing::TestParamInfo<Backend>& info) {
  return std::string(info.param.is_delayed ? "Delayed" : "") +
         (info.param.is_simulated ? "Simulated" : "Tcp");
}

INSTANTIATE_TEST_SUITE_P(Backends, NetworkTest,
                         testing::Values(Backend{false, false}, Backend{false, true},
                                         Backend{true, false}, Backend{true, true}),
                         get_backend_name);

TEST(AddressTest, ParsesAndFormats) {
  EXPECT_EQ(parse_address("[::1]:80").value(), (Address{"::1", 80}));
  for (const char* text : {"node7:0", "10.0.0.1:65535", "[fe80::1]:7000"}) {
    EXPECT_EQ(parse_address(text).value().to_string(), text);
  }
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:8x", "::1:80",
                           "[::1]", "[]:80", "[::1:80"}) {
    EXPECT_EQ(get_error_code(parse_address(text)), EINVAL) << text;
  }
}

}  // namespace
}  // namespace rollfs
