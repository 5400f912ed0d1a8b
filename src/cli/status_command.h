// `rollfs status`: shows the state of a mounted node.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_status_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
