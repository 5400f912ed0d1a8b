// `rollfs generate`: manual pages and shell completion, from the definitions of all commands.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_generate_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
