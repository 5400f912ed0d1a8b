// The choice of the nodes that mirror each member's locks.
#pragma once

#include "format/view.h"

namespace rollfs {

// Sets `next.backups` for the members and recoveries of `next`. A new assignment gets `next.epoch`.
//
// A member's backups are its first kMaxBackupCount candidates in a pseudorandom order, so that
// adjacent slots do not depend on each other. Suspects and a dedicated coordinator are not
// candidates. An unreachable node cannot fill a new replica, so it keeps the backups that it has.
void assign_backups(const View& previous, View& next);

}  // namespace rollfs
