// When the changes of a file become durable. See docs/durability.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace rollfs {

enum class DurabilityMode : uint8_t { kWrite, kClose };

// Has the name of a DurabilityMode. The nearest directory above a file that has it overrides the
// mount.
inline constexpr std::string_view kDurabilityXattr = "user.rollfs.durability";

inline std::string_view format_durability(DurabilityMode durability) {
  return durability == DurabilityMode::kClose ? "close" : "write";
}

inline std::optional<DurabilityMode> parse_durability(std::string_view name) {
  for (const DurabilityMode durability : {DurabilityMode::kWrite, DurabilityMode::kClose}) {
    if (name == format_durability(durability)) {
      return durability;
    }
  }
  return std::nullopt;
}

}  // namespace rollfs
