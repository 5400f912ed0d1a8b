// What the two ends of the control socket share.
//
// A connection carries one JSON request, {"command": NAME, ...}, and one JSON response, either
// {"result": VALUE} or {"error_code": ERRNO, "error": TEXT}. Each ends with its half of the stream.
#pragma once

#include <nlohmann/json.hpp>

#include "base/result.h"
#include "base/units.h"
#include "node/node_status.h"
#include "runtime/impaired_network.h"

namespace rollfs {

inline constexpr size_t kMaxControlMessageSize = 4 * kMiB;
// A listing of quota accounts takes about 150 bytes for each user and group.
inline constexpr size_t kMaxControlResponseSize = kGiB;
inline constexpr std::string_view kStatusCommand = "status";
// A flag of the status request.
inline constexpr std::string_view kOmitViewArgument = "omit_view";
// Optional in any request: the device of the client's path. Another mount's daemon refuses it.
inline constexpr std::string_view kDeviceNumberArgument = "device_number";
inline constexpr int kWrongMountError = EXDEV;
inline constexpr std::string_view kFilterPeersCommand = "filter_peers";
// How the error for a command that the daemon lacks starts, in every release.
inline constexpr std::string_view kUnknownCommandMessage = "unknown control command";

// Returns the member `name` of `message`. Fails with EINVAL if it is missing or is no T.
template <typename T>
Result<T> get_control_argument(const nlohmann::json& message, const std::string& name) {
  try {
    return message.at(name).get<T>();
  } catch (const nlohmann::json::exception& exception) {
    return make_error(EINVAL, "invalid argument '{}' of the request: {}", name, exception.what());
  }
}

// Fails with EINVAL unless `text` is JSON of a depth that is safe to copy and to serialize, both of
// which recurse.
Result<nlohmann::json> parse_control_message(std::string_view text);
std::string serialize_control_message(const nlohmann::json& message);
// Returns `text` as a control message carries it, with U+FFFD for the bytes that are not UTF-8.
std::string replace_invalid_utf8(std::string_view text);

nlohmann::json encode_versions(const std::vector<ProtocolVersion>& versions);
nlohmann::json encode_status(const NodeStatus& status);
nlohmann::json encode_peer_filter(const TrafficFilter& filter);
Result<TrafficFilter> decode_peer_filter(const nlohmann::json& request);

}  // namespace rollfs
