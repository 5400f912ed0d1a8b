// Determinism and the fault injection of the simulator and of ImpairedNetwork.
#include "sim/simulator.h"

#include <set>

#include "runtime/impaired_network.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

const Address kServerAddress{.host = "server", .port = 1};

Task<> record_connections(Environment environment, std::string name, std::string& trace) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    trace += fmt::format("{} {} {}\n", name, environment.loop.get_time().time_since_epoch().count(),
                         environment.random.generate_integer());
    EXPECT_EQ(get_error_code(co_await environment.network.connect(kServerAddress)), ECONNREFUSED);
  }
}

std::string record_trace(uint64_t seed) {
  const std::unique_ptr<Simulator> simulator = Simulator::create(seed);
  std::string trace;
  std::vector<std::unique_ptr<TaskScope>> scopes;
  for (const char* host : {"a", "b", "c", "d"}) {
    const Environment environment = simulator->add_process(host).get_environment();
    scopes.push_back(std::make_unique<TaskScope>(environment.loop));
    scopes.back()->spawn(record_connections(environment, host, trace));
  }
  simulator->run_for(1s);
  return trace;
}

TEST(SimulatorDeterminismTest, SeedDeterminesOrderTimesAndRandomValues) {
  std::set<char> first_processes;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const std::string trace = record_trace(seed);
    EXPECT_EQ(trace, record_trace(seed)) << "seed " << seed;
    EXPECT_NE(trace, record_trace(seed + 1)) << "seed " << seed;
    first_processes.insert(trace.at(0));
  }
  EXPECT_EQ(first_processes.size(), 4);
}

Task<Result<>> sleep_once(EventLoop& loop, Duration duration) {
  co_await sleep_for(loop, duration);
  co_return {};
}

Task<Result<>> yield_until(EventLoop& loop, TimePoint deadline) {
  while (loop.get_time() < deadline) {
    co_await yield_to_loop();
  }
  co_return {};
}

// The client uses an ImpairedNetwork.
class SimulatorTest : public testing::Test {
 protected:
  static constexpr Duration kSendDelay = 10ms;

  Result<std::unique_ptr<Connection>> connect_client() {
    return simulator_->run_task(client_process_, network_->connect(kServerAddress), 1s);
  }

  static void send_text(Connection& connection, std::string_view text) {
    connection.send({Buffer::copy_from(as_bytes(text))});
  }

  // Returns the next frame, or the error.
  std::string receive_text(SimulatedProcess& process, Connection& connection) {
    const Result<Buffer> frame = simulator_->run_task(process, connection.receive(), 1s);
    if (!frame) {
      return frame.error().code == ETIMEDOUT ? "timeout" : "closed";
    }
    return std::string(as_text(frame->get_span()));
  }
  std::string receive_on_client() { return receive_text(client_process_, *client_); }
  std::string receive_on_server() { return receive_text(server_process_, *server_); }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedProcess& client_process_ = simulator_->add_process("client");
  SimulatedProcess& server_process_ = simulator_->add_process("server");
  EventLoop& client_loop_ = client_process_.get_environment().loop;
  std::unique_ptr<ImpairedNetwork> network_ =
      create_impaired_network(client_process_.get_environment(), kSendDelay);
  std::unique_ptr<Listener> listener_ =
      server_process_.get_environment().network.listen(kServerAddress).value();
  std::unique_ptr<Connection> client_ = connect_client().value();
  std::unique_ptr<Connection> server_ =
      simulator_->run_task(server_process_, listener_->accept()).value();
};

TEST_F(SimulatorTest, ClocksDifferAndFollowTheirRate) {
  const EventLoop& server_loop = server_process_.get_environment().loop;
  EXPECT_NE(client_loop_.get_time(), server_loop.get_time());
  EXPECT_NE(client_loop_.get_wall_time(), server_loop.get_wall_time());
  const TimePoint client_start = client_loop_.get_time();
  const TimePoint server_start = server_loop.get_time();
  client_process_.set_clock_rate(2);
  EXPECT_EQ(client_loop_.get_time(), client_start);
  ASSERT_OK(simulator_->run_task(client_process_, sleep_once(client_loop_, 10s)));
  EXPECT_EQ(server_loop.get_time() - server_start, 5s);
}

