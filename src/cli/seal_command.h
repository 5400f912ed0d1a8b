// `rollfs seal`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_seal_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
