// Who may administer a real node: on its control socket, and from the network.
#include "disk/open_device.h"
#include "membership/messages.h"
#include "membership/read_superblock.h"
#include "mount/locking_process.h"
#include "mount/other_user.h"
#include "node/control/control_client.h"
#include "node/control/control_protocol.h"
#include "rpc/call.h"
#include "rpc/protocol_version.h"
#include "rpc/wire_format.h"
#include "runtime/combinators.h"
#include "runtime/reactor.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

class AccessControlTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(2));
    ASSERT_TRUE(wait_for_members(0, 2) && wait_for_members(1, 2));
    const size_t coordinator_index = find_coordinator(2);
    coordinator_ =
        parse_address(get_status(coordinator_index).at("address").get<std::string>()).value();
    victim_index_ = 1 - coordinator_index;
    const Json status = get_status(victim_index_);
    victim_ = {status.at("node_id"), status.at("incarnation")};
  }

  [[nodiscard]] bool is_victim_evicted() const {
    return std::ranges::none_of(
        get_status(1 - victim_index_).at("members").get<std::vector<Json>>(),
        [&](const Json& member) {
          return NodeId{member.at("node_id"), member.at("incarnation")} == victim_;
        });
  }

  [[nodiscard]] Bytes encode_eviction() const {
    return encode_membership_message(ClusterRequest(EvictionRequest{victim_}),
                                     kSupportedVersions.back());
  }

  // Returns when the coordinator closes the connection. It may send only its greeting before.
  Task<Result<>> send_frames(std::vector<Buffer> frames) {
    const auto connection = CO_TRY(co_await environment_.network.connect(coordinator_));
    for (const Buffer& frame : frames) {
      connection->send({frame});
    }
    size_t frame_count = 0;
    while (co_await connection->receive()) {
      ++frame_count;
    }
    EXPECT_LE(frame_count, 1);
    co_return {};
  }

  Task<Result<>> evict_with_secret() {
    const auto disk = CO_TRY(co_await open_block_device(environment_, get_disk_url(), {}));
    const Superblock superblock = CO_TRY(co_await read_superblock(*disk));
    CO_TRY(
        co_await perform_call(environment_, {superblock.secret}, coordinator_, encode_eviction()));
    co_return {};
  }

  Result<> run_task(Task<Result<>> task) {
    return reactor_->run(run_with_timeout(environment_.loop, kRecoveryTimeout, std::move(task)));
  }

  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  Environment environment_ = reactor_->get_environment();
  Address coordinator_;
  size_t victim_index_ = 0;
  NodeId victim_;
};

TEST_F(AccessControlTest, EvictsOnlyForPeerWithVolumeSecret) {
  const Buffer greeting = encode_peer_frame(ClientGreeting{});
  const Buffer eviction = encode_peer_frame(RequestType::kCall, encode_eviction());
  const Buffer oversized = Buffer::copy_from({}, Connection::kInitialFrameSizeLimit + 1);
  for (const std::vector<Buffer>& frames :
       std::vector<std::vector<Buffer>>{{eviction},
                                        {greeting, eviction},
                                        {greeting, encode_peer_frame(Proof{}), eviction},
                                        {oversized, greeting}}) {
    EXPECT_OK(run_task(send_frames(frames)));
  }
  EXPECT_FALSE(is_victim_evicted());

  ASSERT_OK(run_task(evict_with_secret()));
  EXPECT_TRUE(is_victim_evicted());
  EXPECT_TRUE(wait_for_members(victim_index_, 2));
}

TEST_F(AccessControlTest, RefusesEveryControlCommandOfAnotherUser) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "only root can act as another user";
  }
  const Path mountpoint = get_path(victim_index_);
  // Only a public command is dispatched for another user, so the last name stands for any new
  // command.
  for (const char* command :
       {"status", "inspect", "filter_peers", "upgrade_status", "upgrade_node", "upgrade_finalize",
        "upgrade_rollback", "forget_node", "evict_node", "grow", "unknown"}) {
    const Json request = {{"command", command}, {"node_id", victim_.slot}};
    const LockingProcess caller([&] {
      if (::setuid(kUser) != 0) {
        return errno;
      }
      const Result<Json> result = call_daemon(mountpoint, request);
      const bool is_refused =
          !result && result.error().message.find("neither root nor the owner") != std::string::npos;
      return is_refused ? result.error().code : 0;
    });
    EXPECT_EQ(caller.wait_for_result(), EACCES) << command;
  }
  EXPECT_FALSE(is_victim_evicted());
  EXPECT_EQ(get_error_code(call_daemon(mountpoint, {{"command", "unknown"}})), EOPNOTSUPP);
}

TEST_F(AccessControlTest, RefusesOversizedControlRequest) {
  const Json request = {{"command", "status"},
                        {"text", std::string(2 * kMaxControlMessageSize, 'a')}};
  EXPECT_FALSE(call_daemon(get_path(0), request));
  EXPECT_OK(request_status(get_path(0)));
}

}  // namespace
}  // namespace rollfs
