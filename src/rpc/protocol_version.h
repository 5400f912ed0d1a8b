// The protocol versions of this binary, what each one adds, and the checks of a version.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/node_id.h"
#include "base/result.h"

namespace rollfs {

// Behavior that a node may use only while every member understands it.
struct ProtocolFeature {
  ProtocolVersion first_version;
};

constexpr bool has_feature(ProtocolVersion version, ProtocolFeature feature) {
  return version >= feature.first_version;
}

// The feature table: each version, followed by the ProtocolFeature constants that it adds. Other
// code tests a feature and never compares versions. See docs/adding-a-version.md.
inline constexpr ProtocolVersion kProtocol10{.major = 1, .minor = 0};

inline constexpr ProtocolVersion kProtocol11{.major = 1, .minor = 1};
// The lock value of a small bucket has its entries.
inline constexpr ProtocolFeature kBucketEntriesFeature{kProtocol11};
// Channel::kWrite, which carries the small writes of contended files.
inline constexpr ProtocolFeature kWriteForwardingFeature{kProtocol11};
// Channel::kGrowth, over which the members confirm that they know new allocation groups.
inline constexpr ProtocolFeature kOnlineGrowthFeature{kProtocol11};
// An inode lock carries the inode in its value: fs/inode/inode_value.h.
inline constexpr ProtocolFeature kInodeValueFeature{kProtocol11};

inline constexpr ProtocolVersion kProtocol12{.major = 1, .minor = 2};
// Watchers in lock grants, and Channel::kOpenFile, which carries sizes and ETXTBSY queries.
inline constexpr ProtocolFeature kOpenFileFeature{kProtocol12};
// Channel::kScratchTimes, and the value of a kDirectoryTimes lock.
inline constexpr ProtocolFeature kDirectoryTimesFeature{kProtocol12};
// A slot table can continue in records: SlotEntryKind::kExtension.
inline constexpr ProtocolFeature kTableExtensionFeature{kProtocol12};

// In ascending order.
inline constexpr std::array kSupportedVersions{kProtocol10, kProtocol11, kProtocol12};

// Returns the versions of kSupportedVersions that are at most `limit`.
std::vector<ProtocolVersion> get_supported_versions(std::optional<ProtocolVersion> limit = {});
bool contains_version(std::span<const ProtocolVersion> versions, ProtocolVersion version);

// Returns "MAJOR.MINOR".
std::string format_version(ProtocolVersion version);
// Returns a list such as "1.0, 1.1", or "none".
std::string format_versions(std::span<const ProtocolVersion> versions);
// Parses "MAJOR.MINOR".
Result<ProtocolVersion> parse_version(std::string_view text);

// Fails with EPROTONOSUPPORT, naming both sides, unless the `supported` versions of a joining node
// include the `active` version of the cluster.
Result<> check_version_support(ProtocolVersion active, std::span<const ProtocolVersion> supported);

// Fails with EPROTO unless a message of `version` may be delivered. `previous` is the result of
// Transport::get_previous_version().
Result<> check_message_version(ProtocolVersion version, ProtocolVersion active,
                               std::optional<ProtocolVersion> previous);

}  // namespace rollfs
