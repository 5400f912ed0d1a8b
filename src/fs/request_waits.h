// Enters the waits of the filesystem that are not for locks in the WaitLedger.
#pragma once

#include "fs/volume.h"

namespace rollfs {

// No lock has these types. They name the requests about a file.
inline constexpr LockType kForwardedWriteType{62};
inline constexpr LockType kWatcherRequestType{63};

// Keep the result while another node waits for the answer to a request.
inline WaitLedger::Entry add_obligation(const Volume& volume, LockType type, InodeId file) {
  return volume.locks.get_wait_ledger().add_obligation(make_lock_name(type, file.number));
}

// Keep the result during any wait for another node that can be long. Otherwise this node can be
// evicted as stuck.
inline WaitLedger::Entry add_remote_wait(const Volume& volume, LockType type = {},
                                         InodeId file = {}) {
  return volume.locks.get_wait_ledger().add_remote_wait(make_lock_name(type, file.number));
}

// Keep the result while the downconversion or the request `name` waits for the kernel. Disk
// commands of other calls then do not hide that this node is stuck.
inline WaitLedger::Entry add_kernel_wait(const Volume& volume, LockName name) {
  return volume.locks.get_wait_ledger().add_kernel_wait(name);
}

}  // namespace rollfs
