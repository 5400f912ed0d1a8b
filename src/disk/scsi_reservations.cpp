#include "disk/scsi_reservations.h"

#include <scsi/sg.h>
#include <sys/ioctl.h>

namespace rollfs {
namespace {

using Be16 = boost::endian::big_uint16_t;
using Be32 = boost::endian::big_uint32_t;
using Be64 = boost::endian::big_uint64_t;

// A change can wait for aborted commands and for stable storage, and has the timeout of the sd
// driver. A query precedes each preemption and finds a dead path: it has the minimum of SG_IO.
constexpr unsigned kChangeTimeoutMilliseconds = 30'000;
constexpr unsigned kQueryTimeoutMilliseconds = 7'000;
constexpr size_t kMaxSenseSize = 96;
// A device queues a unit attention per event, and reports one per command instead of executing it.
constexpr int kMaxUnitAttentionCount = 16;

constexpr uint8_t kStatusGood = 0x00;
constexpr uint8_t kStatusCheckCondition = 0x02;
constexpr uint8_t kStatusBusy = 0x08;
constexpr uint8_t kStatusReservationConflict = 0x18;
constexpr uint8_t kStatusTaskSetFull = 0x28;
constexpr uint8_t kStatusTaskAborted = 0x40;

constexpr uint8_t kSenseRecoveredError = 0x1;
constexpr uint8_t kSenseNotReady = 0x2;
constexpr uint8_t kSenseIllegalRequest = 0x5;
constexpr uint8_t kSenseUnitAttention = 0x6;
constexpr uint8_t kCodeInsufficientResources = 0x55;

constexpr uint8_t kTypeRegistrantsOnly = 5;
constexpr size_t kInitialKeyListSize = 4 * kKiB;
constexpr size_t kMaxAllocationLength = 0xfff8;

enum class InAction : uint8_t { kReadKeys = 0, kReadReservation = 1, kReportCapabilities = 2 };
enum class OutAction : uint8_t {
  kRegister = 0,
  kReserve = 1,
  kPreemptAndAbort = 5,
  kRegisterIgnoringKey = 6,
};

struct InCommand {
  uint8_t opcode = 0x5e;
  InAction action;
  std::array<uint8_t, 5> reserved;
  Be16 allocation_length;
  uint8_t control;
};
static_assert(sizeof(InCommand) == 10);

struct OutCommand {
  uint8_t opcode = 0x5f;
  OutAction action;
  uint8_t type;  // The scope, in the upper 4 bits, is 0: the logical unit.
  std::array<uint8_t, 2> reserved;
  Be32 parameter_length;
  uint8_t control;
};
static_assert(sizeof(OutCommand) == 10);

struct OutParameters {
  static constexpr uint8_t kActivatePersistence = 0x01;  // APTPL

  Be64 key;
  Be64 action_key;
  Be32 obsolete;
  uint8_t flags;
  std::array<uint8_t, 3> reserved;
};
static_assert(sizeof(OutParameters) == 24);

struct ListHeader {
  Be32 generation;
  Be32 length;  // Of the whole list, even if the allocation length truncates it.
};

struct ReservationDescriptor {
  Be64 key;
  std::array<uint8_t, 5> reserved;
  uint8_t scope_and_type;
  Be16 obsolete;
};
static_assert(sizeof(ReservationDescriptor) == 16);

struct CapabilityData {
  static constexpr uint8_t kCanPersist = 0x01;          // PTPL_C, in `capabilities`
  static constexpr uint8_t kIsPersistent = 0x01;        // PTPL_A, in `state`
  static constexpr uint8_t kIsTypeMaskValid = 0x80;     // TMV, in `state`
  static constexpr uint8_t kHasRegistrantsOnly = 0x20;  // WR_EX_RO, in `type_mask`

