// A heartbeat whose replies are lost, so that the kernel writes it again and again.
#include "disk/forwarding_device.h"
#include "membership/heartbeat_writer.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

constexpr NodeId kWriterId{.slot = 1, .incarnation = 1};

Task<> sleep_randomly(Environment environment, Duration limit) {
  co_await sleep_for(environment.loop, Duration(environment.random.generate_below(limit.count())));
}

class RepeatingDevice final : public ForwardingDevice {
 public:
  RepeatingDevice(Environment environment, BlockDevice& device)
      : ForwardingDevice(device), environment_(environment) {}

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    const bool is_repeated = !std::exchange(has_written_, true);
    while (true) {
      Result<> result = co_await ForwardingDevice::write(offset, data, durability);
      if (!is_repeated) {
        co_return result;
      }
      co_await sleep_randomly(environment_, 6s);
    }
  }

 private:
  Environment environment_;
  bool has_written_ = false;
};

Task<Result<>> observe_writer(MembershipContext& context, bool refuses_connections) {
  const Timeouts timeouts;
  HeartbeatWriter writer(context, timeouts,
                         {.describe_member = [] { return Heartbeat{.id = kWriterId}; },
                          .on_completion = [](const Result<>& /*result*/) {}});
  TaskScope tasks(context.loop);
  tasks.spawn(writer.run());
  for (int index = 0; index < 100; ++index) {
    co_await sleep_randomly(context.environment, index % 8 == 0 ? 4s : 1s);
    const TimePoint lease_expiry = writer.get_lease_expiry();
    CO_TRY(co_await context.monitor.read_heartbeats({kWriterId}));
    context.monitor.set_refusal(kWriterId, refuses_connections);
    // Both use one clock, so the bound must hold without its margin.
    const Duration margin =
        (refuses_connections ? get_read_back_lease(timeouts.lease) : timeouts.lease) / 8;
    if (lease_expiry > context.monitor.get_lease_bound(kWriterId, timeouts.lease) - margin) {
      co_return make_error(EINVAL, "read {} has missed a renewal of the lease", index);
    }
  }
  co_return {};
}

TEST(RepeatedHeartbeatTest, HidesNoRenewalFromAnObserver) {
  const ProbeCounter probes;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    TestCluster cluster({.seed = seed});
    RepeatingDevice disk(cluster.get_tool_environment(), cluster.get_tool_disk());
    MembershipContext context = cluster.create_tool_context(disk);
    ASSERT_OK(cluster.run_tool(observe_writer(context, /*refuses_connections=*/seed > 50)));
  }
  EXPECT_GT(probes.get_count("membership.overtaking_renewal"), 100);
}

}  // namespace
}  // namespace rollfs
