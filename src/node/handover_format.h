// The versions of the state that a daemon passes to its successor (docs/handover.md).
#pragma once

#include <array>
#include <cstdint>

namespace rollfs {

// This binary reads and writes each of these. Two daemons use the highest one that both list.
inline constexpr auto kHandoverFormats = std::to_array<uint32_t>({2});

// The encoding of the hello, the refusal and the node description, which is the same in every
// format.
inline constexpr uint32_t kBaseHandoverFormat = 1;

}  // namespace rollfs
