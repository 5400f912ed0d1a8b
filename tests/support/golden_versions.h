// The versions for which the golden-byte tests run.
#pragma once

#include <string_view>

#include "rpc/protocol_version.h"

namespace rollfs {

struct GoldenVersion {
  ProtocolVersion version;
  std::string_view hex;  // Its encoding.
};

// It includes kRetiredVersions, whose views and logs are still read.
inline constexpr std::array kGoldenVersions{
    GoldenVersion{{1, 0}, "01000000"}, GoldenVersion{{1, 1}, "01000100"},
    GoldenVersion{{1, 2}, "01000200"}, GoldenVersion{{1, 3}, "01000300"},
    GoldenVersion{{1, 4}, "01000400"}};
static_assert(kGoldenVersions.size() == kRetiredVersions.size() + kSupportedVersions.size(),
              "every supported version needs golden bytes");

}  // namespace rollfs
