#include "disk/nvme_reservations.h"

#include <linux/nvme_ioctl.h>
#include <sys/ioctl.h>

#include <map>

namespace rollfs {
namespace {

constexpr uint8_t kOpcodeIdentify = 0x06;
constexpr uint8_t kOpcodeGetFeatures = 0x0a;
constexpr uint8_t kOpcodeRegister = 0x0d;
constexpr uint8_t kOpcodeReport = 0x0e;
constexpr uint8_t kOpcodeAcquire = 0x11;

// The status code type and the status code.
constexpr uint16_t kStatusMask = 0x7ff;
constexpr uint16_t kStatusInvalidOpcode = 0x001;
constexpr uint16_t kStatusInvalidField = 0x002;
constexpr uint16_t kStatusHostIdentifierFormat = 0x018;
constexpr uint16_t kStatusNamespaceNotReady = 0x082;
constexpr uint16_t kStatusReservationConflict = 0x083;
constexpr uint16_t kStatusTypePath = 3;

// Dword 10 of Reservation Register.
constexpr uint32_t kActionRegister = 0;
constexpr uint32_t kActionUnregister = 1;
constexpr uint32_t kActionReplace = 2;
constexpr uint32_t kIgnoreExistingKey = 1U << 3;
constexpr uint32_t kActivatePersistence = 3U << 30;

// Dword 10 of Reservation Acquire.
constexpr uint32_t kActionAcquire = 0;
constexpr uint32_t kActionPreemptAndAbort = 2;
constexpr uint32_t kTypeRegistrantsOnly = 3;
constexpr int kTypeShift = 8;

// RESCAP in the Identify Namespace data.
constexpr size_t kIdentifySize = 4 * kKiB;
constexpr size_t kCapabilityOffset = 31;
constexpr uint8_t kCanPersist = 1U << 0;
constexpr uint8_t kHasRegistrantsOnly = 1U << kTypeRegistrantsOnly;

constexpr NvmeCommand kIdentifyController{
    .is_admin = true, .has_namespace = false, .opcode = kOpcodeIdentify, .dword10 = 1};
constexpr size_t kVolatileCacheOffset = 525;  // VWC

// Feature 81h, with EXHID.
constexpr NvmeCommand kGetHostIdentifier{.is_admin = true,
                                         .has_namespace = false,
                                         .opcode = kOpcodeGetFeatures,
                                         .dword10 = 0x81,
                                         .dword11 = 1};
using HostIdentifier = std::array<std::byte, 16>;

constexpr size_t kInitialReportSize = 4 * kKiB;

struct ReportHeader {
  Le32 generation;
  uint8_t type;  // 0 without a reservation.
  Le16 entry_count;
  Le16 reserved;
  uint8_t is_persistent;
};

// The header and each entry have `record_size` bytes.
struct ReportFormat {
  uint32_t dword11;
  size_t record_size;
  size_t key_offset;
};
constexpr ReportFormat kExtendedFormat{.dword11 = 1, .record_size = 64, .key_offset = 8};
constexpr ReportFormat kBasicFormat{.dword11 = 0, .record_size = 24, .key_offset = 16};
constexpr size_t kHolderFlagOffset = 2;
constexpr size_t kExtendedHostOffset = 16;

struct Report {
  ReportHeader header;
  std::vector<ReservationKey> keys;
  std::optional<ReservationKey> holder;
  std::vector<HostIdentifier> hosts;  // Of each key. Empty in the basic format.
};

Result<> check_status(std::string_view name, const Result<uint16_t>& reply) {
  if (!reply) {
    return add_context(reply.error(), name);
  }
  const uint16_t status = *reply & kStatusMask;
  if (status == 0) {
    return {};
  }
  if (status == kStatusReservationConflict) {
    return make_error(kErrorFenced, "{}: reservation conflict", name);
  }
  int code = EIO;
  if (status == kStatusInvalidOpcode || status == kStatusInvalidField) {
    code = EOPNOTSUPP;
  } else if (status == kStatusNamespaceNotReady || status >> 8 == kStatusTypePath) {
    code = kErrorUnreachable;
  }
  return make_error(code, "{}: NVMe status {:#05x}", name, status);
}

bool is_conflict(const Result<>& result) { return !result && result.error().code == kErrorFenced; }

Report decode_report(ByteSpan data, ReportFormat format) {
  Report report{.header = ByteReader(data).read<ReportHeader>()};
  for (size_t index = 1; index <= report.header.entry_count; ++index) {
    const ByteSpan entry = data.subspan(index * format.record_size, format.record_size);
    report.keys.push_back(ByteReader(entry.subspan(format.key_offset)).read<Le64>());
    if ((std::to_integer<uint8_t>(entry[kHolderFlagOffset]) & 1) != 0) {
      report.holder = report.keys.back();
    }
    if (format.dword11 == kExtendedFormat.dword11) {
      report.hosts.push_back(ByteReader(entry.subspan(kExtendedHostOffset)).read<HostIdentifier>());
    }
  }
  return report;
}

class NvmePort final : public ReservationPort {
 public:
  explicit NvmePort(NvmeTransport transport) : transport_(std::move(transport)) {}

  Result<ReservationCapabilities> read_capabilities() override {
    Bytes data(kIdentifySize);
    TRY(check_status("Identify", transport_({.is_admin = true, .opcode = kOpcodeIdentify}, data)));
    const auto capabilities = std::to_integer<uint8_t>(data[kCapabilityOffset]);
    return ReservationCapabilities{
        .supports_registrants_only = (capabilities & kHasRegistrantsOnly) != 0,
        .supports_persistence = (capabilities & kCanPersist) != 0};
  }

  Result<bool> is_scsi_device() override { return false; }

