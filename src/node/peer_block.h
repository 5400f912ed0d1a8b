// An injected partition of the peer network. The disk stays reachable.
#pragma once

#include <vector>

#include "runtime/network.h"

namespace rollfs {

struct PeerBlock {
  bool blocks_incoming = false;
  bool blocks_outgoing = false;
  // The listen addresses of the affected peers (`address` in their status). Empty for all peers.
  std::vector<Address> peers;
};

inline const PeerBlock kBlockAllPeers{.blocks_incoming = true, .blocks_outgoing = true};

}  // namespace rollfs
