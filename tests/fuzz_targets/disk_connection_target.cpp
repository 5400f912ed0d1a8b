// The frames of a connection to the disk stand-in, into its server. The records of an input are the
// frames.
#include "disk/handshake.h"
#include "fuzz_targets/fuzz_target.h"
#include "sim_disk/simulated_disk.h"
#include "tools/disk_server/reservation_table.h"

namespace rollfs {
namespace {

constexpr uint64_t kSectorSize = 512;

class DiskConnectionRun {
 public:
  // The frames go to the last port.
  explicit DiskConnectionRun(uint32_t port_count)
      : disk_(*simulator_, {.size = 64 * kKiB, .jitter = 0s, .port_count = port_count}) {}

  // Without a `lane`, the frames take the place of the login.
  Result<> send_frames(std::optional<DiskLane> lane, ByteSpan input) {
    const auto connection = TRY(simulator_->run_task(client_, open_connection(lane)));
    for (const Bytes& frame : split_records(input)) {
      connection->send({Buffer::copy_from(frame)});
      simulator_->run_for(100us);
    }
    // The server must still answer a client that no fault affects.
    simulator_->run_for(10ms);
    CHECK(simulator_->run_task(client_, open_connection(DiskLane::kControl)));
    const Buffer frame = TRY(simulator_->run_task(client_, connection->receive(), 1s));
    if (lane) {
      DiskResponse response = TRY(decode_disk_response(frame));
      TRY(response.result);
    } else {
      CHECK(disk_.get_statistics().initiator_count == 0);
    }
    return {};
  }

 private:
  Task<Result<std::unique_ptr<Connection>>> open_connection(std::optional<DiskLane> lane) {
    const Environment environment = client_.get_environment();
    const DiskEndpoint endpoint = CO_TRY(resolve_disk_endpoints(disk_.get_url(), {})).back();
    if (!lane) {
      co_return co_await environment.network.connect(endpoint.address);
    }
    DiskConnection accepted =
        CO_TRY(co_await connect_to_disk(environment, endpoint, {.lane = *lane, .label = "a"}));
    co_return std::move(accepted.connection);
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedDisk disk_;
  SimulatedProcess& client_ = simulator_->add_process("client");
};

FuzzTarget make_lane_target(std::optional<DiskLane> lane, std::vector<Bytes> seeds,
                            uint32_t port_count = 1) {
  return {[=](ByteSpan input) { return DiskConnectionRun(port_count).send_frames(lane, input); },
          std::move(seeds)};
}

Bytes encode_command(DiskOpcode opcode, uint64_t argument = 0, uint64_t size = 0) {
  return concatenate_bytes(DiskRequestHeader{1, opcode, argument, size},
                           Bytes(is_write_opcode(opcode) ? size : 0));
}

}  // namespace

FuzzTarget make_disk_connection_target() {
  using enum DiskOpcode;
  const Bytes transfers =
      join_records({encode_command(kWrite, 0, kSectorSize), encode_command(kRead, 0, kSectorSize),
                    encode_command(kFlush), encode_command(kWriteDurable, kSectorSize, kSectorSize),
                    encode_command(kDiscard, 0, kSectorSize)});
  const Bytes reservations = join_records(
      {encode_command(kRegister, 7), encode_command(kReserve), encode_command(kReadKeys),
       encode_command(kReadReservation), encode_command(kExportReservations), encode_command(kPing),
       encode_command(kPreemptAndAbort, 7), encode_command(kUnregister)});
  ReservationTable table;
  CHECK(table.apply_change({}, {1, kRegister, 7}));
  const Bytes copy = table.encode();
  const Bytes import =
      concatenate_bytes(DiskRequestHeader{1, kImportReservations, 0, copy.size()}, copy);
  const Bytes login = concatenate_bytes(DiskAuthenticator{}, DiskLogin{}, uint8_t{'a'});
  return combine_targets({
      make_lane_target(DiskLane::kSmall, {transfers, reservations}),
      make_lane_target(DiskLane::kControl,
                       {encode_command(kPause, 1), encode_command(kSetDiskLost, 1),
                        encode_command(kSetErrorRate, 1), encode_command(kSetLatency, 1, 1),
                        encode_command(kInjectPowerLoss), encode_command(kGetStatistics),
                        encode_command(kGrow, kMiB), encode_command(kSetLimits, 1, 1)}),
      make_lane_target(DiskLane::kSmall, {join_records({import})}, /*port_count=*/2),
      make_lane_target(std::nullopt, {join_records({login, transfers})}),
  });
}

}  // namespace rollfs