  Be16 length;
  uint8_t capabilities;
  uint8_t state;
  uint8_t type_mask;
  std::array<uint8_t, 3> remainder;
};
static_assert(sizeof(CapabilityData) == 8);

struct Sense {
  uint8_t key = 0;
  uint8_t code = 0;
  uint8_t qualifier = 0;
};

Sense decode_sense(Bytes bytes) {
  bytes.resize(kMaxSenseSize);
  const auto get_byte = [&](size_t index) { return std::to_integer<uint8_t>(bytes[index]); };
  const bool is_descriptor_format = (get_byte(0) & 0x7f) >= 0x72;
  Sense sense = is_descriptor_format ? Sense{get_byte(1), get_byte(2), get_byte(3)}
                                     : Sense{get_byte(2), get_byte(12), get_byte(13)};
  sense.key &= 0x0f;
  return sense;
}

int get_error_code(Sense sense) {
  if (sense.key == kSenseNotReady) {
    return kErrorUnreachable;  // For example, the port is unavailable or changes its ALUA state.
  }
  const bool is_rejected =
      sense.key == kSenseIllegalRequest && sense.code != kCodeInsufficientResources;
  return is_rejected ? EOPNOTSUPP : EIO;
}

class ScsiPort final : public ReservationPort {
 public:
  explicit ScsiPort(ScsiTransport transport) : transport_(std::move(transport)) {}

  Result<ReservationCapabilities> read_capabilities() override {
    const CapabilityData data = TRY(read_capability_data());
    const bool has_type_mask = (data.state & CapabilityData::kIsTypeMaskValid) != 0;
    return ReservationCapabilities{
        .supports_registrants_only =
            !has_type_mask || (data.type_mask & CapabilityData::kHasRegistrantsOnly) != 0,
        .supports_persistence = (data.capabilities & CapabilityData::kCanPersist) != 0};
  }

  Result<bool> is_scsi_device() override { return true; }

  Result<bool> is_persistence_active() override {
    const CapabilityData data = TRY(read_capability_data());
    return (data.state & CapabilityData::kIsPersistent) != 0;
  }

  Result<> register_key(ReservationKey key) override {
    return change_registration(OutAction::kRegisterIgnoringKey, 0, key);
  }

  Result<> confirm_registration(ReservationKey key) override {
    return change_registration(OutAction::kRegister, key, key);
  }

  Result<> unregister_key(ReservationKey key) override {
    return change_registration(OutAction::kRegister, key, 0);
  }

  Result<> reserve(ReservationKey key) override {
    return execute_out("RESERVE", {.action = OutAction::kReserve, .type = kTypeRegistrantsOnly},
                       {.key = key});
  }

  Result<> preempt_and_abort(ReservationKey key, ReservationKey victim) override {
    return execute_out("PREEMPT AND ABORT",
                       {.action = OutAction::kPreemptAndAbort, .type = kTypeRegistrantsOnly},
                       {.key = key, .action_key = victim});
  }

  Result<std::vector<ReservationKey>> read_keys() override {
    for (const size_t size : {kInitialKeyListSize, kMaxAllocationLength}) {
      const Bytes data = TRY(execute_in("READ KEYS", InAction::kReadKeys, size));
      ByteReader reader(data);
      const size_t length = reader.read<ListHeader>().length;
      if (length <= reader.get_remaining().size()) {
        std::vector<ReservationKey> keys(length / sizeof(Be64));
        std::ranges::generate(keys, [&] { return reader.read<Be64>(); });
        return keys;
      }
    }
    return make_error(EIO, "READ KEYS: the list exceeds {} bytes", kMaxAllocationLength);
  }

  Result<std::optional<ReservationKey>> read_reservation() override {
    const Bytes data = TRY(execute_in("READ RESERVATION", InAction::kReadReservation,
                                      sizeof(ListHeader) + sizeof(ReservationDescriptor)));
    ByteReader reader(data);
    if (reader.read<ListHeader>().length == 0) {
      return std::nullopt;
    }
    const auto reservation = reader.read<ReservationDescriptor>();
    if (reservation.scope_and_type != kTypeRegistrantsOnly) {
      return make_foreign_reservation_error(reservation.scope_and_type);
    }
    return reservation.key.value();
  }

