// rollfs snapshot diff
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_snapshot_diff_command(CLI::App& snapshot_command, CommandAction& action);

}  // namespace rollfs
