// The steps in which a mounted volume gets ACLs.
#pragma once

#include <cstdint>

namespace rollfs {

// The kernel enforces ACLs only on a mount that starts with them.
enum class AclStage : uint8_t {
  kEnabling,  // New mounts enforce them.
  kEnabled,   // Files can have them. Every member must enforce them by then.
};

}  // namespace rollfs
