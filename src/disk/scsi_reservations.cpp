#include "disk/scsi_reservations.h"

#include <scsi/sg.h>
#include <sys/ioctl.h>

#include <boost/algorithm/string/predicate.hpp>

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

constexpr uint16_t kHostStatusTimeout = 0x03;  // DID_TIME_OUT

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
constexpr uint8_t kCodeUnitNotSupported = 0x25;
constexpr uint8_t kCodeInsufficientResources = 0x55;

constexpr std::string_view kPreemptionName = "PREEMPT AND ABORT";
constexpr uint8_t kTypeRegistrantsOnly = 5;
constexpr size_t kInitialKeyListSize = 4 * kKiB;
constexpr size_t kMaxAllocationLength = 0xfff8;
// LIO writes up to 32 bytes beyond a full status that it truncates, so this does not end a page.
constexpr size_t kFullStatusSize = 62 * kKiB;
// With an iSCSI name of 223 bytes and a session identifier, rounded up.
constexpr size_t kMaxStatusDescriptorSize = 512;

enum class InAction : uint8_t {
  kReadKeys = 0,
  kReadReservation = 1,
  kReportCapabilities = 2,
  kReadFullStatus = 3,
};
enum class OutAction : uint8_t {
  kRegister = 0,
  kReserve = 1,
  kPreempt = 4,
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

// A TransportID follows it.
struct StatusDescriptor {
  Be64 key;
  std::array<uint8_t, 12> remainder;
  Be32 transport_id_length;
};
static_assert(sizeof(StatusDescriptor) == 24);

// MODE SENSE (10) of the Caching page, without block descriptors (SBC-3, 6.4.5).
struct CachingCommand {
  std::array<uint8_t, 7> head{0x5a, 0x08, 0x08};
  Be16 allocation_length;
  uint8_t control;
};
static_assert(sizeof(CachingCommand) == 10);

struct CachingData {
  static constexpr uint8_t kPageCode = 0x08;
  static constexpr uint8_t kIsWriteCacheEnabled = 0x04;  // WCE, in `flags`

  std::array<uint8_t, 6> header;
  Be16 block_descriptor_length;
  uint8_t page_code;  // In the lower 6 bits.
  uint8_t page_length;
  uint8_t flags;
  std::array<uint8_t, 17> remainder;
};
static_assert(sizeof(CachingData) == 28);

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
  if (sense.key == kSenseIllegalRequest && sense.code == kCodeUnitNotSupported) {
    return kErrorUnreachable;  // The array is remapping the logical unit.
  }
  const bool is_rejected =
      sense.key == kSenseIllegalRequest && sense.code != kCodeInsufficientResources;
  return is_rejected ? EOPNOTSUPP : EIO;
}

// An iSCSI TransportID has a header of 4 bytes, and then "NAME" or "NAME,i,0xSESSION".
std::string_view decode_initiator_name(ByteSpan transport_id) {
  const std::string_view text =
      as_text(transport_id).substr(std::min<size_t>(4, transport_id.size()));
  return text.substr(0, std::min(text.find('\0'), text.find(',')));
}

class ScsiPort final : public ReservationPort {
 public:
  ScsiPort(ScsiTransport transport, std::function<std::string()> get_initiator_name)
      : transport_(std::move(transport)), get_initiator_name_(std::move(get_initiator_name)) {}

  Result<ReservationCapabilities> read_capabilities() override {
    const CapabilityData data = TRY(read_capability_data());
    const bool has_type_mask = (data.state & CapabilityData::kIsTypeMaskValid) != 0;
    return ReservationCapabilities{
        .supports_registrants_only =
            !has_type_mask || (data.type_mask & CapabilityData::kHasRegistrantsOnly) != 0,
        .supports_persistence = (data.capabilities & CapabilityData::kCanPersist) != 0};
  }

  Result<bool> is_scsi_device() override { return true; }

