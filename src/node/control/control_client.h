// Blocking requests to the daemon of a mount. None of them calls into the mount, which may hang.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "runtime/impaired_network.h"

namespace rollfs {

inline constexpr Duration kDefaultControlTimeout = 10s;
inline constexpr Duration kNoControlTimeout = 0s;

// Each request fails with ECONNREFUSED if no daemon serves `mountpoint`, with EACCES unless the
// caller is root or the owner of the mount, and with ETIMEDOUT if the daemon does not answer.

// Sends one request of node/control/control_protocol.h and returns its result.
Result<nlohmann::json> call_daemon(const std::filesystem::path& mountpoint,
                                   const nlohmann::json& request,
                                   Duration timeout = kDefaultControlTimeout);

// The same for the daemon that was started for `mountpoint`, whatever filesystem that path is on.
Result<nlohmann::json> call_original_daemon(const std::filesystem::path& mountpoint,
                                            const nlohmann::json& request,
                                            Duration timeout = kDefaultControlTimeout);

// Returns an object with these keys:
//   name, pid, software_version, state (stopped, joining, serving or leaving), rejoin_count,
//   last_error, node_id, incarnation, address, protocol_version, view_epoch (the last five are null
//   while the node is no member), is_coordinator, remaining_lease_ms, mastered_shard_count,
//   members [{node_id, incarnation, name, address, software_version,
//   supported_protocol_versions}],
//   recoveries [{node_id, incarnation, replayer_node_id}], orphan_count, lock_resource_count,
//   cached_lock_count, lock_messages_sent, cached_data_size, spare_data_size, cached_metadata_size,
//   cached_inode_count, commit_count.
Result<nlohmann::json> request_status(const std::filesystem::path& mountpoint,
                                      Duration timeout = kDefaultControlTimeout);

// Like request_status(), but the keys that depend on the view may be null, 0 or empty. Its cost is
// independent of the member count, so it suits polling every node.
Result<nlohmann::json> request_status_without_view(const std::filesystem::path& mountpoint,
                                                   Duration timeout = kDefaultControlTimeout);

// Replaces the injected partition of the node. `{}` reconnects it. TrafficFilter::peers
// holds the `address` values of their status.
Result<> request_peer_filter(const std::filesystem::path& mountpoint, const TrafficFilter& filter,
                             Duration timeout = kDefaultControlTimeout);

}  // namespace rollfs
