// What every subcommand shares.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace rollfs {

// The parser callback of a subcommand sets this. main() runs it after parsing, and on failure
// prints the error to standard error and exits with status 1.
using CommandAction = std::function<Result<>()>;

inline constexpr const char* kDiskArgumentDescription =
    "A SCSI, NVMe or multipath block device, or tcp://HOST:PORT";

}  // namespace rollfs
