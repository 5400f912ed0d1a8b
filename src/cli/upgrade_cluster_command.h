// `rollfs upgrade cluster`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_upgrade_cluster_command(CLI::App& upgrade_command, CommandAction& action);

}  // namespace rollfs
