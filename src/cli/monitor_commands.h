// `rollfs top`, `locks`, `orphans` and `metrics`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_monitor_commands(CLI::App& app, CommandAction& action);

}  // namespace rollfs
