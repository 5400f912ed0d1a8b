// `rollfs snapshot`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_snapshot_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
