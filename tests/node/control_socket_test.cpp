// Uses a real socket, with the server on a thread of its own.
#include "node/control/control_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <future>

#include "node/control/control_client.h"
#include "node/control/control_protocol.h"
#include "node/control/control_server.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr uid_t kOtherUser = 65534;

// Unlike its wrapper in libc, the system call changes only the calling thread.
void become_other_user() { EXPECT_EQ(::syscall(SYS_setresuid, -1, kOtherUser, -1), 0); }

class ControlSocketTest : public testing::Test {
 protected:
  // Serves until `function` has returned on another thread.
  template <typename Function>
  auto run_client(Function function) {
    Completion<Result<>> finished;
    auto result = std::async(std::launch::async, [&] {
      auto value = function();
      reactor_->post([&] { finished.set_value({}); });
      return value;
    });
    EXPECT_OK(reactor_->run(finished.take_value()));
    return result.get();
  }

  Task<Result<Json>> report_status(ControlRequest /*request*/) { co_return encode_status(status_); }

  Task<Result<Json>> store_filter(ControlRequest request) {
    filter_ = CO_TRY(decode_peer_filter(request.message));
    co_return Json();
  }

  // Stops accepting, and answers only after a successor has answered a status request.
  Task<Result<Json>> hand_over(ControlRequest request) {
    server_->set_accepting(false);
    successor_ = CO_TRY(ControlServer::create(
        *reactor_, FileDescriptor(::dup(server_->get_listener())),
        {{"status", std::bind_front(&ControlSocketTest::report_succession, this)}}));
    handover_started_.set_value();
    CO_TRY(co_await succession_.take_value());
    co_return request.user_id;
  }

  Task<Result<Json>> report_succession(ControlRequest /*request*/) {
    succession_.set_value({});
    co_return "successor";
  }

  std::unique_ptr<ControlServer> start_server() {
    return ControlServer::create(
               *reactor_, open_control_listener(mountpoint_).value(),
               {{"status", std::bind_front(&ControlSocketTest::report_status, this)},
                {"filter_peers", std::bind_front(&ControlSocketTest::store_filter, this)},
                {"hand_over", std::bind_front(&ControlSocketTest::hand_over, this)}})
        .value();
  }

  TemporaryDirectory directory_;
  std::filesystem::path mountpoint_ = directory_.get_path();
  NodeStatus status_;
  TrafficFilter filter_;
  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::promise<void> handover_started_;
  Completion<Result<>> succession_;
  std::unique_ptr<ControlServer> successor_;
  std::unique_ptr<ControlServer> server_ = start_server();
};

TEST_F(ControlSocketTest, ReportsStatusThroughAnyPathOfMountpoint) {
  // The response exceeds the socket buffer.
  constexpr SlotIndex kMemberCount = 2000;
  const auto view = std::make_shared<View>(View{.active_version = {1, 1}});
  for (SlotIndex slot = 0; slot < kMemberCount; ++slot) {
    view->members.push_back({.id = {slot, 7},
                             .host = "127.0.0.1",
                             .port = slot,
                             .software_version = "0.1.0",
                             .supported_versions = {{1, 0}, {1, 1}}});
  }
  status_ = {.state = NodeState::kServing,
             .id = NodeId{5, 7},
             .view = view,
             .locks = {.messages_sent = 11, .mastered_resource_count = 12},
             .filesystem = {.orphan_count = 13}};
  std::filesystem::create_directory_symlink(mountpoint_, mountpoint_ / "alias");

  const auto result = run_client([&] { return request_status(mountpoint_ / "alias" / "."); });
  ASSERT_OK(result);
  const nlohmann::json& status = *result;
  EXPECT_EQ(status.at("protocol_version"), "1.1");
  EXPECT_EQ(status.at("pid"), ::getpid());
  EXPECT_EQ(status.at("address"), "127.0.0.1:5");
  EXPECT_EQ(status.at("lock_messages_sent"), 11);
  EXPECT_EQ(status.at("lock_resource_count"), 12);
  EXPECT_EQ(status.at("orphan_count"), 13);
  ASSERT_EQ(status.at("members").size(), kMemberCount);
  const nlohmann::json& member = status.at("members").at(3);
  EXPECT_EQ(member.at("node_id"), 3);
  EXPECT_EQ(member.at("incarnation"), 7);
  EXPECT_EQ(member.at("software_version"), "0.1.0");
  EXPECT_EQ(member.at("supported_protocol_versions"), nlohmann::json::array({"1.0", "1.1"}));
}

TEST_F(ControlSocketTest, ForwardsPeerFilter) {
  const TrafficFilter filter{.blocks_outgoing = true, .peers = {{"127.0.0.1", 9}}};
  ASSERT_OK(run_client([&] { return request_peer_filter(mountpoint_, filter); }));
  EXPECT_TRUE(filter_.blocks_outgoing);
  EXPECT_FALSE(filter_.blocks_incoming);
  EXPECT_EQ(filter_.peers, filter.peers);
}

