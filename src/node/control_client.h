// Blocking requests to the daemon of a mount. None of them calls into the mount, which may hang.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "node/peer_block.h"

namespace rollfs {

inline constexpr Duration kDefaultControlTimeout = 10s;

// Each request fails with ECONNREFUSED if no daemon serves `mountpoint`, with EACCES unless the
// caller is root or the owner of the mount, and with ETIMEDOUT if the daemon does not answer.

// Returns an object with these keys:
//   name, pid, software_version, state (stopped, joining, serving or leaving), rejoin_count,
//   last_error, node_id, incarnation, address, protocol_version, view_epoch (the last five are null
//   while the node is no member), is_coordinator, remaining_lease_ms, mastered_shard_count,
//   members [{node_id, incarnation, name, address, software_version,
//   supported_protocol_versions}],
//   recoveries [{node_id, incarnation, replayer_node_id}], orphan_count, lock_resource_count,
//   cached_lock_count, lock_messages_sent, cached_data_size, cached_inode_count, commit_count.
Result<nlohmann::json> request_status(const std::filesystem::path& mountpoint,
                                      Duration timeout = kDefaultControlTimeout);

// Replaces the injected partition of the node. A default PeerBlock reconnects it.
Result<> request_peer_block(const std::filesystem::path& mountpoint, const PeerBlock& block,
                            Duration timeout = kDefaultControlTimeout);

}  // namespace rollfs
