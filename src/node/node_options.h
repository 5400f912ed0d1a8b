// What a node is created with.
#pragma once

#include <functional>
#include <memory>

#include "disk/block_device.h"
#include "format/superblock.h"
#include "node/mount_options.h"
#include "node/reference_protection.h"
#include "runtime/environment.h"

namespace rollfs {

// One initiator's access to the disk.
struct DiskSession {
  std::unique_ptr<BlockDevice> device;
  std::string local_host;  // The default host of MountOptions::listen_address.
};

// Opens a new initiator. Called once per attempt to join, after the previous one is destroyed.
using DiskOpener = std::function<Task<Result<DiskSession>>()>;

// Returns the opener of `location`: tcp://HOST:PORT or the path of a block device. `label` selects
// the node as the target of an injected disk fault.
DiskOpener make_disk_opener(Environment environment, std::string location, std::string label = {});

// The state of the disk when a snapshot mount last opened it.
struct SnapshotIdentity {
  uint64_t epoch = 0;   // Of the view; 0 before the first opening.
  uint64_t digest = 0;  // Of the view records and heartbeats; 0 once they have changed.
};

// For a node whose mount a crashed daemon has served. Its first join is a rejoin.
struct NodeRestart {
  VolumeId volume_id = 0;
  TimePoint join_time;
  uint64_t rejoin_count = 0;
  SnapshotIdentity snapshot_identity;
};

struct NodeOptions {
  DiskOpener open_disk;
  MountOptions mount;
  LockManagerOptions locks;
  std::optional<NodeRestart> restart;
  // Called with each new NodeStatus::rejoin_count, if not null.
  std::function<void(uint64_t)> record_rejoin_count;
  MutableByteSpan scratch_memory;  // See ScratchJournal. Lasts as long as the mount.
  ReferenceProtection* reference_protection = nullptr;  // The same, if not null.
  // Replaces the protocol versions of this binary, if not empty. Only tests set it.
  std::vector<ProtocolVersion> supported_versions;

  // Returns the supported versions up to MountOptions::max_protocol.
  [[nodiscard]] std::vector<ProtocolVersion> list_usable_versions() const;
};

}  // namespace rollfs
