#include "disk/control_client.h"

#include <cmath>

#include "disk/handshake.h"
#include "runtime/combinators.h"

namespace rollfs {

constexpr Duration kControlResponseTimeout = 30s;

Task<Result<>> DiskControlClient::pause_commands(Duration duration, std::string label) {
  return inject_fault({.opcode = DiskOpcode::kPause, .argument = duration.count()},
                      std::move(label));
}

Task<Result<>> DiskControlClient::set_disk_lost(bool is_lost, std::string label) {
  return inject_fault({.opcode = DiskOpcode::kSetDiskLost, .argument = is_lost ? 1 : 0},
                      std::move(label));
}

Task<Result<>> DiskControlClient::set_error_rate(double error_rate, std::string label) {
  if (std::isnan(error_rate) || error_rate < 0 || error_rate > 1) {
    co_return make_error(EINVAL, "error rate {} is outside [0, 1]", error_rate);
  }
  co_return co_await inject_fault(
      {.opcode = DiskOpcode::kSetErrorRate, .argument = std::llround(error_rate * kErrorRateScale)},
      std::move(label));
}

Task<Result<>> DiskControlClient::set_latency(Duration latency, Duration jitter) {
  return inject_fault(
      {.opcode = DiskOpcode::kSetLatency, .argument = latency.count(), .size = jitter.count()}, {});
}

Task<Result<>> DiskControlClient::set_path_latency(Duration latency, std::string label) {
  return inject_fault({.opcode = DiskOpcode::kSetPathLatency, .argument = latency.count()},
                      std::move(label));
}

Task<Result<>> DiskControlClient::set_limits(PortLimits limits) {
  return inject_fault({.opcode = DiskOpcode::kSetLimits,
                       .argument = limits.byte_count,
                       .size = limits.command_count},
                      {});
}

Task<Result<>> DiskControlClient::inject_power_loss() {
  return inject_fault({.opcode = DiskOpcode::kInjectPowerLoss}, {});
}

Task<Result<>> DiskControlClient::hold_write(PathFailure failure, uint64_t min_offset,
                                             uint64_t skip_count, std::string label) {
  const DiskOpcode opcode = failure == PathFailure::kFailover ? DiskOpcode::kHoldWriteAndFailOver
                                                              : DiskOpcode::kHoldWriteAndLoseDisk;
  return inject_fault({.opcode = opcode, .argument = min_offset, .size = skip_count},
                      std::move(label));
}

Task<Result<uint64_t>> DiskControlClient::release_writes() {
  uint64_t write_count = 0;
  const std::vector<Buffer> payloads =
      CO_TRY(co_await execute_command({.opcode = DiskOpcode::kReleaseWrites}, {}));
  for (const Buffer& payload : payloads) {
    write_count += ByteReader(payload.get_span()).read<Le64>();
  }
  co_return write_count;
}

Task<Result<>> DiskControlClient::add_unreadable_sector(uint64_t offset) {
  return inject_fault({.opcode = DiskOpcode::kAddUnreadableSector, .argument = offset}, {});
}

Task<Result<>> DiskControlClient::drop_writes(uint64_t offset, uint64_t write_count) {
  return inject_fault({.opcode = DiskOpcode::kDropWrites, .argument = offset, .size = write_count},
                      {});
}

Task<Result<>> DiskControlClient::clear_sector_faults() {
  return inject_fault({.opcode = DiskOpcode::kClearSectorFaults}, {});
}

Task<Result<>> DiskControlClient::grow_disk(uint64_t size) {
  return inject_fault({.opcode = DiskOpcode::kGrow, .argument = size}, {});
}

Task<Result<DiskStatistics>> DiskControlClient::get_statistics() {
  DiskStatistics sum;
  const std::vector<Buffer> payloads =
      CO_TRY(co_await execute_command({.opcode = DiskOpcode::kGetStatistics}, {}));
  for (const Buffer& payload : payloads) {
    add_port_statistics(sum, CO_TRY(decode_disk_statistics(payload.get_span())));
  }
  co_return sum;
}

Task<Result<std::vector<Buffer>>> DiskControlClient::execute_command(DiskRequestHeader header,
                                                                     std::string label) {
  std::vector<DiskEndpoint> endpoints = CO_TRY(resolve_disk_endpoints(url_, key_file_));
  // Clients take the size from port 0, so that one grows last.
  std::ranges::reverse(endpoints);
  std::vector<Buffer> payloads;
  for (const DiskEndpoint& endpoint : endpoints) {
    const DiskConnection control =
        CO_TRY(co_await connect_to_disk(environment_, endpoint, {.lane = DiskLane::kControl}));
    control.connection->send(encode_disk_request(header, {Buffer::copy_from(as_bytes(label))}));
    const Buffer frame = CO_TRY(co_await run_with_timeout(
        environment_.loop, kControlResponseTimeout, control.connection->receive()));
    const DiskResponse response = CO_TRY(decode_disk_response(frame));
    payloads.push_back(CO_TRY(response.result));
  }
  co_return payloads;
}

Task<Result<>> DiskControlClient::inject_fault(DiskRequestHeader header, std::string label) {
  CO_TRY(co_await execute_command(header, std::move(label)));
  co_return {};
}

}  // namespace rollfs
