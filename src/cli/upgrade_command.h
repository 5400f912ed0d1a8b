// `rollfs upgrade`: the steps of a rolling upgrade, and its status.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_upgrade_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
