// `rollfs disk check`
#pragma once

#include "cli/command.h"

namespace rollfs {

// `disk` is the parent command.
void add_disk_check_command(CLI::App& disk, CommandAction& action);

}  // namespace rollfs
