// Marks the decisions that affect only speed, and lets the simulator prove it.
#pragma once

#include "base/probe.h"
#include "fs/volume.h"

namespace rollfs {

// Returns `decision`, except that a simulation inverts it at random. Both values must be correct.
inline bool apply_hint(const Volume& volume, bool decision) {
  if (volume.hint_inversion_percent == 0 ||
      volume.environment.random.generate_below(100) >= volume.hint_inversion_percent) {
    return decision;
  }
  count_probe("fs.hint_inverted");
  return !decision;
}

}  // namespace rollfs
