#include "disk/open_device.h"

#include "disk/kernel_device.h"
#include "disk/striped_device.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

Task<Result<>> open_port(Environment environment, const DiskEndpoint& endpoint,
                         const DiskClientIdentity& identity, bool waits_for_repair,
                         PortRole expected_role, std::unique_ptr<PortDevice>& output) {
  DiskConnection first = CO_TRY(co_await connect_to_disk(environment, endpoint, identity));
  if (const PortRole role = first.role; role != expected_role) {
    co_return make_error(EINVAL, "{} is port {} of {}, but the URL lists it as port {} of {}",
                         endpoint.address.to_string(), role.index.value(), role.count.value(),
                         expected_role.index.value(), expected_role.count.value());
  }
  output = PortDevice::create(environment, endpoint, identity, std::move(first), waits_for_repair);
  co_return {};
}

}  // namespace

Task<Result<std::unique_ptr<BlockDevice>>> open_block_device(Environment environment,
                                                             std::string location,
                                                             DeviceOptions options) {
  if (!is_disk_url(location) && environment.reactor != nullptr) {
    co_return co_await open_kernel_device(*environment.reactor, location);
  }
  const std::vector<DiskEndpoint> endpoints =
      CO_TRY(resolve_disk_endpoints(location, options.key_file));
  DiskClientIdentity identity{.lane = DiskLane::kSmall, .label = std::move(options.label)};
  environment.random.fill_bytes(identity.initiator);
  const auto port_count = static_cast<uint32_t>(endpoints.size());
  std::vector<std::unique_ptr<PortDevice>> ports(port_count);
  std::vector<Task<Result<>>> logins;
  logins.reserve(port_count);
  for (uint32_t index = 0; index < port_count; ++index) {
    logins.push_back(open_port(environment, endpoints[index], identity, options.waits_for_repair,
                               {index, port_count}, ports[index]));
  }
  CO_TRY(co_await run_all(environment.loop, std::move(logins)));
  if (port_count == 1) {
    co_return std::move(ports.front());
  }
  co_return create_striped_device(environment.loop, std::move(ports));
}

}  // namespace rollfs
