// Observation of the heartbeat sectors of other nodes.
#pragma once

#include <map>

#include "disk/block_device.h"
#include "format/heartbeat.h"
#include "format/view.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Two reads of a sector within this time cannot miss a heartbeat that renews a lease, even if they
// return the same content. See HeartbeatWriter.
inline constexpr Duration kMaxObservationGap = 1s;

// How long the lease from an overtaking heartbeat lasts after a read that has returned it, if the
// writer states its issue times.
inline Duration get_read_back_lease(Duration lease) { return lease / 4; }

// The same for a heartbeat that the late copy of a repeated one can still hide from an observer.
inline constexpr Duration kHideableLease = 100ms;

// Returns the member that `heartbeat` means by `slot`, or null if a later one has that slot now.
const Member* find_reported_member(const View& view, const Heartbeat& heartbeat, SlotIndex slot);

// Silence is measured on a clock that advances only while the observer's own disk commands succeed
// promptly, so a pause of the whole disk, or of the observer, does not count against anyone.
class HeartbeatMonitor {
 public:
  HeartbeatMonitor(EventLoop& loop, BlockDevice& disk, const Superblock& superblock)
      : loop_(loop), disk_(disk), superblock_(superblock), clock_update_time_(loop.get_time()) {}

  // Reads the sectors of `ids` and everything between them. Returns true if one of them differs
  // from an earlier observation. A sector that stays unreadable counts as unchanged.
  Task<Result<bool>> read_heartbeats(std::vector<NodeId> ids);
  // Call it after evidence that the disk works. Advances the silence clock by the time since the
  // last call, but by at most three heartbeat intervals.
  void advance_silence_clock(const Timeouts& timeouts);
  // Counts the silences that `heartbeat`, which has just been read, reports of members of `view`.
  void inherit_silences(const Heartbeat& heartbeat, const View& view);
  // Records whether the address of `id`, which has been read, refuses connections.
  void set_refusal(NodeId id, bool refuses_connections);
  // Drops the observations of nodes that are neither members of `view` nor await recovery.
  void drop_departed_nodes(const View& view);

  // Returns null unless the last read found a heartbeat of `id`.
  [[nodiscard]] const Heartbeat* find_heartbeat(NodeId id) const;
  // Returns for how long the sector of `id` has been seen unchanged, here or by a reporter.
  [[nodiscard]] Duration get_silence(NodeId id) const;
  [[nodiscard]] SilentMember report_silence(NodeId id) const;
  // Returns how long ago at least the last heartbeat of `id` was issued, or 0 without one.
  [[nodiscard]] Duration get_heartbeat_age(NodeId id) const;
  // Returns the time by which the heartbeats of `id` that succeeded before the last read give it no
  // lease, even if the clock rates differ by 12%.
  [[nodiscard]] TimePoint get_lease_bound(NodeId id, Duration lease) const;

 private:
  struct Observation {
    std::optional<Heartbeat> heartbeat;
    TimePoint change_time;        // When a read first returned `heartbeat`.
    Duration change_clock_value;  // `silence_clock_` at `change_time`.
    TimePoint read_time;          // When the last read was issued.
    TimePoint renewal_bound;      // After the issue of each heartbeat that renews the lease.
    TimePoint issue_bound;        // After the issue of `heartbeat`.
    TimePoint continuous_since;   // Reads without a gap have returned `heartbeat` since then.
    bool is_unreadable = false;   // At the last read.
    bool refuses_connections = false;
  };

  struct InheritedSilence {
    uint16_t sequence = 0;
    Duration change_clock_value;
  };

  static TimePoint find_issue_bound(const Observation& previous, const Observation& current);
  [[nodiscard]] uint16_t get_short_sequence(NodeId id) const;
  Task<Result<bool>> read_sectors_separately(std::vector<NodeId> ids);
  // Returns true if `sector` differs from an earlier observation.
  bool record_sector(NodeId id, ByteSpan sector, TimePoint read_time);

  EventLoop& loop_;
  BlockDevice& disk_;
  const Superblock& superblock_;
  std::map<NodeId, Observation> observations_;
  std::map<NodeId, InheritedSilence> inherited_silences_;  // Never used for a lease.
  Duration silence_clock_{};
  TimePoint clock_update_time_;
};

}  // namespace rollfs
