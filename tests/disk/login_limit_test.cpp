// The limit on connections to the disk stand-in that have not logged in.
#include "disk/handshake.h"
#include "sim_disk/simulated_disk.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

// Keeps the connection open if the server has sent its challenge.
Task<Result<>> await_challenge(Network& network, Address address,
                               std::vector<std::unique_ptr<Connection>>& challenged) {
  auto connection = CO_TRY(co_await network.connect(address));
  if (co_await connection->receive()) {
    challenged.push_back(std::move(connection));
  }
  co_return {};
}

TEST(DiskLoginLimitTest, ClosesConnectionsAboveLimitUntilSilentOnesTimeOut) {
  constexpr size_t kLimit = 8192;
  const std::unique_ptr<Simulator> simulator = Simulator::create(1);
  SimulatedDisk disk(*simulator);
  SimulatedProcess& client = simulator->add_process("client");
  const Environment environment = client.get_environment();
  const DiskEndpoint endpoint = resolve_disk_endpoints(disk.get_url(), {}).value().front();
  std::vector<std::unique_ptr<Connection>> challenged;
  std::vector<Task<Result<>>> attempts;
  while (attempts.size() < kLimit + 100) {
    attempts.push_back(await_challenge(environment.network, endpoint.address, challenged));
  }
  ASSERT_OK(
      simulator->run_task(client, run_all(environment.loop, std::move(attempts), 2 * kLimit)));
  EXPECT_EQ(challenged.size(), kLimit);
  simulator->run_for(kDiskHandshakeTimeout + 1s);
  EXPECT_OK(simulator->run_task(client, connect_to_disk(environment, endpoint, {})));
}

}  // namespace
}  // namespace rollfs
