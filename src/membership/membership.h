// One incarnation's membership of the cluster: its views, its lease and its share of recovery.
#pragma once

#include <functional>
#include <memory>

#include "disk/block_device.h"
#include "format/heartbeat.h"
#include "format/superblock.h"
#include "format/view.h"
#include "membership/cluster_request.h"
#include "runtime/environment.h"

namespace rollfs {

class Messenger;
class RedirectingDevice;

struct MembershipOptions {
  // Identifies the node across incarnations and restarts, such as "HOST:MOUNTPOINT". Like the
  // other strings here, at most 255 bytes.
  std::string node_name;
  Address address;  // Where peers reach the Messenger.
  std::string software_version = ROLLFS_VERSION;
  std::vector<ProtocolVersion> supported_versions;
  MasterPreference master_preference = MasterPreference::kDefault;
  std::string failure_domain;  // If empty, the host of `address` stands for it.
  // The key of the previous incarnation of this node, which has stopped, or 0. The coordinator
  // evicts it without waiting for a timeout.
  ReservationKey previous_key = 0;
  bool is_rejoining = false;     // The mount has been served before, also by a crashed daemon.
  bool ends_quarantine = false;  // A cold start sets QuarantineRequest::ends_all.
  Duration join_timeout = 120s;
};

// No callback may destroy the Membership inline.
struct MembershipCallbacks {
  // Replays the log of a fenced member whose lease has expired. Runs in parallel for different
  // slots, on a cold start also before this node is a member. Retried until it succeeds.
  std::function<Task<Result<>>(SlotIndex)> recover_slot;
  // Receives committed views that contain this node, in epoch order, after the Messenger has
  // their members. The first call precedes the return of join().
  std::function<void(std::shared_ptr<const View>)> on_view;
  // Called at most once, after a successful join(), when this incarnation has been evicted. No
  // callback follows it.
  std::function<void(const Error& cause)> on_fenced;
  // The next view may make `target` the active version. Returns once the node needs nothing that
  // `target` lacks, and keeps it so until the next `on_view`, which also cancels the task. An error
  // refuses the change; EPERM makes that final. May be null.
  std::function<Task<Result<>>(ProtocolVersion target)> prepare_version_change;
  // Called for each heartbeat after the first `on_view`. May be null.
  std::function<std::optional<StallReport>()> report_stall;
};

// Long enough for the coordinator to fail, and for its successor to recover it.
inline Duration get_cluster_request_timeout(const Timeouts& timeouts) {
  return 3 * timeouts.partial_failure;
}

// Destruction without leave() is a crash: the other members evict this one. The disk, the
// superblock and the Messenger must outlive the object, and serve no other incarnation meanwhile.
// The Membership tells the Messenger its identity and its peers.
class Membership {
 public:
  Membership(Environment environment, BlockDevice& disk, const Superblock& superblock,
             Messenger& messenger, MembershipOptions options, MembershipCallbacks callbacks);
  ~Membership();

  // Returns once this node is in a committed view and has a lease. Call it once. Fails with
  //  - EPROTONOSUPPORT if the active version is not supported, having written nothing;
  //  - EUSERS if every slot has a member;
  //  - ETIMEDOUT after `join_timeout`, or kErrorFenced; a new incarnation may try again.
  Task<Result<>> join();
  // Returns once a view without this node is committed. The caller has emptied its log and
  // released its locks, and keeps serving its shards until then. After a failure the other
  // members evict this one.
  Task<Result<>> leave();
  // Cancels the running callbacks, and all other tasks. Only the getters may be called afterwards.
  void stop_tasks();

  // Returns once a committed view satisfies `request` and, for a version change, this node has
  // seen it complete. Repeats the request across failures of the coordinator. The task may outlive
  // this object. Fails with
  //  - EPERM if the request is refused, with the reason;
  //  - EOPNOTSUPP if the coordinator runs a release without cluster requests;
  //  - ETIMEDOUT, or kErrorFenced if the membership ends; the request may still take effect.
  Task<Result<>> submit_request(ClusterRequest request);
  // True while the active version is about to change, or messages of the previous one may be in
  // transit. A live handover must not happen meanwhile.
  [[nodiscard]] bool is_changing_version() const;

  // The disk for everything but superblocks, views and heartbeats. Usable from the first callback.
  [[nodiscard]] RedirectingDevice& get_volume_disk() const;
  // Returns once a late write to `ranges` is harmless, as far as the protocol and the disk format
  // allow. Blocks and whole logs are withheld, and other metadata is redirected.
  Task<> quarantine_ranges(std::vector<DiskRange> ranges);
  // Ends all quarantines now, and the waits for them.
  Task<Result<>> end_quarantine();

  // Requires a successful join(). A coordinator saves nothing more than another member.
  void save_state(StateWriter& writer) const;
  // These two replace join(). The first one makes the getters valid and gives the Messenger its
  // members, without a call of `on_view`. The second one starts the tasks of the member.
  Result<> restore_state(StateReader& reader);
  void resume();

  // The `previous_key` of the next incarnation. It can change until the admission.
  [[nodiscard]] ReservationKey get_reservation_key() const;
  // These two are valid from the first call of `on_view`.
  [[nodiscard]] NodeId get_node_id() const;
  [[nodiscard]] std::shared_ptr<const View> get_view() const;

  // No other node replays the log or takes the locks of this one before the returned time. It is
  // in the past once this incarnation has been fenced or has left.
  [[nodiscard]] TimePoint get_lease_expiry() const;
  // Returns as soon as the lease is valid, at once if it already is. Fails with kErrorFenced once
  // this incarnation has been fenced or has left.
  Task<Result<>> wait_for_lease_renewal();

 private:
  class Incarnation;

  std::unique_ptr<Incarnation> incarnation_;
};

}  // namespace rollfs
