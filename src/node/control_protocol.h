// What the two ends of the control socket share.
//
// A connection carries one JSON request, {"command": NAME, ...}, and one JSON response, either
// {"result": VALUE} or {"error_code": ERRNO, "error": TEXT}. Each ends with its half of the stream.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "base/units.h"
#include "node/node_status.h"
#include "runtime/impaired_network.h"

namespace rollfs {

inline constexpr size_t kMaxControlMessageSize = 4 * kMiB;
inline constexpr std::string_view kStatusCommand = "status";
inline constexpr std::string_view kFilterPeersCommand = "filter_peers";

struct ControlAddress {
  sockaddr_un address{};

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }
};

// Returns the abstract socket address that is named after the canonical path of `mountpoint`.
// Sends no request to a filesystem that is mounted there.
Result<ControlAddress> get_control_address(const std::filesystem::path& mountpoint);

// Returns the user of the process at the other end of `socket`.
Result<uid_t> get_peer_user_id(int socket);

std::string serialize_control_message(const nlohmann::json& message);

nlohmann::json encode_status(const NodeStatus& status);
nlohmann::json encode_peer_filter(const TrafficFilter& filter);
Result<TrafficFilter> decode_peer_filter(const nlohmann::json& request);

}  // namespace rollfs
