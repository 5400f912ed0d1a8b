// rollfs snapshot send
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_snapshot_send_command(CLI::App& snapshot_command, CommandAction& action);

}  // namespace rollfs
