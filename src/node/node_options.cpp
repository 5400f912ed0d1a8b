#include "node/node_options.h"

#include "rpc/protocol_version.h"

namespace rollfs {

std::vector<ProtocolVersion> NodeOptions::list_usable_versions() const {
  std::vector<ProtocolVersion> versions =
      supported_versions.empty() ? get_supported_versions() : supported_versions;
  if (const auto limit = mount.max_protocol) {
    std::erase_if(versions, [&](ProtocolVersion version) { return version > *limit; });
  }
  return versions;
}

}  // namespace rollfs