TEST_F(ControlSocketTest, RejectsMalformedRequests) {
  const auto send_request = [&](const Json& request) {
    return get_error_code(run_client([&] { return call_daemon(mountpoint_, request); }));
  };
  EXPECT_EQ(send_request(Json::array({1})), EINVAL);
  EXPECT_EQ(send_request({{"command", 1}}), EINVAL);
  EXPECT_EQ(send_request({{"command", "unknown"}}), EOPNOTSUPP);
  EXPECT_EQ(send_request({{"command", kFilterPeersCommand}, {"incoming", "yes"}}), EINVAL);
}

TEST(ControlMessageTest, RejectsDeepNesting) {
  const auto parse_arrays = [](size_t depth) {
    return get_error_code(parse_control_message(std::string(depth, '[') + std::string(depth, ']')));
  };
  EXPECT_EQ(parse_arrays(32), 0);
  EXPECT_EQ(parse_arrays(33), EINVAL);
  EXPECT_EQ(parse_arrays(100'000), EINVAL);
}

TEST_F(ControlSocketTest, RefusesOtherUser) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "only root can act as another user";
  }
  std::filesystem::permissions(mountpoint_, std::filesystem::perms::others_exec,
                               std::filesystem::perm_options::add);
  const auto result = run_client([&] {
    become_other_user();
    return request_status(mountpoint_);
  });
  ASSERT_EQ(get_error_code(result), EACCES);
  EXPECT_THAT(result.error().message, testing::HasSubstr("neither root nor the owner"));
}

TEST_F(ControlSocketTest, SuccessorAcceptsWhileHandlerIsSuspended) {
  const auto [status, user_id] = run_client([&] {
    auto handover = std::async(std::launch::async, [&] {
      return call_daemon(mountpoint_, {{"command", "hand_over"}}, kNoControlTimeout);
    });
    handover_started_.get_future().wait();
    return std::pair{request_status(mountpoint_), handover.get()};
  });
  EXPECT_EQ(status.value_or(nullptr), "successor");
  EXPECT_EQ(user_id.value_or(nullptr), ::geteuid());
}

TEST_F(ControlSocketTest, IgnoresListenerOfOtherUser) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "only root can act as another user";
  }
  server_.reset();
  const auto foreign_listener = run_client([&] {
    become_other_user();
    return open_control_listener(mountpoint_);
  });
  ASSERT_OK(foreign_listener);
  EXPECT_EQ(get_error_code(request_status(mountpoint_)), ECONNREFUSED);

  // The connection above fills this backlog, so that a blocking connect(2) would hang.
  for (const int backlog : {SOMAXCONN, 0}) {
    const int result = run_client([&] {
      become_other_user();  // listen(2) replaces the credentials of the socket.
      return ::listen(foreign_listener->get(), backlog);
    });
    ASSERT_EQ(result, 0);
    server_ = start_server();
    EXPECT_OK(run_client([&] { return request_status(mountpoint_); }));
    EXPECT_EQ(get_error_code(open_control_listener(mountpoint_)), EADDRINUSE);
    server_.reset();
  }
}

TEST_F(ControlSocketTest, ReportsTheEndOfTheDaemonAtEachByteOfItsResponse) {
  server_.reset();
  const FileDescriptor listener = open_control_listener(mountpoint_).value();
  constexpr std::string_view kResponse = R"({"result":["text",12,true]})";
  for (size_t size = 0; size < kResponse.size(); ++size) {
    auto status = std::async(std::launch::async, [&] { return request_status(mountpoint_); });
    for (pollfd event{listener.get(), POLLIN, 0};
         status.wait_for(0s) != std::future_status::ready;) {
      if (::poll(&event, 1, /*timeout=*/1) > 0) {
        const FileDescriptor connection(::accept(listener.get(), nullptr, nullptr));
        ::send(connection.get(), kResponse.data(), size, MSG_NOSIGNAL);
      }
    }
    const Result<Json> result = status.get();
    ASSERT_EQ(get_error_code(result), EPROTO);
    EXPECT_THAT(result.error().message, testing::HasSubstr("the daemon ended")) << size;
  }
}

TEST_F(ControlSocketTest, ReportsUnresponsiveDuplicateAndMissingDaemon) {
  EXPECT_EQ(get_error_code(request_status(mountpoint_, 10ms)), ETIMEDOUT);
  EXPECT_EQ(get_error_code(open_control_listener(mountpoint_)), EADDRINUSE);
  server_.reset();
  EXPECT_EQ(get_error_code(request_status(mountpoint_)), ECONNREFUSED);
}

}  // namespace
}  // namespace rollfs
