// Uses a real socket, with the server on a thread of its own.
#include <sys/syscall.h>

#include <future>

#include "node/control_client.h"
#include "node/control_protocol.h"
#include "node/control_server.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

class MockNode : public Node {
 public:
  MOCK_METHOD(Task<Result<>>, start, (), (override));
  MOCK_METHOD(Task<Result<>>, stop, (), (override));
  MOCK_METHOD(NodeStatus, get_status, (), (const, override));
  MOCK_METHOD(void, set_peer_filter, (TrafficFilter), (override));
  MOCK_METHOD(TimePoint, get_lease_expiry, (), (const, override));
  MOCK_METHOD(Task<>, wait_for_lease_renewal, (), (override));
};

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

  TemporaryDirectory directory_;
  std::filesystem::path mountpoint_ = directory_.get_path();
  testing::StrictMock<MockNode> node_;
  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::unique_ptr<ControlServer> server_ =
      ControlServer::create(*reactor_, node_, mountpoint_).value();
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
  EXPECT_CALL(node_, get_status)
      .WillOnce(
          testing::Return(NodeStatus{.state = NodeState::kServing,
                                     .id = NodeId{5, 7},
                                     .view = view,
                                     .locks = {.messages_sent = 11, .mastered_resource_count = 12},
                                     .filesystem = {.orphan_count = 13}}));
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
  TrafficFilter received;
  EXPECT_CALL(node_, set_peer_filter).WillOnce(testing::SaveArg<0>(&received));
  ASSERT_OK(run_client([&] { return request_peer_filter(mountpoint_, filter); }));
  EXPECT_TRUE(received.blocks_outgoing);
  EXPECT_FALSE(received.blocks_incoming);
  EXPECT_EQ(received.peers, filter.peers);
}

TEST_F(ControlSocketTest, RejectsMalformedRequests) {
  using Json = nlohmann::json;
  const auto send_request = [&](const Json& request) {
    return get_error_code(run_client([&] { return call_daemon(mountpoint_, request); }));
  };
  EXPECT_EQ(send_request(Json::array({1})), EINVAL);
  EXPECT_EQ(send_request({{"command", 1}}), EINVAL);
  EXPECT_EQ(send_request({{"command", "unknown"}}), EOPNOTSUPP);
  EXPECT_EQ(send_request({{"command", kFilterPeersCommand}, {"incoming", "yes"}}), EINVAL);
}

TEST_F(ControlSocketTest, RefusesOtherUser) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "only root can act as another user";
  }
  constexpr uid_t kOtherUser = 65534;
  std::filesystem::permissions(mountpoint_, std::filesystem::perms::others_exec,
                               std::filesystem::perm_options::add);
  const auto result = run_client([&] {
    // Unlike its wrapper in libc, the system call changes only the calling thread.
    EXPECT_EQ(::syscall(SYS_setresuid, -1, kOtherUser, -1), 0);
    return request_status(mountpoint_);
  });
  ASSERT_EQ(get_error_code(result), EACCES);
  EXPECT_THAT(result.error().message, testing::HasSubstr("neither root nor the owner"));
}

TEST_F(ControlSocketTest, ReportsUnresponsiveDuplicateAndMissingDaemon) {
  EXPECT_EQ(get_error_code(request_status(mountpoint_, 10ms)), ETIMEDOUT);
  EXPECT_EQ(get_error_code(ControlServer::create(*reactor_, node_, mountpoint_)), EADDRINUSE);
  server_.reset();
  EXPECT_EQ(get_error_code(request_status(mountpoint_)), ECONNREFUSED);
}

}  // namespace
}  // namespace rollfs
