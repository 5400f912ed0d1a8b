// The extended attribute through which programs set and read seals. See docs/sealed-files.md.
#pragma once

#include <string_view>

namespace rollfs {

// No listing has it, so a copy of a sealed file is not sealed. The kernel would demand write
// permission for a name in the user namespace.
inline constexpr const char* kSealXattr = "system.rollfs.seal";
inline constexpr std::string_view kSealedValue = "sealed";
inline constexpr std::string_view kSealOnCloseValue = "on-close";

}  // namespace rollfs
