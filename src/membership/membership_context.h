// What the parts of one Membership share from its construction on.
#pragma once

#include "membership/heartbeat_monitor.h"
#include "membership/key_verifying_device.h"
#include "membership/membership.h"
#include "membership/messages.h"
#include "membership/quarantine/redirecting_device.h"
#include "membership/view_store.h"
#include "rpc/messenger.h"

namespace rollfs {

struct MembershipContext {
  Environment environment;
  BlockDevice& disk;
  const Superblock& superblock;
  Messenger& messenger;
  MembershipOptions options;
  MembershipCallbacks callbacks;
  ReservationKey key = 0;
  // Set during a cold start, and from the admission on.
  std::function<Task<>(QuarantineRequest)> request_quarantine;

  EventLoop& loop = environment.loop;
  KeyVerifyingDevice writable_disk{loop, disk, key};  // For all writes.
  ViewStore store{writable_disk, superblock};
  HeartbeatMonitor monitor{loop, disk, superblock};
  RedirectingDevice volume_disk{loop, writable_disk,
                                [this](DiskRange range) { return quarantine_ranges({range}); }};

  // Tells the disk once the volume has format 2.
  void update_late_write_tolerance() const;
  // See Membership::quarantine_ranges().
  [[nodiscard]] Task<> quarantine_ranges(std::vector<DiskRange> ranges) const;
};

}  // namespace rollfs
