#include "membership/initiator_check.h"

#include "sim_disk/forwarding_device.h"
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

}  // namespace
}  // namespace rollfs
