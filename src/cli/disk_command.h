// `rollfs disk serve`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_disk_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
