// The sector that each member rewrites to renew its lease.
#pragma once

#include <optional>
#include <vector>

#include "format/superblock.h"

namespace rollfs {

struct UnreachablePeer {
  SlotIndex slot = 0;
  Duration duration{};  // Stored in units of 100 ms, saturating.

  bool operator==(const UnreachablePeer&) const = default;
};

// A member whose heartbeat the writer has seen unchanged.
struct SilentMember {
  SlotIndex slot = 0;
  uint16_t sequence = 0;  // The low bits of that heartbeat's sequence, or 0 if there is none.
  Duration duration{};

  bool operator==(const SilentMember&) const = default;
};

// A sequence of failures and recoveries, with its times counted back from the heartbeat.
struct OutageReport {
  Duration start_age{};
  Duration end_age{};
  bool has_recovery = false;

  bool operator==(const OutageReport&) const = default;
};

// How promptly the writer has worked since its previous heartbeat.
struct LagReport {
  Duration disk_latency{};  // Of that heartbeat.
  Duration run_delay{};     // The mean lateness of timers.
  // The age of an unacknowledged message, if the link to the coordinator has hardly worked.
  Duration coordinator_delay{};
  Duration round_trip_time{};  // The mean of the probes of that link.
  bool is_disk_busy = false;
  bool is_cpu_busy = false;
  bool has_failed_peer_link = false;  // To a member other than the coordinator.
  // The verdicts of CongestionMeter. Release 1.3.1 ignores both, and reports neither.
  bool is_congested = false;
  bool has_working_link = false;

  bool operator==(const LagReport&) const = default;
};

// Identifies a lock, or a request about a file. Keys ascend in the order of acquisition.
using WaitKey = uint32_t;

// Other members have waited for the writer for at least kMinAge.
struct StallReport {
  static constexpr Duration kMinAge = 5s;
  static constexpr size_t kMaxKeyCount = 46;  // Both lists take the space of the unreachable peers.

  // The longest of those waits, as far as the writer awaited neither a peer nor the disk.
  Duration local_stall{};
  std::vector<WaitKey> blocked_keys;
  std::vector<WaitKey> awaited_keys;  // By the writer, also for at least kMinAge.

  bool operator==(const StallReport&) const = default;
};

struct Heartbeat {
  // Fits the smallest sector, and exceeds the number of masters.
  static constexpr size_t kMaxUnreachablePeerCount = 96;
  static constexpr size_t kMaxSilentMemberCount = 8;

  NodeId id;
  uint64_t sequence = 0;    // Differs in every write of one incarnation.
  uint64_t view_epoch = 0;  // The newest view that the member knows to be committed.
  bool is_leaving = false;  // The member has an empty log and holds no lock.
  std::vector<UnreachablePeer> unreachable_peers;
  // What the writer has observed, for whoever continues its timeouts. Release 1.1.1 ignores both.
  std::optional<OutageReport> outage;
  std::vector<SilentMember> silent_members;
  // That of view `view_epoch`, if the member has installed it. Releases before 1.3.0 omit it.
  std::optional<ProtocolVersion> active_version;
  // These need protocol 1.3.
  std::optional<LagReport> lag;
  std::optional<StallReport> stall;  // Only if `unreachable_peers` is empty.
  // On the writer's clock. Releases before 1.3.0 omit it. See HeartbeatWriter.
  std::optional<TimePoint> issue_time;

  bool operator==(const Heartbeat&) const = default;
};

// Returns the sector for the slot of `heartbeat.id`.
Bytes encode_heartbeat(const Heartbeat& heartbeat, const Superblock& superblock);
// Fails with ENODATA if no member has written the sector of `slot`, or with kErrorCorrupt.
Result<Heartbeat> decode_heartbeat(ByteSpan sector, const Superblock& superblock, SlotIndex slot);

}  // namespace rollfs