  // Like Linux, ignores whether the cache is enabled.
  Result<bool> has_volatile_cache() override {
    Bytes data(kIdentifySize);
    TRY(check_status("Identify", transport_(kIdentifyController, data)));
    return (std::to_integer<uint8_t>(data[kVolatileCacheOffset]) & 1) != 0;
  }

  Result<bool> is_persistence_active() override {
    const Report report = TRY(read_report());
    return report.header.is_persistent == 1;
  }

  // No single action accepts both a registered and an unregistered host.
  Result<> register_key(ReservationKey key) override {
    Result<> result = change_registration(kActionRegister, 0, key);
    if (is_conflict(result)) {
      result = change_registration(kActionReplace | kIgnoreExistingKey, 0, key);
    }
    // A conflict means that the previous key was preempted between the two commands.
    return is_conflict(result) ? change_registration(kActionRegister, 0, key) : result;
  }

  Result<> confirm_registration(ReservationKey key) override {
    return change_registration(kActionReplace, key, key);
  }

  Result<> unregister_key(ReservationKey key) override {
    return change_registration(kActionUnregister, key, 0);
  }

  Result<> reserve(ReservationKey key) override {
    return acquire_reservation(kActionAcquire, key, 0);
  }

  Result<> preempt_and_abort(ReservationKey key, ReservationKey victim) override {
    return acquire_reservation(kActionPreemptAndAbort, key, victim);
  }

  Result<std::vector<ReservationKey>> read_keys() override {
    Report report = TRY(read_report());
    return std::move(report.keys);
  }

  // Each key takes a command, so those that the report attributes only to other hosts are omitted.
  Result<std::vector<ReservationKey>> select_host_keys(std::vector<ReservationKey> keys) override {
    HostIdentifier host{};
    if (check_status("Get Features", transport_(kGetHostIdentifier, host)) &&
        host != HostIdentifier{}) {
      const Report report = TRY(read_report());
      std::map<ReservationKey, bool> is_foreign;
      for (size_t index = 0; index < report.hosts.size(); ++index) {
        is_foreign.try_emplace(report.keys[index], true).first->second &=
            report.hosts[index] != host && report.hosts[index] != HostIdentifier{};
      }
      std::erase_if(keys, [&](ReservationKey key) { return is_foreign[key]; });
    }
    return select_registered_key(*this, keys);
  }

  Result<std::optional<ReservationKey>> read_reservation() override {
    const Report report = TRY(read_report());
    if (report.header.type == 0) {
      return std::nullopt;
    }
    if (report.header.type != kTypeRegistrantsOnly) {
      return make_foreign_reservation_error(report.header.type);
    }
    if (!report.holder) {
      return make_error(EIO, "Reservation Report: none of {} registrants holds the reservation",
                        report.keys.size());
    }
    return report.holder;
  }

 private:
  Result<> change_registration(uint32_t action, ReservationKey key, ReservationKey new_key) {
    return send_keys("Reservation Register",
                     {.opcode = kOpcodeRegister, .dword10 = action | kActivatePersistence},
                     {key, new_key});
  }

  Result<> acquire_reservation(uint32_t action, ReservationKey key, ReservationKey victim) {
    return send_keys(
        "Reservation Acquire",
        {.opcode = kOpcodeAcquire, .dword10 = action | (kTypeRegistrantsOnly << kTypeShift)},
        {key, victim});
  }

  Result<> send_keys(std::string_view name, NvmeCommand command, std::array<Le64, 2> keys) {
    return check_status(name, transport_(command, std::as_writable_bytes(std::span(keys))));
  }

  Result<Report> read_report() {
    ReportFormat format = kExtendedFormat;
    Bytes data(kInitialReportSize);
    while (true) {
      const auto last_dword_index = static_cast<uint32_t>((data.size() / sizeof(uint32_t)) - 1);
      const Result<uint16_t> status = transport_(
          {.opcode = kOpcodeReport, .dword10 = last_dword_index, .dword11 = format.dword11}, data);
      if (status && (*status & kStatusMask) == kStatusHostIdentifierFormat &&
          format.dword11 == kExtendedFormat.dword11) {
        format = kBasicFormat;  // The host identifier has 64 bits.
        continue;
      }
      TRY(check_status("Reservation Report", status));
      const size_t entry_count = ByteReader(data).read<ReportHeader>().entry_count;
      const size_t required_size = (1 + entry_count) * format.record_size;
      if (required_size <= data.size()) {
        return decode_report(data, format);
      }
      data.resize(required_size);
    }
  }

  NvmeTransport transport_;
};

}  // namespace

Result<uint16_t> execute_nvme_command(int descriptor, NvmeCommand command, MutableByteSpan data) {
  int status = ::ioctl(descriptor, NVME_IOCTL_ID);
  if (status > 0) {
    nvme_passthru_cmd request{.opcode = command.opcode,
                              .nsid = command.has_namespace ? static_cast<uint32_t>(status) : 0,
                              .addr = reinterpret_cast<uintptr_t>(data.data()),
                              .data_len = static_cast<uint32_t>(data.size()),
                              .cdw10 = command.dword10,
                              .cdw11 = command.dword11};
    status =
        ::ioctl(descriptor, command.is_admin ? NVME_IOCTL_ADMIN_CMD : NVME_IOCTL_IO_CMD, &request);
  }
  if (status >= 0) {
    return status;
  }
  // EWOULDBLOCK: a multipath namespace has no live path. EINTR: a controller reset cancelled it.
  return errno == EWOULDBLOCK || errno == EINTR
             ? make_error(kErrorUnreachable, "no controller is reachable")
             : make_system_error("NVMe passthrough");
}

std::unique_ptr<ReservationPort> create_nvme_port(NvmeTransport transport) {
  return std::make_unique<NvmePort>(std::move(transport));
}

}  // namespace rollfs
