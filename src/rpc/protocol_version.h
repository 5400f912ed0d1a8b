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
inline constexpr ProtocolVersion kProtocol11{.major = 1, .minor = 1};

inline constexpr ProtocolVersion kProtocol12{.major = 1, .minor = 2};
// fallocate() may set the disk feature of unwritten extents, which then forbids a rollback.
inline constexpr ProtocolFeature kUnwrittenExtentsFeature{kProtocol12};
// ACLs can be enabled on a mounted volume. A rollback is refused until that has finished.
inline constexpr ProtocolFeature kAclEnablingFeature{kProtocol12};
// Watchers in lock grants, and Channel::kOpenFile, which carries sizes and ETXTBSY queries.
inline constexpr ProtocolFeature kOpenFileFeature{kProtocol12};
// Channel::kScratchTimes, and the value of a kDirectoryTimes lock.
inline constexpr ProtocolFeature kDirectoryTimesFeature{kProtocol12};
// EDEADLK for cycles of POSIX locks that span nodes.
inline constexpr ProtocolFeature kDeadlockProbeFeature{kProtocol12};
// A heartbeat that overtakes a pending one can renew the lease.
inline constexpr ProtocolFeature kOvertakingRenewalFeature{kProtocol12};
// A slot table can continue in records: SlotEntryKind::kExtension.
inline constexpr ProtocolFeature kTableExtensionFeature{kProtocol12};
// Range locks in PR, and the locks that they imply. Writers take them in CW under any version.
inline constexpr ProtocolFeature kRangeLockFeature{kProtocol12};
// Lock owners (docs/lock-manager.md#owners), and pushed data on Channel::kOpenFile.
inline constexpr ProtocolFeature kOwnerFeature{kProtocol12};
// Pending names (docs/architecture.md#pending-names), their locks, and the ViewNotice lock message.
inline constexpr ProtocolFeature kNameLockFeature{kProtocol12};

inline constexpr ProtocolVersion kProtocol13{.major = 1, .minor = 3};
// The volume may have disk format 2, which then forbids a rollback.
inline constexpr ProtocolFeature kFormat2Feature{kProtocol13};

// In ascending order.
inline constexpr std::array kSupportedVersions{kProtocol11, kProtocol12, kProtocol13};

// No node of this binary speaks it, but a cold start migrates a volume that was left at it.
inline constexpr ProtocolVersion kRetiredProtocol{.major = 1, .minor = 0};

// Returns the versions of kSupportedVersions that are at most `limit`.
std::vector<ProtocolVersion> get_supported_versions(std::optional<ProtocolVersion> limit = {});
bool contains_version(std::span<const ProtocolVersion> versions, ProtocolVersion version);

// Returns "MAJOR.MINOR".
std::string format_version(ProtocolVersion version);
// Returns a list such as "1.1, 1.2", or "none".
std::string format_versions(std::span<const ProtocolVersion> versions);
// Parses "MAJOR.MINOR".
Result<ProtocolVersion> parse_version(std::string_view text);

// Fails with EPROTONOSUPPORT, naming both sides, unless the `supported` versions of a joining node
// include the `active` version of the cluster.
Result<> check_version_support(ProtocolVersion active, std::span<const ProtocolVersion> supported);

// Returns the version at which a node with the `supported` versions opens an unused volume whose
// view has the version `stored`. Fails like check_version_support().
Result<ProtocolVersion> choose_cold_start_version(ProtocolVersion stored,
                                                  std::span<const ProtocolVersion> supported);

// Fails with EPROTO unless a message of `version` may be delivered. `previous` is the result of
// Transport::get_previous_version().
Result<> check_message_version(ProtocolVersion version, ProtocolVersion active,
                               std::optional<ProtocolVersion> previous);

}  // namespace rollfs