 private:
  Result<CapabilityData> read_capability_data() {
    const Bytes data = TRY(
        execute_in("REPORT CAPABILITIES", InAction::kReportCapabilities, sizeof(CapabilityData)));
    return ByteReader(data).read<CapabilityData>();
  }

  // The latest APTPL bit applies to all registrations, so an unregistration sets it too.
  Result<> change_registration(OutAction action, ReservationKey key, ReservationKey new_key) {
    return execute_out(
        "REGISTER with APTPL", {.action = action},
        {.key = key, .action_key = new_key, .flags = OutParameters::kActivatePersistence});
  }

  Result<Bytes> execute_in(std::string_view name, InAction action, size_t size) {
    Bytes data(size);
    const InCommand command{.action = action, .allocation_length = size};
    TRY(execute_command(name, as_bytes(command), data, /*is_write=*/false));
    return data;
  }

  Result<> execute_out(std::string_view name, OutCommand command, OutParameters parameters) {
    command.parameter_length = sizeof(parameters);
    return execute_command(name, as_bytes(command),
                           std::as_writable_bytes(std::span(&parameters, 1)), /*is_write=*/true);
  }

  Result<> execute_command(std::string_view name, ByteSpan command, MutableByteSpan data,
                           bool is_write) {
    for (int attempt = 1;; ++attempt) {
      const Result<ScsiReply> reply = transport_(command, data, is_write);
      if (!reply) {
        return add_context(reply.error(), name);
      }
      if (reply->status == kStatusGood) {
        return {};
      }
      if (reply->status == kStatusReservationConflict) {
        return make_error(kErrorFenced, "{}: reservation conflict", name);
      }
      if (reply->status != kStatusCheckCondition) {
        const bool is_transient = reply->status == kStatusBusy ||
                                  reply->status == kStatusTaskSetFull ||
                                  reply->status == kStatusTaskAborted;
        return make_error(is_transient ? kErrorUnreachable : EIO, "{}: SCSI status {:#04x}", name,
                          reply->status);
      }
      const Sense sense = decode_sense(reply->sense);
      if (sense.key == kSenseRecoveredError) {
        return {};
      }
      if (sense.key != kSenseUnitAttention || attempt == kMaxUnitAttentionCount) {
        return make_error(get_error_code(sense), "{}: sense key {:#x}, code {:02x}/{:02x}", name,
                          sense.key, sense.code, sense.qualifier);
      }
    }
  }

  ScsiTransport transport_;
};

}  // namespace

Result<ScsiReply> execute_scsi_command(int descriptor, ByteSpan command, MutableByteSpan data,
                                       bool is_write) {
  Bytes sense(kMaxSenseSize);
  sg_io_hdr_t header{.interface_id = 'S',
                     .dxfer_direction = is_write ? SG_DXFER_TO_DEV : SG_DXFER_FROM_DEV,
                     .cmd_len = static_cast<uint8_t>(command.size()),
                     .mx_sb_len = kMaxSenseSize,
                     .dxfer_len = static_cast<unsigned>(data.size()),
                     .dxferp = data.data(),
                     .cmdp = reinterpret_cast<uint8_t*>(const_cast<std::byte*>(command.data())),
                     .sbp = reinterpret_cast<uint8_t*>(sense.data()),
                     .timeout = is_write ? kChangeTimeoutMilliseconds : kQueryTimeoutMilliseconds};
  if (::ioctl(descriptor, SG_IO, &header) != 0) {
    // ENODEV: the path is offline or in error recovery.
    return errno == ENODEV ? make_error(kErrorUnreachable, "the path is offline")
                           : make_system_error("SG_IO");
  }
  // Some kernels set a host status along with a reservation conflict.
  if (header.status == kStatusGood && header.host_status != 0) {
    return make_error(kErrorUnreachable, "host status {:#04x}", header.host_status);
  }
  sense.resize(header.sb_len_wr);
  return ScsiReply{header.status, std::move(sense)};
}

std::unique_ptr<ReservationPort> create_scsi_port(ScsiTransport transport) {
  return std::make_unique<ScsiPort>(std::move(transport));
}

}  // namespace rollfs
