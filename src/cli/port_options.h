// Options and output for the ports of the disk stand-in, which `disk` and `cluster` share.
#pragma once

#include "cli/command.h"
#include "disk/disk_statistics.h"
#include "disk/port_limits.h"

namespace rollfs {

// Adds PREFIXbandwidth and PREFIXiops. `limits` must outlive `command`.
void add_limit_options(CLI::App& command, const std::string& prefix, PortLimits& limits);

// Prints one JSON object.
void print_disk_statistics(const DiskStatistics& statistics);

}  // namespace rollfs
