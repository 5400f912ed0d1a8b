// rollfs bench history
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_history_command(CLI::App& bench, CommandAction& action);

}  // namespace rollfs
