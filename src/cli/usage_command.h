// `rollfs usage`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_usage_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
