// What a node reports about itself.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "dlm/lock_manager.h"
#include "format/view.h"
#include "fs/cluster_filesystem.h"

namespace rollfs {

enum class NodeState : uint8_t {
  kStopped,
  kJoining,  // Also while it waits to rejoin.
  kServing,
  kLeaving,
};

struct NodeStatus {
  std::string name;
  NodeState state = NodeState::kStopped;
  std::optional<VolumeId> volume_id;  // Known once the disk has been read.
  uint64_t rejoin_count = 0;
  std::string last_error;  // Why the last incarnation or attempt to join ended; empty if none has.

  // The remaining fields describe the current incarnation, and are empty without one.
  std::optional<NodeId> id;
  std::shared_ptr<const View> view;
  bool is_coordinator = false;
  bool is_changing_version = false;  // See Membership::is_changing_version().
  std::optional<uint32_t> disk_format;
  bool has_unverified_data = false;  // See Superblock.
  Duration remaining_lease{};
  LockStatistics locks;  // messages_sent includes the earlier incarnations.
  FilesystemStatistics filesystem;
};

}  // namespace rollfs
