// `rollfs secret rotate`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_secret_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
