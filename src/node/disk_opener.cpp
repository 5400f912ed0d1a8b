#include "disk/handshake.h"
#include "disk/open_device.h"
#include "node/node_options.h"
#include "runtime/combinators.h"
#include "runtime/host_address.h"

namespace rollfs {
namespace {

constexpr Duration kConnectTimeout = 5s;

// The interface that reaches the disk is the best guess at one that the other nodes reach.
Task<Result<std::string>> find_local_host(Environment environment, std::string location) {
  if (!is_disk_url(location)) {
    co_return find_host_address();
  }
  const Address address = CO_TRY(parse_disk_url(location)).front();
  const auto connection = CO_TRY(co_await run_with_timeout(environment.loop, kConnectTimeout,
                                                           environment.network.connect(address)));
  co_return connection->get_local_address().host;
}

Task<Result<DiskSession>> open_disk(Environment environment, std::string location,
                                    std::string label) {
  DiskSession session;
  session.device = CO_TRY(co_await open_block_device(environment, location, {.label = label}));
  session.local_host = CO_TRY(co_await find_local_host(environment, location));
  co_return session;
}

}  // namespace

DiskOpener make_disk_opener(Environment environment, std::string location, std::string label) {
  return [environment, location = std::move(location), label = std::move(label)] {
    return open_disk(environment, location, label);
  };
}

}  // namespace rollfs