TEST_F(SimulatorTest, TimeAdvancesWhileTaskOnlyYields) {
  EXPECT_OK(simulator_->run_task(client_process_,
                                 yield_until(client_loop_, client_loop_.get_time() + 5ms)));
}

TEST_F(SimulatorTest, PausedProcessReceivesAfterResuming) {
  server_process_.set_paused(true);
  send_text(*client_, "a");
  EXPECT_EQ(receive_on_server(), "timeout");
  server_process_.set_paused(false);
  EXPECT_EQ(receive_on_server(), "a");
}

TEST_F(SimulatorTest, BlockedLinkHoldsOneDirectionIncludingClose) {
  simulator_->set_link_blocked("client", "server", true);
  send_text(*server_, "reverse");
  EXPECT_EQ(receive_on_client(), "reverse");
  send_text(*client_, "a");
  client_.reset();
  EXPECT_EQ(receive_on_server(), "timeout");
  EXPECT_EQ(get_error_code(connect_client()), ETIMEDOUT);
  simulator_->set_link_blocked("client", "server", false);
  EXPECT_EQ(receive_on_server(), "a");
  EXPECT_EQ(receive_on_server(), "closed");
}

TEST_F(SimulatorTest, ResetLosesFramesInTransit) {
  send_text(*server_, "a");
  simulator_->reset_connections("client", "server");
  simulator_->run_for(1s);
  EXPECT_EQ(receive_on_client(), "closed");
  EXPECT_EQ(receive_on_server(), "closed");
  EXPECT_OK(connect_client());
}

TEST_F(SimulatorTest, SendDelayAppliesOnceToPipelinedFrames) {
  const Duration start = simulator_->get_elapsed_time();
  send_text(*client_, "a");
  send_text(*client_, "b");
  EXPECT_EQ(receive_on_server(), "a");
  EXPECT_GE(simulator_->get_elapsed_time() - start, kSendDelay);
  EXPECT_EQ(receive_on_server(), "b");
  EXPECT_LT(simulator_->get_elapsed_time() - start, 2 * kSendDelay);
}

TEST_F(SimulatorTest, FilterHoldsEachDirectionAndLosesNothing) {
  network_->set_filter({.blocks_outgoing = true, .blocks_incoming = true});
  send_text(*client_, "request");
  send_text(*server_, "response");
  EXPECT_EQ(receive_on_server(), "timeout");
  EXPECT_EQ(receive_on_client(), "timeout");
  EXPECT_EQ(get_error_code(connect_client()), ETIMEDOUT);

  network_->set_filter({.blocks_incoming = true, .peers = {kServerAddress}});
  EXPECT_EQ(receive_on_server(), "request");
  EXPECT_EQ(receive_on_client(), "timeout");

  network_->set_filter({.blocks_incoming = true, .peers = {{"other", 1}}});
  EXPECT_EQ(receive_on_client(), "response");
}

TEST_F(SimulatorTest, FilterWithholdsFramesFromTheHandler) {
  struct CountingHandler final : FrameHandler {
    bool try_handle_frame(ByteSpan /*frame*/) override {
      ++frame_count;
      return true;
    }
    size_t frame_count = 0;
  } handler;
  client_->set_frame_handler(handler);
  network_->set_filter({.blocks_incoming = true});
  send_text(*server_, "first");
  send_text(*server_, "second");
  EXPECT_EQ(receive_on_client(), "timeout");
  EXPECT_EQ(handler.frame_count, 0);

  network_->set_filter({});
  EXPECT_EQ(receive_on_client(), "first");
  EXPECT_EQ(handler.frame_count, 0);
  EXPECT_EQ(receive_on_client(), "timeout");
  EXPECT_EQ(handler.frame_count, 1);
}

TEST_F(SimulatorTest, ClosedConnectionKeepsTheOrderOfBlockedAndDelayedFrames) {
  network_->set_filter({.blocks_outgoing = true});
  send_text(*client_, "first");
  EXPECT_EQ(receive_on_server(), "timeout");
  send_text(*client_, "second");
  client_.reset();
  network_->set_filter({});
  EXPECT_EQ(receive_on_server(), "first");
  EXPECT_EQ(receive_on_server(), "second");
  EXPECT_EQ(receive_on_server(), "closed");
}

}  // namespace
}  // namespace rollfs
