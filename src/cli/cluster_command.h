// `rollfs cluster`: runs a cluster on one machine, and injects faults into it.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_cluster_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
