// `rollfs node`: evicts a member, or forgets an absent node.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_node_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
