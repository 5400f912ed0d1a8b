// What the parts of one Membership share from its construction on.
#pragma once

#include "membership/heartbeat_monitor.h"
#include "membership/membership.h"
#include "membership/view_store.h"
#include "rpc/messenger.h"

namespace rollfs {

struct MembershipContext {
  Environment environment;
  BlockDevice& disk;
  Superblock superblock;
  Messenger& messenger;
  MembershipOptions options;
  MembershipCallbacks callbacks;
  ReservationKey key = 0;

  EventLoop& loop = environment.loop;
  ViewStore store{disk, superblock};
  HeartbeatMonitor monitor{loop, disk, superblock};
};

}  // namespace rollfs
