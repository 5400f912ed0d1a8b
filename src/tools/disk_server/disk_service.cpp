#include "tools/disk_server/disk_service.h"

#include "base/log.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

WriteHold make_write_hold(PathFailure failure, const DiskRequestHeader& header) {
  return {failure, [min_offset = header.argument.value(), skip_count = header.size.value()](
                       uint64_t offset, ByteSpan /*data*/) mutable {
            return offset >= min_offset && skip_count-- == 0;
          }};
}

}  // namespace

void DiskService::add_connection(std::unique_ptr<Connection> connection, VerifiedDiskLogin login) {
  connection->set_frame_size_limit(kMaxDiskFrameSize);
  scope_.spawn(serve_connection(std::move(connection), std::move(login)));
}

Task<> DiskService::serve_connection(std::unique_ptr<Connection> connection,
                                     VerifiedDiskLogin login) {
  const Result<> result = co_await serve_client(*connection, std::move(login));
  if (!result) {
    log_debug("closing a disk connection: {}", result.error().to_string());
    connection->send(encode_disk_response(0, Failure(result.error())));
  }
}

Task<Result<>> DiskService::serve_client(Connection& connection, VerifiedDiskLogin login) {
  const auto accept_login = [&](const DiskDescription& description) {
    connection.send(
        encode_disk_response(0, encode_disk_login_result(key_, login, description,
                                                         target_.get_image().get_geometry().role)));
  };
  if (login.identity.lane == DiskLane::kControl) {
    accept_login(target_.get_description());
    co_return co_await serve_control_client(connection);
  }
  InitiatorSession session(environment_, post_, target_, connection, login.identity);
  const DiskDescription description = CO_TRY(session.attach_to_target());
  accept_login(description);
  co_return co_await session.run();
}

// A control connection carries one request.
Task<Result<>> DiskService::serve_control_client(Connection& connection) {
  const Buffer frame = CO_TRY(
      co_await run_with_timeout(environment_.loop, kDiskHandshakeTimeout, connection.receive()));
  const DiskRequest request = CO_TRY(decode_disk_request(frame));
  Result<Buffer> result;
  if (request.header.opcode == DiskOpcode::kGetStatistics) {
    result = encode_disk_statistics(target_.get_statistics());
  } else if (request.header.opcode == DiskOpcode::kReleaseWrites) {
    const Le64 write_count = CO_TRY(target_.release_writes());
    result = Buffer::copy_from(as_bytes(write_count));
  } else if (const Result<> injected = inject_fault(request); !injected) {
    result = Failure(injected.error());
  }
  connection.send(encode_disk_response(request.header.request_id, result));
  co_return {};
}

Result<> DiskService::inject_fault(const DiskRequest& request) {
  const std::string label(as_text(request.payload.get_span()));
  const uint64_t argument = request.header.argument;
  switch (request.header.opcode) {
    case DiskOpcode::kPause:
      return target_.pause_commands(label, environment_.loop.get_time(), Duration(argument));
    case DiskOpcode::kSetDiskLost:
      return target_.set_disk_lost(label, argument != 0);
    case DiskOpcode::kSetErrorRate:
      return target_.set_error_rate(label, argument);
    case DiskOpcode::kSetLatency:
      return target_.set_latency(Duration(argument), Duration(request.header.size.value()));
    case DiskOpcode::kSetPathLatency:
      return target_.set_path_latency(label, Duration(argument));
    case DiskOpcode::kSetLimits:
      target_.set_limits({argument, request.header.size}, environment_.loop.get_time());
      return {};
    case DiskOpcode::kInjectPowerLoss:
      return target_.inject_power_loss(environment_.random);
    case DiskOpcode::kGrow:
      return target_.grow_image(argument);
    case DiskOpcode::kHoldWriteAndFailOver:
      return target_.hold_write(label, make_write_hold(PathFailure::kFailover, request.header));
    case DiskOpcode::kHoldWriteAndLoseDisk:
      return target_.hold_write(label, make_write_hold(PathFailure::kDiskLoss, request.header));
    case DiskOpcode::kAddUnreadableSector:
      return target_.add_unreadable_sector(argument);
    case DiskOpcode::kDropWrites:
      return target_.drop_writes(argument, request.header.size);
    case DiskOpcode::kClearSectorFaults:
      target_.get_sector_faults().clear_faults();
      return {};
    default:
      return make_error(EOPNOTSUPP, "opcode {} is not a control command",
                        static_cast<int>(request.header.opcode));
  }
}

}  // namespace rollfs