  Result<bool> has_volatile_cache() override {
    CachingData data{};
    TRY(execute_command("MODE SENSE", as_bytes(CachingCommand{.allocation_length = sizeof(data)}),
                        std::as_writable_bytes(std::span(&data, 1)), /*is_write=*/false));
    return data.block_descriptor_length == 0 && (data.page_code & 0x3f) == CachingData::kPageCode &&
           (data.flags & CachingData::kIsWriteCacheEnabled) != 0;
  }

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
    return execute_out(kPreemptionName,
                       {.action = OutAction::kPreemptAndAbort, .type = kTypeRegistrantsOnly},
                       {.key = key, .action_key = victim});
  }

  Result<> preempt(ReservationKey key, ReservationKey victim) override {
    return execute_out("PREEMPT", {.action = OutAction::kPreempt, .type = kTypeRegistrantsOnly},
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

  Result<std::vector<ReservationKey>> select_host_keys(std::vector<ReservationKey> keys) override {
    std::vector<ReservationKey> host_keys = TRY(list_keys_of_initiator_name());
    // With key 0, REGISTER succeeds only on an unregistered path, and does nothing.
    if (!confirm_registration(0)) {
      std::ranges::copy(TRY(select_registered_key(*this, keys)), std::back_inserter(host_keys));
    }
    std::erase_if(keys,
                  [&](ReservationKey key) { return std::ranges::count(host_keys, key) == 0; });
    return keys;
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
  // Each iSCSI session has its own registration, but LIO lets all sessions of an initiator write if
  // one is registered. The reply holds about 800 registrations.
  Result<std::vector<ReservationKey>> list_keys_of_initiator_name() {
    std::vector<ReservationKey> keys;
    const std::string name = get_initiator_name_();
    const Result<Bytes> data =
        name.empty() ? make_error(EOPNOTSUPP)
                     : execute_in("READ FULL STATUS", InAction::kReadFullStatus, kFullStatusSize);
    if (!data && data.error().code == EOPNOTSUPP) {
      return keys;
    }
    if (!data) {
      return Failure(data.error());
    }
    ByteSpan list = ByteSpan(*data).subspan(sizeof(ListHeader));
    const size_t list_size = ByteReader(*data).read<ListHeader>().length;
    // LIO reports only the length of the descriptors that fit.
    if (list_size + kMaxStatusDescriptorSize > list.size()) {
      return make_error(EOVERFLOW,
                        "cannot rule out another host with the initiator name {}: the "
                        "registrations exceed the {} bytes of READ FULL STATUS; use fewer paths",
                        name, kFullStatusSize);
    }
    list = list.first(list_size);
    while (list.size() >= sizeof(StatusDescriptor)) {
      const auto descriptor = ByteReader(list).read<StatusDescriptor>();
      list = list.subspan(sizeof(descriptor));
      const size_t length = std::min<size_t>(list.size(), descriptor.transport_id_length);
      if (length == descriptor.transport_id_length &&
          boost::iequals(decode_initiator_name(list.first(length)), name)) {
        keys.push_back(descriptor.key);
      }
      list = list.subspan(length);
    }
    return keys;
  }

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
        Error error = reply.error();
        if (error.code == ETIMEDOUT && name != kPreemptionName) {
          error.code = kErrorUnreachable;
        }
        return add_context(error, name);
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
  std::function<std::string()> get_initiator_name_;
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
    return make_error(header.host_status == kHostStatusTimeout ? ETIMEDOUT : kErrorUnreachable,
                      "host status {:#04x}", header.host_status);
  }
  sense.resize(header.sb_len_wr);
  return ScsiReply{header.status, std::move(sense)};
}

std::unique_ptr<ReservationPort> create_scsi_port(ScsiTransport transport,
                                                  std::function<std::string()> get_initiator_name) {
  return std::make_unique<ScsiPort>(std::move(transport), std::move(get_initiator_name));
}

}  // namespace rollfs
