// rollfs snapshot receive
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_snapshot_receive_command(CLI::App& snapshot_command, CommandAction& action);

}  // namespace rollfs
