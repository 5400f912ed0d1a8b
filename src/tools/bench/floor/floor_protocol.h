// The messages and waits with which a floor imitates each protocol for the names of scratch files.
#pragma once

#include <span>
#include <string_view>
#include <vector>

namespace rollfs {

enum class FloorHost : uint8_t {
  kSender,
  kMaster,  // Of the name.
  kPeer,    // The other node that has the file open, or the server of a log file.
  kDisk,
};

// The hosts that a message visits before it returns to its sender. No message is sent if empty.
using FloorRoute = std::vector<FloorHost>;

struct FloorProtocol {
  std::string_view name;
  // The other parts of the farm workload also wait as in rollfs, and each close sends a FLUSH.
  bool is_clustered = true;
  // The route that each request for a scratch file waits for.
  FloorRoute lookup_route;
  FloorRoute create_route;
  FloorRoute getattr_route;  // Follows the CREATE, outside the kernel's lock on the directory.
  FloorRoute unlink_route;
  bool sends_release = false;    // To the master, after the UNLINK.
  bool inspects_caller = false;  // The LOOKUP reads /proc to find out whether a CREATE follows.
};

// The first one sends no message.
std::span<const FloorProtocol> get_floor_protocols();

}  // namespace rollfs
