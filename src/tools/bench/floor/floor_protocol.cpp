#include "tools/bench/floor/floor_protocol.h"

namespace rollfs {

std::span<const FloorProtocol> get_floor_protocols() {
  using enum FloorHost;
  static const std::vector<FloorProtocol> protocols{
      {.name = "none", .is_clustered = false},
      {.name = "volatile", .lookup_route = {kMaster}, .sends_release = true},
      {.name = "durable",
       .lookup_route = {kMaster},
       .create_route = {kDisk},
       .unlink_route = {kDisk},
       .sends_release = true},
      {.name = "deferred-commit",
       .lookup_route = {kMaster},
       .getattr_route = {kDisk},
       .unlink_route = {kDisk},
       .sends_release = true},
      {.name = "speculative",
       .getattr_route = {kMaster, kSender, kDisk},
       .unlink_route = {kDisk},
       .sends_release = true,
       .inspects_caller = true},
      {.name = "shipping",
       .lookup_route = {kMaster},
       .getattr_route = {kMaster, kDisk, kMaster},
       .unlink_route = {kMaster, kDisk, kMaster}},
      {.name = "disk-claim",
       .lookup_route = {kDisk},
       .create_route = {kDisk},
       .unlink_route = {kDisk}},
  };
  return protocols;
}

}  // namespace rollfs
