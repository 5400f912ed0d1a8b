#include "membership/initiator_check.h"

#include <set>

#include "disk/forwarding_device.h"
#include "disk/open_device.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

// The disk as a host sees it that has the initiator of `key`.
class ClonedDevice final : public ForwardingDevice {
 public:
  ClonedDevice(BlockDevice& device, ReservationKey key) : ForwardingDevice(device), key_(key) {}

  Task<Result<std::vector<ReservationKey>>> select_host_keys(
      std::vector<ReservationKey> keys) override {
    std::erase_if(keys, [&](ReservationKey key) { return key != key_; });
    co_return keys;
  }

 private:
  ReservationKey key_;
};

TEST(InitiatorCheckTest, RefusesTheInitiatorOfALiveMemberOnly) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  const View view = cluster.read_view();
  ClonedDevice disk(cluster.get_tool_disk(), view.members.at(1).reservation_key);
  MembershipContext context = cluster.create_tool_context(disk);
  const Result<> refusal = cluster.run_tool(check_distinct_initiator(context, view));
  ASSERT_EQ(get_error_code(refusal), EADDRINUSE);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("node1"));

  cluster.kill_node(1);
  cluster.run_for(100ms);
  EXPECT_OK(cluster.run_tool(check_distinct_initiator(context, view)));
}

// One of several sessions with one initiator name, which have registered `initiator_keys`.
class SessionDevice final : public ForwardingDevice {
 public:
  SessionDevice(std::set<ReservationKey>& initiator_keys, std::unique_ptr<BlockDevice> session)
      : ForwardingDevice(*session), initiator_keys_(initiator_keys), session_(std::move(session)) {}

  Task<Result<>> register_key(ReservationKey key) override {
    initiator_keys_.insert(key);
    return ForwardingDevice::register_key(key);
  }

  Task<Result<std::vector<ReservationKey>>> select_host_keys(
      std::vector<ReservationKey> keys) override {
    const std::vector<ReservationKey> registered_keys = CO_TRY(co_await read_keys());
    std::erase_if(keys, [&](ReservationKey key) {
      return !initiator_keys_.contains(key) || std::ranges::count(registered_keys, key) == 0;
    });
    co_return keys;
  }

 private:
  std::set<ReservationKey>& initiator_keys_;
  std::unique_ptr<BlockDevice> session_;
};

Task<> run_clone(TestCluster& cluster, TestNode& node, std::set<ReservationKey>& initiator_keys,
                 std::vector<int>& join_errors) {
  const Environment environment = node.process.get_environment();
  SessionDevice disk(
      initiator_keys,
      (co_await open_block_device(environment, cluster.get_disk().get_url(), {})).value());
  const Superblock& superblock = cluster.get_superblock();
  const auto messenger =
      Messenger::create(environment, superblock.secret, node.options.address).value();
  Membership membership(environment, disk, superblock, *messenger, node.options,
                        {.recover_slot = [](SlotIndex /*slot*/) -> Task<Result<>> { co_return {}; },
                         .on_view = [](const auto& /*view*/) {}});
  const Result<> result = co_await membership.join();
  join_errors.push_back(get_error_code(result));
  co_await sleep_for(environment.loop, result ? 60s : 0s);
}

TEST(InitiatorCheckTest, RefusesOneOfTwoHostsThatJoinAtTheSameTime) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    std::set<ReservationKey> initiator_keys;
    std::vector<int> join_errors;
    TestCluster cluster({.node_count = 4, .seed = seed});
    ASSERT_OK(cluster.join_node(0));
    for (const size_t index : {1, 2}) {
      TestNode& node = cluster.get_node(index);
      node.tasks.spawn(run_clone(cluster, node, initiator_keys, join_errors));
    }
    EXPECT_OK(cluster.join_node(3));
    cluster.run_for(30s);
    EXPECT_THAT(join_errors, testing::UnorderedElementsAre(0, EADDRINUSE));
    EXPECT_EQ(cluster.read_view().members.size(), 3);
  }
}

// The disk as a host sees it whose key another host with its initiator name has replaced.
class ReplacedKeyDevice final : public ForwardingDevice {
 public:
  using ForwardingDevice::ForwardingDevice;

  Task<Result<std::vector<ReservationKey>>> read_keys() override {
    return is_replaced ? Result<std::vector<ReservationKey>>() : ForwardingDevice::read_keys();
  }
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    late_write_count += is_replaced ? 1 : 0;
    return ForwardingDevice::write(offset, std::move(data), durability);
  }

  bool is_replaced = false;
  size_t late_write_count = 0;
};

Task<> run_paused_host(TestCluster& cluster, TestNode& node, ReplacedKeyDevice& disk,
                       bool& is_fenced) {
  const Environment environment = node.process.get_environment();
  const Superblock& superblock = cluster.get_superblock();
  const auto messenger =
      Messenger::create(environment, superblock.secret, node.options.address).value();
  Membership membership(environment, disk, superblock, *messenger, node.options,
                        {.on_view = [](const auto& /*view*/) {},
                         .on_fenced = [&is_fenced](const Error& /*cause*/) { is_fenced = true; }});
  EXPECT_OK(co_await membership.join());
  co_await sleep_for(environment.loop, 60s);
}

TEST(InitiatorCheckTest, HostThatWasPausedThroughoutTheCheckWritesNoMore) {
  TestCluster cluster({.node_count = 1});
  TestNode& node = cluster.get_node(0);
  const std::unique_ptr<BlockDevice> session = cluster.get_disk().open_device(node.process);
  ReplacedKeyDevice disk(*session);
  bool is_fenced = false;
  node.tasks.spawn(run_paused_host(cluster, node, disk, is_fenced));
  cluster.run_for(2s);
  for (const bool is_replaced : {false, true}) {
    node.process.set_paused(true);
    cluster.run_for(Timeouts().silence);
    disk.is_replaced = is_replaced;
    node.process.set_paused(false);
    cluster.run_for(2s);
    EXPECT_EQ(is_fenced, is_replaced);
  }
  EXPECT_EQ(disk.late_write_count, 0);
  node.tasks.cancel_all();
}

TEST(InitiatorCheckTest, DoesNotTakeBackARegistrationFromAHostThatIsJoining) {
  TestCluster cluster({.node_count = 2});
  ASSERT_OK(cluster.join_node(0));
  cluster.set_isolated(1, true);
  cluster.start_node(1);
  cluster.run_for(100ms);
  ClonedDevice disk(cluster.get_tool_disk(),
                    cluster.get_node(1).get_membership().get_reservation_key());
  MembershipContext context = cluster.create_tool_context(disk);
  ASSERT_EQ(cluster.read_view().members.size(), 1);
  cluster.set_isolated(1, false);
  EXPECT_EQ(get_error_code(cluster.run_tool(check_replacement_of_key(context, {}))), EADDRINUSE);
}

}  // namespace
}  // namespace rollfs
