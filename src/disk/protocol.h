// The wire format between the disk stand-in and its clients. See docs/development/disk-stand-in.md.
#pragma once

#include <array>

#include "disk/block_device.h"
#include "disk/disk_statistics.h"
#include "disk/port_role.h"

namespace rollfs {

inline constexpr uint64_t kDiskProtocolMagic = 0x4b53'4944'4c4c'4f52;  // "ROLLDISK"
inline constexpr uint32_t kDiskProtocolVersion = 1;

inline constexpr size_t kMaxDiskFrameSize = BlockDevice::kMaxTransferSize + 4 * kKiB;
inline constexpr size_t kMaxDiskLabelSize = 255;
inline constexpr Duration kDiskHandshakeTimeout = 5s;
// The window of one connection: its unanswered commands and the bytes that they transfer.
inline constexpr size_t kDiskWindowCommandCount = 256;
inline constexpr size_t kDiskWindowSize = 16 * kMiB;

using InitiatorId = std::array<std::byte, 16>;
using DiskNonce = std::array<std::byte, 16>;
using DiskAuthenticator = std::array<std::byte, 32>;

// An initiator has one connection per lane, so that a heartbeat never queues behind bulk data.
// The stream lanes let several threads on each side share a sustained transfer.
enum class DiskLane : uint8_t { kSmall = 0, kBulk = 1, kControl = 2, kFirstStream = 3 };
inline constexpr size_t kStreamLaneCount = 4;
inline constexpr size_t kDiskLaneCount =
    static_cast<size_t>(DiskLane::kFirstStream) + kStreamLaneCount;

enum class DiskOpcode : uint8_t {
  kRead = 1,
  kWrite = 2,
  kWriteDurable = 3,
  kFlush = 4,
  kDiscard = 5,
  kRegister = 16,
  kUnregister = 17,
  kReserve = 18,
  kPreemptAndAbort = 19,
  kReadKeys = 20,
  kReadReservation = 21,
  kPing = 22,  // Answered ahead of the queued commands, and not at all during a pause.
  // Only for a stand-in with several ports.
  kExportReservations = 23,
  kImportReservations = 24,
  // Only on DiskLane::kControl.
  kPause = 32,
  kSetDiskLost = 33,
  kSetErrorRate = 34,
  kSetLatency = 35,
  kInjectPowerLoss = 36,
  kGetStatistics = 37,
  kGrow = 38,
  kHoldWriteAndFailOver = 39,
  kHoldWriteAndLoseDisk = 40,
  kReleaseWrites = 41,
  kSetPathLatency = 42,
  kAddUnreadableSector = 43,
  kDropWrites = 44,
  kClearSectorFaults = 45,
  kSetLimits = 46,
};

// What an initiator experiences when the target starts to hold its writes.
enum class PathFailure : uint8_t {
  kFailover,  // Its connection ends, so it repeats them on a new one.
  kDiskLoss,  // It loses the disk, as after DiskOpcode::kSetDiskLost.
};

// The argument of DiskOpcode::kSetErrorRate is the probability times this value.
inline constexpr uint64_t kErrorRateScale = 1'000'000'000;

// The first frame, from the server.
struct DiskChallenge {
  Le64 magic = kDiskProtocolMagic;
  Le32 version = kDiskProtocolVersion;
  DiskNonce nonce{};
};
static_assert(sizeof(DiskChallenge) == 28);

// The second frame, from the client, is a DiskAuthenticator, this struct and the label.
struct DiskLogin {
  DiskNonce nonce{};
  InitiatorId initiator{};
  DiskLane lane = DiskLane::kSmall;
};
static_assert(sizeof(DiskLogin) == 33);

// The third frame is a response, whose payload is a DiskAuthenticator, this struct, and the
// PortRole if there are several ports.
struct DiskDescription {
  Le64 image_id = 0;
  Le64 size = 0;
  Le32 sector_size = 0;
  Le64 power_cycle_id = 0;  // Changes whenever unflushed writes may have been lost.
};
static_assert(sizeof(DiskDescription) == 28);

// Followed by the data of a write, or by the label of a fault.
struct DiskRequestHeader {
  Le64 request_id = 0;
  DiskOpcode opcode{};
  Le64 argument = 0;  // The offset, the reservation key or the parameter of a fault.
  Le64 size = 0;      // The byte count, or the second parameter of a fault.
};
static_assert(sizeof(DiskRequestHeader) == 25);

// Followed by the result, or by the error message.
struct DiskResponseHeader {
  Le64 request_id = 0;
  Le32 error_code = 0;  // A Linux errno value, or 0 on success.
};
static_assert(sizeof(DiskResponseHeader) == 12);

struct DiskRequest {
  DiskRequestHeader header;
  Buffer payload;
};

struct DiskResponse {
  uint64_t request_id = 0;
  Result<Buffer> result;
};

// The reservation table of the authority, which clients pass to the other ports.
struct ReservationCopy {
  uint64_t generation = 0;  // Increases with each change.
  Buffer table;
};

constexpr bool is_write_opcode(DiskOpcode opcode) {
  return opcode == DiskOpcode::kWrite || opcode == DiskOpcode::kWriteDurable;
}

// Returns what the command counts against kDiskWindowSize.
uint64_t get_transfer_size(const DiskRequestHeader& header);

BufferList encode_disk_request(const DiskRequestHeader& header, const BufferList& payload);
Result<DiskRequest> decode_disk_request(const Buffer& frame);
BufferList encode_disk_response(uint64_t request_id, const Result<Buffer>& result);
Result<DiskResponse> decode_disk_response(const Buffer& frame);

Buffer encode_reservation_keys(std::span<const ReservationKey> keys);
Result<std::vector<ReservationKey>> decode_reservation_keys(ByteSpan payload);
Buffer encode_reservation_copy(const ReservationCopy& copy);
// An empty payload has no copy.
Result<std::optional<ReservationCopy>> decode_reservation_copy(const Buffer& payload);
Buffer encode_disk_statistics(const DiskStatistics& statistics);
Result<DiskStatistics> decode_disk_statistics(ByteSpan payload);

}  // namespace rollfs
