// One node of the cluster, across its successive incarnations.
#pragma once

#include <memory>

#include "membership/cluster_request.h"
#include "node/admin/acl_stage.h"
#include "node/admin/growth_result.h"
#include "node/mount_backend.h"
#include "node/node_handover.h"
#include "node/node_options.h"
#include "node/node_status.h"
#include "rpc/messenger.h"
#include "runtime/environment.h"
#include "runtime/impaired_network.h"

namespace rollfs {

class Incarnation;

// When an incarnation is fenced or cannot write back its state, the node detaches the frontend,
// drops all cached state and rejoins with backoff, for as long as it takes.
//
// Destruction without stop() is a crash: the frontend is detached and nothing more is written. The
// frontend must outlive the node, and must cancel wait_for_lease_renewal() before it is destroyed.
class Node : public MountBackend, public NodeHandover {
 public:
  static std::unique_ptr<Node> create(Environment environment, NodeOptions options,
                                      MountFrontend& frontend);

  // Returns once the node is admitted and the frontend is attached. Call it once. After an error,
  // such as a foreign disk or a refused protocol version, the node is stopped. After
  // restore_state() it cannot fail: it returns once the node serves or has begun to rejoin.
  virtual Task<Result<>> start() = 0;
  // Detaches the frontend, which must have no pending call, writes everything home and leaves the
  // cluster. After an error or a timeout the node is stopped too, and the other members recover it
  // as after a crash. A node that was evicted and is not admitted again just stops.
  virtual Task<Result<>> stop() = 0;

  // See Membership::submit_request(). Also fails with EAGAIN unless the node is serving.
  virtual Task<Result<>> submit_cluster_request(ClusterRequest request) = 0;
  // See VolumeGrowth::grow_volume(). Also fails with EAGAIN unless the node is serving.
  virtual Task<Result<GrowthResult>> grow_volume() = 0;
  // These four fail with EAGAIN unless the node is serving, and with EBUSY if that ends.
  virtual Task<Result<>> advance_acls(AclStage stage) = 0;  // See DiskFeatures.
  virtual Task<Result<>> refresh_disk_features() = 0;
  virtual Task<Result<>> flush_data() = 0;  // Makes every change durable that has returned.
  virtual Task<Result<>> run_with_filesystem(
      std::function<Task<Result<>>(ClusterFilesystem&)> start_task) = 0;
  // Also applies to later incarnations.
  virtual void set_filesystem_options(const FilesystemOptions& options) = 0;

  [[nodiscard]] virtual NodeStatus get_status() const = 0;
  [[nodiscard]] virtual SnapshotIdentity get_snapshot_identity() const = 0;
  // Returns null while the node is not admitted. Valid until the caller next suspends.
  virtual Incarnation* find_incarnation() = 0;
  // See Messenger::set_inspection_handler(). Also applies to later incarnations.
  virtual void set_inspection_handler(Messenger::CallHandler handler) = 0;
  // `handler` runs after each join, before the frontend is attached. Not after a live upgrade.
  virtual void set_admission_handler(std::function<Task<>()> handler) = 0;
  // Fault injection in the peer network. Replaces the previous filter; `{}` blocks nothing.
  virtual void set_peer_filter(TrafficFilter filter) = 0;
};

}  // namespace rollfs
