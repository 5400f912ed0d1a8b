// The layers of one membership of a node, from its join to its end.
#pragma once

#include <memory>
#include <optional>

#include "disk/disk_pacer.h"
#include "disk/suspendable_device.h"
#include "file_locks/file_lock_manager.h"
#include "fs/cluster_filesystem.h"
#include "membership/membership.h"
#include "node/admin/disk_features.h"
#include "node/admin/secret_rotation.h"
#include "node/admin/volume_growth.h"
#include "node/log_damage_detector.h"
#include "node/node_options.h"
#include "node/node_status.h"
#include "node/stall_monitor.h"
#include "rpc/messenger.h"
#include "runtime/sync.h"

namespace rollfs {

// Holds all state that depends on locks, so a fenced node forgets it by destroying this object.
// Destruction writes nothing. Cancel every call into the object and its filesystem first.
class Incarnation {
 public:
  struct Dependencies {
    Environment environment;  // Its network reaches the peers.
    const NodeOptions& options;
    KernelCache& kernel_cache;
    const Messenger::CallHandler& inspection_handler;
    DiskSession disk;
    Superblock superblock;
    ReservationKey previous_key = 0;  // Of the last incarnation that was admitted, if any.
    bool is_rejoining = false;
  };

  explicit Incarnation(Dependencies dependencies);
  Incarnation(const Incarnation&) = delete;
  Incarnation& operator=(const Incarnation&) = delete;
  ~Incarnation();

  // Returns once the node is a member and the filesystem accepts calls.
  Task<Result<>> join();
  // Stops the filesystem and leaves the cluster.
  Task<Result<>> leave();
  // Runs `task`, and cancels it with the cause if the incarnation is fenced, or its log or a
  // downconversion fails.
  Task<Result<>> run_until_failure(Task<Result<>> task);
  void record_failure(const Error& cause);

  // See NodeHandover. resume_disk() also follows a failed or cancelled suspend().
  Task<Result<>> prepare_handover();
  Task<Result<>> suspend();
  void resume_disk() { disk_.resume(); }
  Result<> save_state(StateWriter& writer) const;
  // These two replace join(). The second one returns once the filesystem accepts calls.
  Result<> restore_state(StateReader& reader, ConnectionsByAddress connections);
  Task<Result<>> continue_restored();

  [[nodiscard]] const Superblock& get_superblock() const { return dependencies_.superblock; }
  [[nodiscard]] bool is_admitted() const { return filesystem_ != nullptr; }
  // These require is_admitted().
  ClusterFilesystem& get_filesystem() { return *filesystem_; }
  LockManager& get_locks() { return *locks_; }
  Messenger& get_messenger() { return *messenger_; }
  FileLockManager& get_file_locks() { return *file_locks_; }
  Membership& get_membership() { return *membership_; }
  DiskFeatures& get_disk_features() { return *disk_features_; }
  [[nodiscard]] bool is_snapshot() const { return dependencies_.options.mount.is_snapshot; }
  SecretRotation& get_rotation() { return *rotation_; }
  VolumeGrowth& get_growth() { return *growth_; }  // Not after leave().
  bool has_damaged_log() {
    return log_damage_.has_damaged_log(get_volume_disk(), membership_->get_view());
  }
  void reset_inspection_handler();  // Follows a change of Dependencies::inspection_handler.
  void fill_status(NodeStatus& status) const;

  // In the past before the admission and after a failure.
  [[nodiscard]] TimePoint get_lease_expiry() const;

 private:
  [[nodiscard]] MembershipOptions make_membership_options() const;
  // Applies the redirections of the view to `disk_`.
  [[nodiscard]] BlockDevice& get_volume_disk() const;
  [[nodiscard]] StallTracker::Activity get_activity() const;
  void create_membership();
  void apply_secrets();
  Task<> follow_secrets();
  void create_upper_layers();
  Task<Result<>> protect_reused_log();
  Task<Result<>> begin_conversion();
  Task<Result<>> start_filesystem();
  Task<> follow_unverified_flag();
  void apply_view(const std::shared_ptr<const View>& view);
  Task<Result<>> recover_slot(SlotIndex slot);
  Task<Result<>> prepare_version_change(ProtocolVersion target);

  Dependencies dependencies_;
  SuspendableDevice disk_;
  DiskPacer pacer_{dependencies_.environment.loop, disk_};
  std::optional<Error> failure_;
  WaitQueue finished_;
  bool is_filesystem_stopped_ = false;
  std::shared_ptr<const View> logged_view_;
  std::unique_ptr<Messenger> messenger_;
  std::optional<Membership> membership_;
  std::unique_ptr<LockManager> locks_;
  std::optional<StallMonitor> stalls_;
  std::unique_ptr<FileLockManager> file_locks_;
  std::optional<DiskFeatures> disk_features_;
  std::unique_ptr<ClusterFilesystem> filesystem_;
  std::optional<SecretRotation> rotation_;
  std::optional<VolumeGrowth> growth_;
  LogDamageDetector log_damage_{dependencies_.environment.loop, dependencies_.superblock};
  TaskScope flag_poller_{dependencies_.environment.loop};
};

}  // namespace rollfs
