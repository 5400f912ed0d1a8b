// Checks that the kernel makes a write with RWF_DSYNC durable.
#pragma once

#include <filesystem>

#include "disk/reservation_port.h"

namespace rollfs {

// Linux sends force unit access, or else a flush, unless it regards the cache as write-through.
// Fails with EOPNOTSUPP if it does so for the device in the sysfs `directory`, or for one of its
// paths, although `port` reports a volatile cache. Blocks.
Result<> check_write_cache(const std::filesystem::path& directory, ReservationPort& port);

}  // namespace rollfs
