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
// code tests a feature and never compares versions. See docs/design/adding-a-version.md.
inline constexpr ProtocolVersion kProtocol13{.major = 1, .minor = 3};
// View::quarantine, and view records in both copies. Only a stopped volume can lack it.
inline constexpr ProtocolFeature kQuarantineFeature{kProtocol13};

inline constexpr ProtocolVersion kProtocol14{.major = 1, .minor = 4};
// Member::failure_domain.
inline constexpr ProtocolFeature kFailureDomainFeature{kProtocol14};
// View::departures.
inline constexpr ProtocolFeature kRegistrationExpiryFeature{kProtocol14};
// Pending names of every file type, and of files that had a name before.
inline constexpr ProtocolFeature kGeneralPendingNameFeature{kProtocol14};
// InodeFields::has_mapped_holes.
inline constexpr ProtocolFeature kMappedHolesFeature{kProtocol14};
// The value of an index lock lists the changed buckets.
inline constexpr ProtocolFeature kBucketHistoryFeature{kProtocol14};
// Log entries may be compressed, and may then embed their blocks.
inline constexpr ProtocolFeature kLogCompressionFeature{kProtocol14};
// Terms of busy directories: their field in the index, kTally entries and Channel::kDirectoryTerm.
inline constexpr ProtocolFeature kDirectoryTermFeature{kProtocol14};
// The adopter of a vacant slot is chosen by rendezvous hashing.
inline constexpr ProtocolFeature kStableAdopterFeature{kProtocol14};
// ScratchTimesKind::kRelay.
inline constexpr ProtocolFeature kScratchTimeRelayFeature{kProtocol14};

// In ascending order.
inline constexpr std::array kSupportedVersions{kProtocol13, kProtocol14};

// No node of this binary speaks these, but a cold start migrates a volume that was left at one.
inline constexpr auto kRetiredVersions = std::to_array<ProtocolVersion>({{1, 0}, {1, 1}, {1, 2}});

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
