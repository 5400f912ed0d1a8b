// `rollfs trim`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_trim_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
