// `rollfs freeze` and `rollfs thaw`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_freeze_commands(CLI::App& app, CommandAction& action);

}  // namespace rollfs
