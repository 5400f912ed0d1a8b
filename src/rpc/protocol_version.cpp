#include "rpc/protocol_version.h"

#include <algorithm>

#include "base/parse.h"

namespace rollfs {

std::vector<ProtocolVersion> get_supported_versions(std::optional<ProtocolVersion> limit) {
  return {kSupportedVersions.begin(),
          limit ? std::ranges::upper_bound(kSupportedVersions, *limit) : kSupportedVersions.end()};
}

bool contains_version(std::span<const ProtocolVersion> versions, ProtocolVersion version) {
  return std::ranges::find(versions, version) != versions.end();
}

std::string format_version(ProtocolVersion version) {
  return fmt::format("{}.{}", version.major, version.minor);
}

std::string format_versions(std::span<const ProtocolVersion> versions) {
  std::string text;
  for (const ProtocolVersion version : versions) {
    text += (text.empty() ? "" : ", ") + format_version(version);
  }
  return text.empty() ? "none" : text;
}

Result<ProtocolVersion> parse_version(std::string_view text) {
  if (const size_t dot_index = text.find('.'); dot_index != std::string_view::npos) {
    const std::optional<uint16_t> major = parse_integer<uint16_t>(text.substr(0, dot_index));
    const std::optional<uint16_t> minor = parse_integer<uint16_t>(text.substr(dot_index + 1));
    if (major && minor) {
      return ProtocolVersion{.major = *major, .minor = *minor};
    }
  }
  return make_error(EINVAL, "invalid protocol version '{}': expected MAJOR.MINOR", text);
}

Result<> check_version_support(ProtocolVersion active, std::span<const ProtocolVersion> supported) {
  if (contains_version(supported, active)) {
    return {};
  }
  return make_error(
      EPROTONOSUPPORT,
      "join refused: the cluster uses protocol version {}, the joining node supports {}{}",
      format_version(active), format_versions(supported),
      contains_version(kRetiredVersions, active)
          ? "; upgrade every node to release 1.3.1 and run `rollfs upgrade finalize --format 2` "
            "first, or unmount every node"
          : "");
}

// Protocol 1.3 reads the view records and log entries of the retired versions, and nothing else
// outlives a cluster.
Result<ProtocolVersion> choose_cold_start_version(ProtocolVersion stored,
                                                  std::span<const ProtocolVersion> supported) {
  if (contains_version(kRetiredVersions, stored) && !contains_version(supported, stored) &&
      contains_version(supported, kProtocol13)) {
    return kProtocol13;
  }
  TRY(check_version_support(stored, supported));
  return stored;
}

Result<> check_message_version(ProtocolVersion version, ProtocolVersion active,
                               std::optional<ProtocolVersion> previous) {
  if (version != active && version != previous) {
    return make_error(EPROTO, "the message has protocol version {}, but {} is active",
                      format_version(version), format_version(active));
  }
  return {};
}

}  // namespace rollfs
