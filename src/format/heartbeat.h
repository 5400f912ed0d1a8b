// The sector that each member rewrites to renew its lease.
#pragma once

#include <vector>

#include "format/superblock.h"

namespace rollfs {

struct UnreachablePeer {
  SlotIndex slot = 0;
  Duration duration{};  // Stored in units of 100 ms, saturating.

  bool operator==(const UnreachablePeer&) const = default;
};

struct Heartbeat {
  // Fits the smallest sector, and exceeds the number of masters.
  static constexpr size_t kMaxUnreachablePeerCount = 100;

  NodeId id;
  uint64_t sequence = 0;    // Differs in every write of one incarnation.
  uint64_t view_epoch = 0;  // The newest view that the member knows to be committed.
  bool is_leaving = false;  // The member has an empty log and holds no lock.
  std::vector<UnreachablePeer> unreachable_peers;

  bool operator==(const Heartbeat&) const = default;
};

// Returns the sector for the slot of `heartbeat.id`.
Bytes encode_heartbeat(const Heartbeat& heartbeat, const Superblock& superblock);
// Fails with ENODATA if no member has written the sector of `slot`, or with kErrorCorrupt.
Result<Heartbeat> decode_heartbeat(ByteSpan sector, const Superblock& superblock, SlotIndex slot);

}  // namespace rollfs
