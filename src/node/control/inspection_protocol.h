// The queries behind the commands that concern every member, such as `rollfs top` and `freeze`.
//
// The control request {"command": "inspect", "query": QUERY, "node_id": SLOT} returns the answer of
// that member, or of the local node without "node_id". QUERY is {"name": NAME, ...}. The daemon
// relays it as JSON text in an inspection call, which is independent of the active protocol
// version. docs/design/wire-protocol.md lists the arguments and the answers.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "base/units.h"

namespace rollfs {

inline constexpr std::string_view kInspectCommand = "inspect";

inline constexpr std::string_view kActivityQuery = "activity";
inline constexpr std::string_view kLockKeysQuery = "lock_keys";
inline constexpr std::string_view kLockStatesQuery = "lock_states";
inline constexpr std::string_view kOrphansQuery = "orphans";
inline constexpr std::string_view kOpenFilesQuery = "open_files";
inline constexpr std::string_view kAclSupportQuery = "acl_support";
inline constexpr std::string_view kFreezeStateQuery = "freeze_state";
inline constexpr std::string_view kUpgradeStateQuery = "upgrade_state";
// Only these have an effect.
inline constexpr std::string_view kStartUpgradeQuery = "start_upgrade";
inline constexpr std::string_view kFreezeQuery = "freeze";
inline constexpr std::string_view kThawQuery = "thaw";

// How the error for a query that the daemon lacks starts, in every release.
inline constexpr std::string_view kUnknownQueryMessage = "unknown query";

inline constexpr Duration kMaxFreezeTimeout = 600s;
// Exceeds the sum of the daemon's timeouts in a live upgrade.
inline constexpr Duration kNodeUpgradeTimeout = 180s;

// The maximum length of a list of locks or inodes. It bounds the time for which a query occupies
// the event loop.
inline constexpr size_t kMaxInspectionItemCount = 1000;

// The type and the number of a LockName, or one of the two types below and an inode number.
using LockKey = std::pair<uint16_t, uint64_t>;
inline constexpr uint16_t kFcntlKeyType = 256;
inline constexpr uint16_t kFlockKeyType = 257;

}  // namespace rollfs
