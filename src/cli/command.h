// What every subcommand shares.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>

#include "base/result.h"

namespace rollfs {

// The parser callback of a subcommand sets this. main() runs it after parsing, and on failure
// prints the error to standard error and exits with status 1.
using CommandAction = std::function<Result<>()>;

// If the command line selects `command`, sets `action` to call `run` with the parsed `arguments`.
template <typename Arguments>
void bind_action(CLI::App& command, CommandAction& action, auto run,
                 const std::shared_ptr<Arguments>& arguments) {
  command.callback([&action, run, arguments] { action = [=] { return run(*arguments); }; });
}

inline constexpr const char* kDiskArgumentDescription =
    "A SCSI, NVMe or multipath block device, or tcp://HOST:PORT";

}  // namespace rollfs
