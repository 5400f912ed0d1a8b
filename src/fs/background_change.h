// The start of a background step whose task holds a lock that others can need.
#pragma once

#include "fs/volume.h"

namespace rollfs {

// Fails with EAGAIN during a freeze. The task then releases its locks, and starts again afterward.
inline Result<BackgroundGate::Permit> begin_background_change(Volume& volume) {
  if (BackgroundGate::Permit permit = volume.background_gate.try_acquire_permit()) {
    return permit;
  }
  return make_error(EAGAIN, "the volume is frozen");
}

}  // namespace rollfs
