// `rollfs upgrade convert`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_upgrade_convert_command(CLI::App& parent, CommandAction& action);

}  // namespace rollfs
