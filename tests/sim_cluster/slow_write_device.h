// A disk whose metadata writes are slow, so that checkpoints lag behind the log.
#pragma once

#include <memory>

#include "disk/block_device.h"
#include "runtime/environment.h"

namespace rollfs {

// Delays each single-sector write at or above `first_offset` by a random time below `max_delay`.
struct WriteDelay {
  uint64_t first_offset = 0;
  Duration max_delay{};
};

// The device reports at most `size_limit`, like one that has not been rescanned. Both arguments
// must outlive it, and may change at any time.
std::unique_ptr<BlockDevice> create_slow_write_device(Environment environment,
                                                      std::unique_ptr<BlockDevice> device,
                                                      const WriteDelay& delay,
                                                      const uint64_t& size_limit);

}  // namespace rollfs
