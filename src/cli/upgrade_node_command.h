// `rollfs upgrade node`, and the internal `rollfs handover` that it makes the daemon run.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_upgrade_node_command(CLI::App& upgrade_command, CommandAction& action);
void add_handover_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
