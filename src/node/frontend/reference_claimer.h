// Tells every member which inodes a mount references, while no open lock does.
#pragma once

#include "node/node_options.h"
#include "node/reference_protection.h"

namespace rollfs {

// All of it must remain usable while the daemon is stopped or has crashed.
struct ClaimingMount {
  DiskOpener open_disk;
  VolumeId volume_id = 0;
  const ReferenceProtection& protection;
  std::function<TimePoint()> get_lease_expiry;
  std::function<std::vector<RecordNumber>()> list_references;
  ByteSpan scratch_memory;  // See ScratchJournal.
};

// Claims the references of `mount` from the eviction of its node on. Withdraws the claim and
// returns once ReferenceProtection::may_need_claim() is false. Only reads the disk, and needs no
// membership.
Task<> claim_references(Environment environment, ClaimingMount mount);

}  // namespace rollfs
